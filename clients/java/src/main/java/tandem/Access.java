package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Where a cluster is, and who calls it.
 *
 * @param endpoints the boxes, each as {@code http://HOST:PORT} or {@code https://HOST:PORT}
 * @param tokens gives the bearer token. Any thread may ask it, before each request
 * @param ca the cluster's certificate authority in PEM, or null to trust what the JVM trusts
 */
public record Access(List<String> endpoints, Supplier<String> tokens, String ca) {
    public Access {
        endpoints = List.copyOf(endpoints);
        Objects.requireNonNull(tokens, "tokens");
    }

    public Access(List<String> endpoints, String token, String ca) {
        this(endpoints, new Lasting(Objects.requireNonNull(token, "token")), ca);
    }

    /** A token that is never renewed. */
    record Lasting(String get) implements Supplier<String> {
        @Override
        public String toString() {
            return "Lasting";
        }
    }

    /** The present one. */
    public String token() {
        return tokens.get();
    }

    /** Reads a cluster.json. */
    public static Access load(Path file) {
        try {
            JsonNode json = Json.parse(Files.readAllBytes(file));
            List<String> endpoints = new ArrayList<>();
            json.required("endpoints").forEach(endpoint -> endpoints.add(endpoint.asText()));
            return new Access(endpoints, json.path("token").asText(""), json.path("ca").textValue());
        } catch (IOException | IllegalArgumentException error) {
            throw TandemException.refused("expected a cluster.json, with endpoints and a token: " + error);
        }
    }

    public Access withToken(String other) {
        return new Access(endpoints, other, ca);
    }

    /**
     * For tokens that expire. The supplier should keep a token, and renew that well before its end. What it throws
     * counts as a failed try.
     */
    public Access withTokens(Supplier<String> renewed) {
        return new Access(endpoints, renewed, ca);
    }

    /** Leaves the token out, so that it reaches no log. */
    @Override
    public String toString() {
        return "Access" + endpoints;
    }
}
