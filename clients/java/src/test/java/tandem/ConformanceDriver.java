package tandem;

import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/** Makes the calls of one case. tests/conformance/README.md says what it takes and prints. */
final class ConformanceDriver {
    private static final String PROCESS = "tally/a";
    private static final String CONSUMER = "books";

    record Add(long amount) {}

    private ConformanceDriver() {}

    public static void main(String[] words) {
        var builder = TandemClient.builder(new Access(List.of(words[1].split(",")), "token", null));
        if (words[0].equals("patient")) {
            builder.heartbeat(Duration.ofMinutes(10)).silence(Duration.ofMinutes(10));
        }
        try (TandemClient client = builder.build()) {
            for (String call : Arrays.copyOfRange(words, 2, words.length)) {
                try {
                    make(client, call.split(" "));
                } catch (TandemException error) {
                    System.out.println(error.kind().name().toLowerCase(Locale.ROOT));
                }
            }
        }
        Runtime.getRuntime().halt(0); // An orderly exit would wait for the HTTP client's thread.
    }

    private static void make(TandemClient client, String[] call) {
        switch (call[0]) {
            case "send" -> {
                client.send(inputOf(call));
                System.out.println("saved");
            }
            case "ask" -> System.out.println("total " + client.ask(inputOf(call)).orElseThrow().get("total"));
            case "query" -> client.query(call[1]).forEach(row -> System.out.println("total " + row.get("total")));
            case "flood" -> flood(client, Long.parseLong(call[1]), Long.parseLong(call[2]));
            case "follow" -> follow(client, new Position(Long.parseLong(call[1]), Long.parseLong(call[2])), call[3]);
            case "consume" -> consume(client, call[1], call[2]);
            default -> {
                client.consume(CONSUMER).ack(call[1]);
                System.out.println("saved");
            }
        }
    }

    private static Input inputOf(String[] call) {
        Input input = Input.of(PROCESS, new Add(Long.parseLong(call[1])));
        return call.length > 2 ? input.withKey(call[2]) : input;
    }

    private static void flood(TandemClient client, long count, long run) {
        List<Input> inputs = LongStream.rangeClosed(1, count).mapToObj(amount -> {
            Input input = Input.of(PROCESS, new Add(amount));
            return run != 0 && amount / run % 2 == 1 ? input.withKey(Long.toString(amount)) : input;
        }).toList();
        System.out.println("saved " + client.sendMany(inputs, (place, error) -> { }));
    }

    private static void follow(TandemClient client, Position after, String count) {
        Iterator<OutputRecord> records = client.follow(PROCESS, after).iterator();
        for (int left = Integer.parseInt(count); left > 0; --left) {
            OutputRecord record = records.next();
            System.out.println("record " + record.number() + " era " + record.era()
                    + (record.missed() > 0 ? " missed " + record.missed() : "") + (record.reset() ? " reset" : ""));
        }
    }

    private static void consume(TandemClient client, String after, String count) {
        var records = (after.equals("-") ? client.consume(CONSUMER) : client.consume(CONSUMER, after)).iterator();
        for (int left = Integer.parseInt(count); left > 0; --left) {
            ConsumedRecord record = records.next();
            System.out.println(
                    "consumed " + record.id() + (record.missed() ? " missed" : "") + (record.reset() ? " reset" : ""));
        }
    }
}
