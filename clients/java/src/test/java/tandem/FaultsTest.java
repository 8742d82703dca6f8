package tandem;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tandem.TandemException.Kind.UNAVAILABLE;
import static tandem.TandemException.Kind.UNKNOWN;

import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultsTest extends OnCluster {
    private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();
    private static final int PROCESSES = 40;

    /** The nth input to a process adds n, so each record shows that all before it were applied once and in order. */
    private static Stream<Input> inputsOfTurn(long turn) {
        LockSupport.parkNanos(turn % 100 == 0 ? 5_000_000 : 0);
        String process = "tally/n" + turn % PROCESSES;
        Input next = add(process, turn / PROCESSES + 1);
        Input valid = turn / 1000 % 3 == 0 ? next.withKey("turn " + turn) : next;
        return turn % 997 == 0 ? Stream.of(Input.of(process, "Add", Map.of("amount", "x")), valid) : Stream.of(valid);
    }

    private static void assertInOrder(Stream<Map.Entry<String, Value>> records) {
        Map<String, Long> counts = new HashMap<>();
        records.forEach(record -> {
            long count = counts.merge(record.getKey(), 1L, Long::sum);
            assertEquals(count * (count + 1) / 2, record.getValue().as(Total.class).total(), record.getKey());
        });
    }

    @Test
    void eachInputReplyAndRecordCountsOnceThroughKillsAndFreezes() throws Exception {
        var stream = client.followMany(IntStream.range(0, PROCESSES).mapToObj(key -> "tally/n" + key).toList());
        client.createConsumer("books", "tally/n");
        DurableConsumer books = client.consume("books");
        AtomicBoolean isDone = new AtomicBoolean();
        AtomicLong turns = new AtomicLong();
        var inputs = Stream.generate(turns::get).takeWhile(turn -> !isDone.get())
                .flatMap(turn -> inputsOfTurn(turns.getAndIncrement()));
        var sending = inBackground(() -> client.sendMany(inputs::iterator, (place, error) -> { }));
        var asking = inBackground(() -> Stream.generate(isDone::get).takeWhile(done -> !done)
                .map(done -> ask(client, add("tally/asked", 1))).toList());

        List<OutputRecord> followed = new ArrayList<>(take(stream, 2000));
        List<ConsumedRecord> consumed = new ArrayList<>();
        for (int round = 0; round < 2; ++round) {
            String killed = cluster.boxOf(client);
            cluster.kill(killed);
            followed.addAll(take(stream, 2000));
            Cluster.eventually(() -> !cluster.boxOf(client).equals(killed));
            String frozen = cluster.boxOf(client);
            cluster.freeze(frozen);
            followed.addAll(take(stream, turns.get() + 2000 - followed.size()));
            consumed.addAll(take(books, 1000));
            books.ack(consumed.get(consumed.size() - 1).id());
            cluster.kill(frozen);
            cluster.revive();
        }
        isDone.set(true);
        long saved = sending.get();
        assertEquals(turns.get(), saved);
        followed.addAll(take(stream, saved - followed.size()));
        consumed.addAll(take(books, saved - consumed.size()));
        assertEquals(List.of(saved, saved), List.of((long) followed.size(), (long) consumed.size()));
        assertInOrder(followed.stream().map(record -> Map.entry(record.process(), record.body())));
        assertInOrder(consumed.stream().map(record -> Map.entry(record.process(), record.body())));
        List<Long> replies = asking.get();
        assertEquals(LongStream.rangeClosed(1, totalOf("tally/asked")).boxed().toList(), replies);
    }

    @Test
    void leavesASilentBoxWithoutWaitingForADeadline() throws Exception {
        client = connect(builder -> builder.silence(FOREVER));
        var stream = client.follow("tally/a");
        String first = cluster.boxOf(client);
        cluster.freeze(first);
        client.send(add("tally/a", 1));
        assertEquals(1, stream.iterator().next().number());
        assertNotEquals(first, cluster.boxOf(client));
    }

    @Test
    void saysWhatMayHaveBeenAppliedInAnOutage() throws Exception {
        var hasty = connect(builder -> builder.patience(Duration.ofMillis(500)).silence(Duration.ofMillis(200)));
        var stream = client.follow("tally/a");
        client.send(add("tally/a", 1));
        assertEquals(1, stream.iterator().next().number());
        for (int box = 0; box < 5; ++box) {
            cluster.freeze("b" + box);
        }
        assertFails(UNKNOWN, "may or may not", () -> hasty.send(add("tally/a", 10)));
        assertFails(UNAVAILABLE, "silent", () -> hasty.inspect("tally/a"));
        cluster.blackOut();
        assertFails(UNAVAILABLE, "Connect", () -> hasty.send(add("tally/a", 100)));
        assertEquals(List.of(), stream.read(Duration.ofMillis(500)));
        var patient = connect(builder -> builder.patience(FOREVER)).askAsync(add("tally/a", 1000));
        cluster.start();
        assertEquals(new Total(1001), patient.get().orElseThrow().as(Total.class));
        assertEquals(new Total(1001), stream.iterator().next().body().as(Total.class));
    }

    @Test
    void anInterruptUpsetsNoNumbers() throws Exception {
        AtomicLong given = new AtomicLong();
        Thread caller = Thread.currentThread();
        Stream<Input> endless = Stream.generate(() -> {
            if (given.incrementAndGet() == 5000) {
                caller.interrupt();
            }
            return add("tally/a", 1);
        });
        assertFails(UNKNOWN, "interrupted", () -> client.sendMany(endless::iterator));
        assertTrue(Thread.interrupted());
        assertEquals(given.get(), ask(client, add("tally/a", 1))); // The last one that it was given never left.
    }

    @Test
    void tellsAReaderOfAReset() throws Exception {
        Path backup = Cluster.newFolder();
        client.sendMany(Collections.nCopies(2, add("tally/a", 1)));
        cluster.command("backup", "--to", backup);
        client.sendMany(Collections.nCopies(2, add("tally/a", 1)));
        List<OutputRecord> seen = take(client.follow("tally/a", Position.START), 4);
        OutputRecord last = seen.get(3);
        // If the shard has had a new primary since the backup, that cannot tell where the reader's era began.
        List<String> expected = last.position().era() == seen.get(1).position().era()
                ? List.of("3 true 12", "4 false 22")
                : List.of("1 true 1", "2 false 2", "3 false 12", "4 false 22");

        Cluster restored = new Cluster(3, 1, address());
        try (TandemClient reader = TandemClient.open(restored.file)) {
            restored.command("restore", "--from", backup);
            restored.command("release");
            reader.sendMany(Collections.nCopies(2, add("tally/a", 10)));
            List<OutputRecord> records = take(reader.follow("tally/a", last.position()), expected.size());
            assertEquals(expected, records.stream()
                    .map(record -> record.number() + " " + record.reset() + " " + record.body().get("total")).toList());
            assertFalse(reader.follow("tally/a", records.get(0).position()).iterator().next().reset());
        } finally {
            restored.stop();
        }
    }
}
