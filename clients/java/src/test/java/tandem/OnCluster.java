package tandem;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import tandem.TandemException.Kind;

/** Each test has its own cluster, which runs tests/cluster/tally.cpp unless it says otherwise. */
@Tag("cluster")
@Timeout(300)
abstract class OnCluster {
    record Add(long amount) {}

    record Note(String text) {}

    record Total(long total) {}

    Cluster cluster;
    TandemClient client;

    private final List<TandemClient> clients = new ArrayList<>();

    String address() {
        return "127.0.0.1";
    }

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new Cluster(5, 0, address());
        client = connect(builder -> builder);
    }

    @AfterEach
    void stopCluster() throws Exception {
        clients.forEach(TandemClient::abort);
        cluster.stop();
    }

    TandemClient connect(UnaryOperator<TandemClient.Builder> settings) {
        clients.add(settings.apply(TandemClient.builder(cluster.access)).build());
        return clients.get(clients.size() - 1);
    }

    long totalOf(String process) {
        return client.inspect(process).orElseThrow().get("state").as(Total.class).total();
    }

    static Input add(String process, long amount) {
        return Input.of(process, new Add(amount));
    }

    static long ask(TandemClient asker, Input input) {
        return asker.ask(input).orElseThrow().as(Total.class).total();
    }

    static <R> List<R> take(RecordStream<R> stream, long count) {
        List<R> records = new ArrayList<>();
        while (records.size() < count) {
            List<R> more = stream.read(Duration.ofMinutes(1));
            assertFalse(more.isEmpty(), "only " + records.size() + " of " + count + " records came");
            records.addAll(more);
        }
        return records;
    }

    static <T> FutureTask<T> inBackground(Callable<T> job) {
        FutureTask<T> task = new FutureTask<>(job);
        Thread thread = new Thread(task);
        thread.setDaemon(true);
        thread.start();
        return task;
    }

    static void assertFails(Kind kind, String words, Executable call) {
        TandemException error = assertThrows(TandemException.class, call);
        assertEquals(kind, error.kind(), error.getMessage());
        assertTrue(error.getMessage().contains(words), error.getMessage());
    }
}
