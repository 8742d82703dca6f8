package tandem;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks boxes whether they serve. A box has one ping at a time. */
final class Pings {
    static final double LONGEST_GRACE = 2;
    private static final double HALF_LIFE = 5;

    private final HttpClient http;
    private final Map<String, CompletableFuture<Boolean>> latest = new HashMap<>();
    private double slowest;
    private double slowestAt = Clock.now();

    Pings(HttpClient http) {
        this.http = http;
    }

    synchronized CompletableFuture<Boolean> ping(String endpoint) {
        CompletableFuture<Boolean> ping = latest.get(endpoint);
        if (ping == null || ping.isDone()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(endpoint + "/v1/ping"))
                    .timeout(Duration.ofNanos(Clock.nanos(LONGEST_GRACE)))
                    .build();
            double began = Clock.now();
            ping = http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).handle((response, error) -> {
                boolean isServing = error == null && response.statusCode() < 500;
                if (isServing) {
                    noteAnswer(began);
                }
                return isServing;
            });
            latest.put(endpoint, ping);
        }
        return ping;
    }

    /** How long the slowest of those that were answered lately took. An old one counts for ever less. */
    synchronized double slowest() {
        return slowest * Math.pow(0.5, (Clock.now() - slowestAt) / HALF_LIFE);
    }

    private synchronized void noteAnswer(double began) {
        slowest = Math.max(Clock.now() - began, slowest());
        slowestAt = Clock.now();
    }
}
