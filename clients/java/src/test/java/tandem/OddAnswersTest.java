package tandem;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tandem.OnCluster.add;
import static tandem.OnCluster.assertFails;
import static tandem.TandemException.Kind.DENIED;
import static tandem.TandemException.Kind.UNAVAILABLE;
import static tandem.TandemException.Kind.UNKNOWN;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client against a server of the test's own, for what only HTTP has. tests/conformance has the rest. */
@Timeout(300)
class OddAnswersTest {
    private static final String SAVED = "{\"status\":\"saved\"}\n";
    private static final String REFUSED = "{\"status\":\"refused\",\"by_handler\":true,\"detail\":\"too late\"}\n";

    private record Reply(int status, String body, Map<String, String> headers) {
        static Reply ok(String body) {
            return new Reply(200, body, Map.of());
        }

        static Reply problem(int status, String name, String value) {
            var headers = Map.of("Content-Type", "application/problem+json", name, value);
            return new Reply(status, "{\"detail\":\"no\"}", headers);
        }
    }

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final List<String> histories = new CopyOnWriteArrayList<>();
    private final List<String> versions = new CopyOnWriteArrayList<>();
    private final List<String> bearers = new CopyOnWriteArrayList<>();
    private Supplier<String> tokens = () -> "t";
    private final ThreadLocal<Boolean> waitsForReplies = new ThreadLocal<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private HttpServer server;

    @AfterEach
    void stopServer() {
        server.stop(0);
        threads.shutdownNow();
    }

