package tandem;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tandem.TandemException.Kind.DENIED;
import static tandem.TandemException.Kind.MISMATCH;
import static tandem.TandemException.Kind.REFUSED;
import static tandem.TandemException.Kind.UNAVAILABLE;
import static tandem.TandemException.Kind.UNKNOWN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CallsTest extends OnCluster {
    private static final Input INVALID = Input.of("tally/a", "Add", Map.of("amount", "x"));

    @Test
    void sendsAsksAndInspects() {
        assertEquals(Optional.empty(), client.inspect("tally/a"));
        client.send(add("tally/a", (1L << 62) + 1));
        assertEquals((1L << 62) + 3, ask(client, add("tally/a", 2)));
        for (String key : List.of("a/b", "..", "ü ?#%+\n\u2028\uD83D\uDE00")) {
            assertEquals(Optional.empty(), client.ask(Input.of("tally/" + key, new Note(key))));
            assertEquals(key, client.inspect("tally/" + key).orElseThrow().get("state").get("note").as(String.class));
            OutputRecord first = client.follow("tally/" + key, Position.START).iterator().next();
            assertEquals(new Note(key), first.body().as(Note.class));
            assertFails(MISMATCH, "total", () -> first.body().as(Total.class));
        }
        assertFails(UNKNOWN, "parked", () -> client.ask(add("tally/a", -1)));
        assertEquals(cluster.boxOf(client), client.status().get("answered_by").as(String.class));
    }

    @Test
    void refusesMistakesAndCarriesOn() throws Exception {
        assertFails(REFUSED, "amount", () -> client.send(INVALID));
        assertFails(REFUSED, "Ad", () -> client.send(Input.of("tally/a", "Ad")));
        assertFails(REFUSED, "TYPE/KEY", () -> client.send(add("tally", 1)));
        assertFails(REFUSED, "surrogate", () -> client.send(add("tally/\uD800", 1)));
        assertFails(REFUSED, "", () -> client.send(Input.of("tally/a", new Note("\uD800"))));
        assertFails(REFUSED, "send a long", () -> client.send(Input.of("tally/a", "Add", Map.of("amount", 0x1p60))));
        for (int size : List.of(2_000_000, 20_000_000)) {
            assertFails(REFUSED, "", () -> client.send(Input.of("tally/a", new Note("x".repeat(size)))));
        }
        assertEquals(1, ask(client, add("tally/a", 1)));

        try (var stranger = TandemClient.builder(cluster.access.withToken("wrong")).build()) {
            assertFails(DENIED, "", () -> stranger.send(add("tally/a", 1)));
            assertFails(DENIED, "", () -> stranger.send(Input.of("tally/b", new Note("x".repeat(900_000)))));
        }
        String token = cluster.command("token", "create", "c", "--role", "send", "--prefix", "tally/c").split("\\s")[0];
        try (var narrow = TandemClient.builder(cluster.access.withToken(token)).build()) {
            assertFails(DENIED, "tally/c", () -> narrow.sendMany(List.of(add("tally/a", 1)), (place, error) -> { }));
            assertFails(DENIED, "tally/a", () -> narrow.follow("tally/a"));
        }
        assertFails(REFUSED, "cluster.json", () -> TandemClient.open(cluster.folder.resolve("missing")));
    }

    @Test
    void sendManySaysWhichInputsFailed() {
        var inputs = IntStream.range(0, 1000).mapToObj(n -> n % 100 == 7 ? INVALID : add("tally/a", 1)).toList();
        Set<Long> refused = new TreeSet<>();
        assertEquals(990, client.sendMany(inputs, (place, error) -> refused.add(place)));
        assertEquals(LongStream.range(0, 10).mapToObj(n -> 100 * n + 7).toList(), List.copyOf(refused));

        TandemClient narrow = connect(builder -> builder.window(50));
        var error = assertThrows(SendManyException.class, () -> narrow.sendMany(inputs));
        assertEquals(Set.of(7L), error.failures().keySet());
        assertTrue(error.taken() < 100);
        assertEquals(990 + error.taken() - 1, totalOf("tally/a"));
    }

    @Test
    void futuresKeepTheirOrderAndCloseWaitsForThem() throws Exception {
        List<CompletableFuture<Optional<Value>>> replies = new ArrayList<>();
        CompletableFuture<Void> refused;
        try (TandemClient narrow = connect(builder -> builder.window(100))) {
            refused = narrow.sendAsync(INVALID).copy();
            for (int round = 0; round < 30; ++round) {
                IntStream.range(0, 99).forEach(n -> narrow.sendAsync(add("tally/a", 1)));
                replies.add(narrow.askAsync(add("tally/a", 1)));
            }
        }
        for (int round = 0; round < 30; ++round) {
            assertEquals(100L * (round + 1), replies.get(round).getNow(null).orElseThrow().as(Total.class).total());
        }
        assertFails(REFUSED, "amount", () -> {
            throw assertThrows(ExecutionException.class, refused::get).getCause();
        });
    }

    @Test
    void threadsEachGetTheirOwnReply() throws Exception {
        var askers = IntStream.range(0, 8)
                .mapToObj(n -> inBackground(
                        () -> LongStream.range(0, 50).map(each -> ask(client, add("tally/a", 1))).boxed().toList()))
                .toList();
        Set<Long> totals = new TreeSet<>();
        for (var asker : askers) {
            totals.addAll(asker.get());
        }
        assertEquals(LongStream.rangeClosed(1, 400).boxed().toList(), List.copyOf(totals));
    }

    @Test
    void aProgramThatRestartsIsExactWithKeys() {
        for (int run = 0; run < 2; ++run) {
            try (TandemClient life = connect(builder -> builder)) {
                life.send(add("tally/a", 5).withKey("one"));
                assertEquals(7, ask(life, add("tally/a", 2).withKey("\"two\" é\n")));
                var rows = IntStream.range(0, 5000).mapToObj(row -> add("tally/b", 1).withKey("row " + row));
                assertEquals(5000, life.sendMany(rows::iterator));
                assertFails(REFUSED, "already used", () -> life.send(add("tally/a", 6).withKey("one")));
            }
        }
        assertEquals(List.of(7L, 5000L), List.of(totalOf("tally/a"), totalOf("tally/b")));
    }

    @Test
    void aStreamStartsNowTimesOutAndCloses() throws Exception {
        client.send(add("tally/a", 1));
        var stream = client.follow("tally/a");
        var other = client.follow("tally/b");
        assertEquals(List.of(), stream.read(Duration.ofMillis(50)));
        client.send(add("tally/a", 1));
        assertEquals(2, stream.iterator().next().number());
        var first = inBackground(() -> stream.iterator().hasNext());
        var second = inBackground(() -> other.iterator().hasNext());
        stream.close();
        assertFalse(first.get());
        client.close();
        assertFalse(second.get());
        assertFails(UNAVAILABLE, "closed", () -> client.send(add("tally/a", 1)));
    }

    @Test
    void aConsumerResumesFromItsAcknowledgementOrAnId() {
        client.createConsumer("books", "tally/", "Total");
        client.sendMany(List.of(add("tally/a", 1), Input.of("tally/a", new Note("")), add("tally/a", 1)));
        client.send(add("tally/a", 1));
        DurableConsumer books = client.consume("books");
        List<ConsumedRecord> records = take(books, 3);
        assertEquals(List.of(1L, 3L, 4L), records.stream().map(ConsumedRecord::plainId).toList());
        books.ack(records.get(0).id());
        assertEquals(records.subList(1, 3), take(client.consume("books"), 2));
        assertEquals(records.subList(2, 3), take(client.consume("books", records.get(1).id()), 1));
        assertEquals("books", client.consumers().get(0).get("name").as(String.class));
        assertEquals("tally/", books.backlog().get("prefix").as(String.class));
        assertFails(REFUSED, "", () -> client.consume("missing").open());
    }

    @Test
    void aQueryIsWholeOrSaysWhatItLacks() {
        client.sendMany(IntStream.rangeClosed(1, 100).mapToObj(key -> add("tally/" + key, key))::iterator);
        String sql = "select sum(total) as total, true as end from tally where total > 50";
        assertEquals(List.of(new Total(3775)), client.query(sql).stream().map(row -> row.as(Total.class)).toList());
        assertFails(REFUSED, "totl", () -> client.query("select totl from tally"));
        client.sendMany(List.of(add("tally/1", -1), add("tally/1", 1)));
        assertFails(UNAVAILABLE, "tally/1", () -> client.query(sql));
        assertEquals(1, client.query(Query.of(sql).allowingWaiting()).size());
    }

    @Test
    void aScanIsWholeOrSaysWhatItLacks() {
        client.sendMany(IntStream.rangeClosed(1, 3000).mapToObj(key -> add("tally/" + key, key))::iterator);
        ScanOptions totals = ScanOptions.prefix("tally/").withFields("total");
        try (Scan scan = client.scan(totals)) {
            assertEquals(3000 * 3001 / 2, scan.stream().mapToLong(one -> one.state().as(Total.class).total()).sum());
            assertThrows(IllegalStateException.class, scan::iterator);
        }
        client.sendMany(List.of(add("tally/1", -1), add("tally/1", 1)));
        assertFails(UNAVAILABLE, "tally/1", () -> client.scan(totals).forEach(one -> { }));
        assertEquals(3000, client.scan(totals.allowingWaiting()).stream().count());
    }
}
