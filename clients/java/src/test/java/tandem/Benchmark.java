package tandem;

import static tandem.OnCluster.add;
import static tandem.OnCluster.take;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tandem.OnCluster.Note;

/** Times the client. Give it the cluster.json of a cluster that runs tests/cluster/tally.cpp. */
final class Benchmark {
    private static final int MANY = 1_000_000;

    private Benchmark() {}

    public static void main(String[] words) {
        try (TandemClient client = TandemClient.open(Path.of(words[0]))) {
            List<String> names = IntStream.range(0, 10_000).mapToObj(key -> "tally/n" + key).toList();
            List<Input> spread = IntStream.range(0, MANY).mapToObj(n -> add(names.get(n % names.size()), 1)).toList();
            Input one = add("tally/one", 1);
            Input large = Input.of("tally/large", new Note("x".repeat(900_000)));
            client.sendMany(spread); // Warms the JVM, and starts the processes.
            reportWait("send", 2000, () -> client.send(one));
            reportWait("send, 900 kB", 20, () -> client.send(large));
            reportRate("sendMany, 900 kB", 100, () -> client.sendMany(Collections.nCopies(100, large)));
            reportRate("sendMany to one", MANY, () -> client.sendMany(Collections.nCopies(MANY, one)));
            reportRate("sendMany to 10,000", MANY, () -> client.sendMany(spread));
            reportRate("sendAsync to 10,000", MANY, () -> {
                spread.forEach(client::sendAsync);
                client.flush();
            });
            var follower = client.followMany(names);
            client.createConsumer("benchmark", "tally/n");
            client.sendMany(spread.subList(0, MANY / 2));
            reportRate("followMany", MANY / 2, () -> take(follower, MANY / 2));
            reportRate("consume", MANY / 2, () -> take(client.consume("benchmark"), MANY / 2));
            client.sendMany(IntStream.range(0, 200_000).mapToObj(key -> add("tally/idle" + key, 1))::iterator);
            reportRate("scan", 200_000, () -> client.scan("tally/idle").forEach(state -> { }));
        }
    }

    private static double timed(Runnable job) {
        double began = Clock.now();
        job.run();
        return Clock.now() - began;
    }

    private static void reportRate(String what, int count, Runnable job) {
        long usedBefore = processorNanoseconds();
        double seconds = timed(job);
        System.out.printf("%s: %,.0f a second, and %.2f us of a processor for each%n", what, count / seconds,
                (processorNanoseconds() - usedBefore) / 1000.0 / count);
    }

    private static long processorNanoseconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static void reportWait(String what, int count, Runnable job) {
        double[] waits = DoubleStream.generate(() -> 1000 * timed(job)).limit(count).sorted().toArray();
        System.out.printf("%s: median %.2f ms, longest %.0f ms%n", what, waits[count / 2], waits[count - 1]);
    }
}
