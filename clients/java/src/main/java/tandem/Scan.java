package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The states of many processes from one cut, in no order. It is read once, and either ends whole or throws. */
public final class Scan implements Iterable<Scan.State>, AutoCloseable {
    // Leaving a box costs the whole scan, so it must be much quieter than for other requests.
    private static final double HEARTBEAT = 1;
    private static final double SILENCE = 30;

    /**
     * One process.
     *
     * @param process its name
     * @param state its fields
     */
    public record State(String process, Value state) {}

    /**
     * A message that the cut found sent and not yet handled.
     *
     * @param sender the process that sent it
     * @param receiver the process that it is for
     * @param type the name of its type
     * @param body its fields
     */
    public record Mail(String sender, String receiver, String type, Value body) {}

    private final ObjectMapper mapper;
    private final ScanOptions options;
    private final ArrayDeque<State> states = new ArrayDeque<>();
    private final ArrayDeque<Mail> mail = new ArrayDeque<>();
    private Exchange exchange;
    private JsonNode lastLine;
    private volatile TandemException breach;
    private boolean isBegun;

    /** Returns once the cut is taken. Until then another box can take over. */
    Scan(Boxes boxes, ObjectMapper mapper, ScanOptions options) {
        this.mapper = mapper;
        this.options = options;
        String fields = options.fields().stream().map(Names::escape).collect(Collectors.joining(","));
        Request request = Request.get("/v1/states?prefix=" + Names.escape(options.prefix()) + "&fields=" + fields
                + "&mail=" + (options.onMail() != null));
        Timing usual = boxes.timing();
        Timing timing = new Timing(Math.max(usual.heartbeat(), HEARTBEAT), SILENCE, usual.patience());
        boxes.persist(failures -> {
            states.clear();
            mail.clear();
            exchange = new Exchange(boxes, request, failures, timing);
            while (states.isEmpty() && mail.isEmpty() && lastLine == null) {
                exchange.more(1, this::hear);
            }
            return null;
        });
    }

    @Override
    public Iterator<State> iterator() {
        // A second loop would find no states, and take that for the answer.
        if (isBegun) {
            throw new IllegalStateException("a scan can be read only once");
        }
        isBegun = true;
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return awaitState();
            }

            @Override
            public State next() {
                if (!awaitState()) {
                    throw new NoSuchElementException("the scan has ended");
                }
                return states.remove();
            }
        };
    }

    public Stream<State> stream() {
        return StreamSupport.stream(spliterator(), false).onClose(this::close);
    }

    @Override
    public void close() {
        breach = TandemException.unavailable("it was closed");
        exchange.close();
    }

    private boolean awaitState() {
        while (true) {
            while (!mail.isEmpty()) {
                options.onMail().accept(mail.remove());
            }
            if (!states.isEmpty()) {
                return true;
            }
            if (lastLine != null) {
                exchange.close();
                checkNothingWaits();
                return false;
            }
            if (breach != null) {
                throw new TandemException(
                        "the scan broke off, so discard it and ask again: " + breach.getMessage(), breach);
            }
            try {
                exchange.more(1, this::hear);
            } catch (TandemException error) {
                breach = error;
            }
        }
    }

    private void checkNothingWaits() {
        if (lastLine.has("waiting_inputs") && !options.allowWaiting()) {
            throw TandemException.unavailable("the states lack acknowledged inputs, " + lastLine.get("waiting_inputs")
                    + " in all, that wait at parked processes such as " + lastLine.path("waiting_at").asText()
                    + ". Resume those and scan again, or use allowingWaiting");
        }
    }

    private Void hear(byte[] text) throws IOException {
        for (JsonNode line : Json.parseLines(text)) {
            if (line.has("process")) {
                states.add(new State(Json.text(line, "process"), new Value(Json.member(line, "state"), mapper)));
            } else if (line.has("from") && options.onMail() != null) {
                Value body = new Value(Json.member(line, "body"), mapper);
                mail.add(new Mail(Json.text(line, "from"), Json.text(line, "to"), Json.text(line, "type"), body));
            } else if (line.has("end")) {
                lastLine = line;
                break;
            } else {
                throw TandemException.unavailable(Json.text(line, "error"));
            }
        }
        return null;
    }
}