    private TandemClient.Builder servedBy(Function<String, Reply> serve) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
        server.setExecutor(threads);
        server.createContext("/", exchange -> {
            waitsForReplies.set(!String.valueOf(exchange.getRequestHeaders().get("Accept")).contains("immediate"));
            histories.add(String.valueOf(exchange.getRequestHeaders().getFirst(Boxes.HISTORY)));
            bearers.add(exchange.getRequestHeaders().getFirst("Authorization"));
            versions.add(String.valueOf(exchange.getRequestHeaders().getFirst("If-Match")));
            Reply reply = serve.apply(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            reply.headers().forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.ISO_8859_1));
            exchange.close();
        });
        server.start();
        String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
        return TandemClient.builder(new Access(List.of(endpoint), tokens, null))
                .heartbeat(Duration.ofMinutes(10))
                .silence(Duration.ofMinutes(10));
    }

    private TandemClient answeredBy(Reply... replies) throws IOException {
        Iterator<Reply> next = List.of(replies).iterator();
        return servedBy(body -> next.next()).build();
    }

    @Test
    void asksForItsTokenBeforeEachRequestAndAgainIfThatFails() throws IOException {
        Iterator<String> renewed = List.of("first", "", "second").iterator();
        tokens = () -> Optional.of(renewed.next()).filter(token -> !token.isEmpty()).orElseThrow();
        try (TandemClient client = servedBy(body -> Reply.ok(SAVED)).build()) {
            assertEquals(1, client.sendMany(List.of(add("a/b", 1))));
            assertEquals(1, client.sendMany(List.of(add("a/b", 1))));
        }
        assertEquals(List.of("Bearer first", "Bearer second"), bearers);
    }

    @Test
    void closesAfterAFutureCouldNotBegin() throws IOException {
        try (TandemClient client = servedBy(body -> Reply.ok(SAVED)).build()) {
            assertThrows(NullPointerException.class, () -> client.sendAsync(null));
        }
    }

    @Test
    void closeThrowsOnlyTheFailuresThatNobodyHasSeen() throws IOException {
        TandemClient client = servedBy(body -> Reply.ok(REFUSED.repeat((int) body.lines().count()))).build();
        var joinedLater = client.sendAsync(add("a/joined", 1));
        client.sendAsync(add("a/handled", 1)).exceptionally(error -> null);
        var joinedWithOthers = client.sendAsync(add("a/among others", 1));
        client.sendAsync(add("a/dropped", 1));
        client.flush();
        assertThrows(CompletionException.class, CompletableFuture.allOf(joinedWithOthers)::join);
        assertThrows(CompletionException.class, joinedLater::join);
        assertFails(TandemException.Kind.REFUSED, "1 in all, such as: too late", client::close);
        client.close();
    }

    @Test
    void anOpenInputKeepsTheProgramAlive() throws IOException {
        Semaphore mayAnswer = new Semaphore(0);
        try (TandemClient client = servedBy(body -> {
            mayAnswer.acquireUninterruptibly();
            return Reply.ok(SAVED);
        }).silence(Duration.ofMinutes(5)).heartbeat(Duration.ofMinutes(5)).build()) {
            client.sendAsync(add("a/b", 1));
            boolean isKept = Thread.getAllStackTraces().keySet().stream()
                    .anyMatch(thread -> thread.getName().startsWith("tandem") && !thread.isDaemon());
            mayAnswer.release(Integer.MAX_VALUE);
            assertTrue(isKept);
        }
    }

    @Test
    void sendsWhileMoreAsksAreDeferredThanItHasThreadsFor() throws IOException {
        CompletableFuture<Void> replies = new CompletableFuture<>();
        TandemClient.Builder builder = servedBy(body -> {
            if (waitsForReplies.get()) {
                replies.join();
            }
            String reply = replies.isDone() ? "\"reply\":7" : "\"deferred\":true";
            return Reply.ok(("{\"status\":\"saved\"," + reply + "}\n").repeat((int) body.lines().count()));
        });
        try (TandemClient client = builder.silence(Duration.ofMinutes(5)).heartbeat(Duration.ofMinutes(5)).build()) {
            var asks = IntStream.range(0, 300).mapToObj(key -> client.askAsync(add("a/" + key, 1))).toList();
            client.send(add("a/idle", 1));
            assertTrue(asks.stream().noneMatch(CompletableFuture::isDone));
            replies.complete(null);
            asks.forEach(ask -> assertEquals(7, ask.join().orElseThrow().as(int.class)));
        }
    }

    @Test
    void spendsNoPatienceOnItsTokensRate() throws IOException {
        Reply held = Reply.ok("{\"status\":\"unknown\",\"taken\":false,\"over_rate\":true}\n");
        Iterator<Reply> replies = List.of(held, held, held, held, Reply.ok(SAVED)).iterator();
        try (TandemClient client = servedBy(body -> replies.next()).heartbeat(Duration.ofMinutes(1))
                .silence(Duration.ofMinutes(1)).patience(Duration.ofNanos(1)).build()) {
            assertEquals(1, client.sendMany(List.of(add("a/b", 1))));
        }
    }

    @Test
    void shrinksItsBatchesForAProxy() throws IOException {
        List<String> taken = new CopyOnWriteArrayList<>();
        TandemClient client = servedBy(body -> {
            if (body.length() > 5000) {
                return new Reply(413, "<html>", Map.of());
            }
            taken.addAll(body.lines().toList());
            return Reply.ok(SAVED.repeat((int) body.lines().count()));
        }).build();
        assertEquals(500, client.sendMany(Collections.nCopies(500, add("a/b", 1))));
        for (int place = 0; place < taken.size(); ++place) {
            assertTrue(taken.get(place).contains("\"seq\":" + (place + 1) + ","));
        }
    }

    @Test
    void keepsItsBatchesWithinTheCreditThatABoxGrants() throws IOException {
        List<Integer> sizes = new CopyOnWriteArrayList<>();
        TandemClient client = servedBy(body -> {
            sizes.add((int) body.lines().count());
            String answers = SAVED.repeat((int) body.lines().count());
            return new Reply(200, answers, sizes.size() <= 4 ? Map.of("Tandem-Credit", "50") : Map.of());
        }).build();
        assertEquals(20_000, client.sendMany(Collections.nCopies(20_000, add("a/b", 1))));
        assertTrue(Collections.max(sizes.subList(1, 5)) <= 50);
        assertTrue(Collections.max(sizes.subList(5, sizes.size())) > 50);
    }

    @Test
    void eachTryAtMakingAConsumerNamesAVersion() throws IOException {
        TandemClient client = answeredBy(Reply.problem(412, "ETag", "\"7\""), Reply.problem(503, "Via", "x"),
                Reply.problem(412, "ETag", "\"8\""), Reply.problem(403, "Via", "x"));
        assertFails(DENIED, "no", () -> client.createConsumer("billing", "a/"));
        assertEquals(List.of("\"unknown\"", "\"7\"", "\"7\"", "\"8\""), versions);
    }

    @Test
    void repeatsTheHighestHistoryAndGivesUpOnAClusterThatWentBack() throws IOException {
        TandemClient client = answeredBy(new Reply(200, "{}", Map.of(Boxes.HISTORY, "5")),
                Reply.problem(404, Boxes.HISTORY, "3"), Reply.problem(410, "Via", "x"));
        assertTrue(client.inspect("a/b").isPresent());
        assertTrue(client.inspect("a/b").isEmpty());
        assertFails(DENIED, "no", () -> client.send(add("a/b", 1)));
        assertEquals(List.of("null", "5", "5"), histories);
    }

    @Test
    void takesAProxysNotFoundForALostConnection() throws IOException {
        assertTrue(answeredBy(new Reply(404, "no route", Map.of()), Reply.ok("{}")).inspect("a/b").isPresent());
    }

    @Test
    void aScanWithoutItsEndIsNeverWhole() throws IOException {
        TandemClient client = answeredBy(Reply.ok("{\"process\":\"a/b\",\"state\":{}}\n"));
        assertFails(UNAVAILABLE, "broke off", () -> client.scan("").forEach(state -> { }));
    }

    @Test
    void anAskWhoseReplyCannotBeReadIsUnknown() throws IOException {
        String deep = "[".repeat(100_000) + "]".repeat(100_000);
        TandemClient client = answeredBy(Reply.ok("{\"status\":\"saved\",\"reply\":" + deep + "}"));
        assertFails(UNKNOWN, "cannot be read", () -> client.ask(add("a/b", 1)));
    }

    @Test
    void damagedAnswersThrowNothingButItsOwnException() throws IOException {
        Random dice = new Random(1);
        AtomicReference<String> sound = new AtomicReference<>();
        TandemClient client = servedBy(body -> {
            StringBuilder text = new StringBuilder(sound.get());
            int start = dice.nextInt(text.length());
            String damage = List.of("", "1", "[]", "\"", "\n", "\u00ff", "null").get(dice.nextInt(7));
            return Reply.ok(text.replace(start, start + List.of(0, 1, 8, 200).get(dice.nextInt(4)), damage).toString());
        }).patience(Duration.ofNanos(1)).build();
        Map<String, Runnable> calls = Map.of(
                "{\"status\":\"saved\",\"reply\":{}}\n", () -> client.ask(add("a/b", 1)),
                "{\"status\":\"refused\",\"detail\":\"no\"}\n", () -> client.send(add("a/b", 1)),
                "{\"n\":1}\n{\"end\":true,\"count\":1}\n", () -> client.query("select 1"),
                "{\"state\":{}}", () -> client.inspect("a/b"),
                "event: start\ndata: {\"reader\":0,\"after\":0}\n\ndata: {\"reader\":0,\"number\":3,\"record\":{}}\n\n",
                () -> client.follow("a/b").read(Duration.ZERO),
                "{\"process\":\"a/b\",\"state\":{}}\n{\"end\":true}\n", () -> client.scan("").forEach(state -> { }));
        calls.forEach((answer, call) -> {
            sound.set(answer);
            int failures = 0;
            for (int round = 0; round < 200; ++round) {
                try {
                    call.run();
                } catch (TandemException error) {
                    ++failures;
                }
            }
            assertTrue(failures > 0, answer);
        });
    }
}
