package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tandem.TandemException.Kind;

/** Talks to one box at a time, and leaves it when it fails or falls silent. Any thread may use it. */
final class Boxes {
    static final String HISTORY = "Tandem-History";
    static final double LONGEST_SILENCE = 12; // A box answers within 10 s even if the shard does not.
    private static final int MOST_VERSIONS_TRIED = 8;

    private final Timing timing;
    private final Supplier<String> tokens;
    private final HttpClient http;
    private final Pings pings;
    private final CountDownLatch closed = new CountDownLatch(1);
    /** How much the client has seen. A cluster that lacks some of that turns the client away. */
    private final AtomicLong history = new AtomicLong();
    /** From the box in use to the one that was left last. */
    private final List<String> order = new ArrayList<>();

    Boxes(Access access, Timing timing) {
        if (access.tokens() instanceof Access.Lasting) {
            checkToken(access.token());
        }
        if (access.endpoints().isEmpty()) {
            throw TandemException.refused("endpoints: expected a list of at least one");
        }
        access.endpoints().stream().map(Boxes::checkEndpoint).distinct().forEach(order::add);
        Collections.shuffle(order);
        this.timing = timing;
        tokens = access.tokens();
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(Duration.ofSeconds((long) LONGEST_SILENCE));
        if (access.ca() != null && !access.ca().isEmpty()) {
            builder.sslContext(trusting(access.ca()));
        }
        http = builder.build();
        pings = new Pings(http);
    }

    /** None at first, because another box will probably serve at once. */
    static double pauseAfter(int failures) {
        double longest = Math.min(1, 0.01 * (1 << Math.min(failures, 7)));
        return failures < 2 ? 0 : longest * ThreadLocalRandom.current().nextDouble(0.5, 1);
    }

    Timing timing() {
        return timing;
    }

    HttpClient http() {
        return http;
    }

    Pings pings() {
        return pings;
    }

    synchronized String current() {
        return order.get(0);
    }

    synchronized List<String> othersThan(String endpoint) {
        return order.stream().filter(other -> !other.equals(endpoint)).toList();
    }

    /** {@code witness} is a box that has answered in its place, or null. */
    synchronized void leave(String endpoint, String witness) {
        if (witness != null && endpoint.equals(current())) {
            order.remove(witness);
            order.add(0, witness);
        }
        order.remove(endpoint);
        order.add(endpoint);
    }

    /** How often a stream should speak when idle, to save pinging its box. */
    long keepaliveMillis() {
        double seconds = Math.min(Math.min(timing.silence() / 4, timing.heartbeat() * 2 / 3), LONGEST_SILENCE);
        return Math.max(1, Math.round(1000 * seconds));
    }

    HttpRequest prepare(String endpoint, Request request, boolean isStream) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(endpoint + request.path()))
                .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()))
                .header("Authorization", "Bearer " + presentToken())
                .header("Accept", request.accept());
        // A stream tells of the history only if its request has that header.
        if (history.get() != 0 || isStream) {
            builder.header(HISTORY, Long.toString(history.get()));
        }
        if (request.version() != null) {
            builder.header("If-Match", request.version());
        }
        return builder.build();
    }

    void noteHistory(String seen) throws IOException {
        try {
            history.accumulateAndGet(Long.parseLong(seen), Math::max);
        } catch (NumberFormatException error) {
            throw new IOException("the answer's history is no number", error);
        }
    }

    /** Tries box after box until patience runs out. {@code attempt} is told how many tries have failed. */
    <T> T persist(IntFunction<T> attempt) {
        double deadline = Clock.now() + timing.patience();
        for (int failures = 0; ; rest(pauseAfter(++failures))) {
            try {
                return attempt.apply(failures);
            } catch (TandemException error) {
                if (!mayPass(error) || Clock.now() > deadline) {
                    throw error;
                }
            }
        }
    }

    /** Whether trying again can help. */
    boolean mayPass(TandemException error) {
        return error.kind() == Kind.UNAVAILABLE && !isClosed() && !Thread.currentThread().isInterrupted();
    }

    /** For a request that is safe to repeat, and is answered with a JSON object. */
    JsonNode call(Request request) {
        return persist(failures -> new Exchange(this, request, failures, timing).whole(Boxes::parseObject));
    }

    /** Names the version of what it changes, so that a try which is given up cannot undo a later command. */
    void command(Request request) {
        String[] version = {"\"unknown\""};
        persist(failures -> {
            for (int tries = 0; tries < MOST_VERSIONS_TRIED; ++tries) {
                Exchange exchange = new Exchange(this, request.atVersion(version[0]), failures, timing);
                try {
                    return exchange.whole(Boxes::parseObject);
                } catch (TandemException error) {
                    version[0] = exchange.header("ETag").filter(tag -> error.hasStatus(412)).orElseThrow(() -> error);
                }
            }
            throw TandemException.unavailable("other commands kept changing the same thing");
        });
    }

    /** Ends early if the client is closed. */
    void rest(double seconds) {
        try {
            closed.await(Clock.nanos(seconds), TimeUnit.NANOSECONDS);
        } catch (InterruptedException error) {
            throw TandemException.interrupted(Kind.UNAVAILABLE);
        }
    }

    boolean isClosed() {
        return closed.getCount() == 0;
    }

    void checkOpen() {
        if (isClosed()) {
            throw TandemException.unavailable("the client is closed");
        }
    }

    void close() {
        closed.countDown();
    }

    private String presentToken() {
        String token;
        try {
            token = tokens.get();
        } catch (RuntimeException error) { // Its provider may be back in time.
            throw TandemException.unavailable("no token: " + error);
        }
        return tokens instanceof Access.Lasting ? token : checkToken(token);
    }

    private static String checkToken(String token) {
        if (token == null || !token.matches("[!-~]+")) {
            throw new TandemException(Kind.DENIED, "a token is one word of printable ASCII");
        }
        return token;
    }

    private static JsonNode parseObject(byte[] text) throws IOException {
        JsonNode answer = Json.parse(text);
        if (!answer.isObject()) {
            throw new IOException("the answer is no JSON object");
        }
        return answer;
    }

    private static String checkEndpoint(String given) {
        String url = given.replaceAll("/+$", "");
        try {
            if (url.matches("https?://[-\\w.:\\[\\]]+") && URI.create(url).getHost() != null) {
                return url;
            }
        } catch (IllegalArgumentException error) {
            throw TandemException.refused("endpoints: " + error.getMessage());
        }
        throw TandemException.refused("endpoints: expected http://HOST:PORT or https://HOST:PORT, got " + given);
    }

    private static SSLContext trusting(String pem) {
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            var text = new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8));
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(text)) {
                authorities.setCertificateEntry("authority " + authorities.size(), authority);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException error) {
            throw TandemException.refused("ca: " + error.getMessage());
        }
    }
}
