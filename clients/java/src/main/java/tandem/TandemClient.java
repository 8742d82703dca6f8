package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The calls that a program makes. Each fails with a {@link TandemException}. Threads may share a client, and their
 * inputs then share batches. Keep one for long, since the cluster remembers each client's numbers for over a week.
 */
public final class TandemClient implements AutoCloseable {
    private final Boxes boxes;
    private final Sender sender;
    private final SingleSends singles;
    private final ObjectMapper mapper;
    private final int window;

    /** The settings of a client. */
    public static final class Builder {
        private final Access access;
        private final ObjectMapper mapper = Json.strictMapper();
        private double heartbeat = 0.03;
        private double silence = 1;
        private double patience = 30;
        private int window = 20_000;
        private boolean evenIfHeld;

        private Builder(Access access) {
            this.access = access;
        }

        /** A box that is awaited and has been quiet for this long is pinged, and left if only others answer. */
        public Builder heartbeat(Duration duration) {
            heartbeat = aboveZero("heartbeat", Clock.seconds(duration));
            return this;
        }

        /** A request or a stream that gets nothing for this long is tried on another box. */
        public Builder silence(Duration duration) {
            silence = aboveZero("silence", Clock.seconds(duration));
            return this;
        }

        /** How long a call keeps trying with no progress. */
        public Builder patience(Duration duration) {
            patience = aboveZero("patience", Clock.seconds(duration));
            return this;
        }

        /** How many inputs may await their outcome: those of one {@code sendMany}, or those of all futures. */
        public Builder window(int inputs) {
            aboveZero("window", inputs);
            window = inputs;
            return this;
        }

        /** With an admin's token, a cluster that is held saves the inputs, and runs them first at its release. */
        public Builder evenIfHeld() {
            evenIfHeld = true;
            return this;
        }

        /** Lets you adjust the mapper that writes bodies and reads values, as to give it a naming strategy. */
        public Builder json(Consumer<ObjectMapper> adjust) {
            adjust.accept(mapper);
            return this;
        }

        public TandemClient build() {
            return new TandemClient(this);
        }

        private static double aboveZero(String name, double value) {
            if (value <= 0) {
                throw TandemException.refused(name + ": expected a value above zero");
            }
            return value;
        }
    }

    private TandemClient(Builder settings) {
        boxes = new Boxes(settings.access, new Timing(settings.heartbeat, settings.silence, settings.patience));
        sender = new Sender(boxes, settings.evenIfHeld);
        mapper = settings.mapper.copy();
        window = settings.window;
        singles = new SingleSends(sender, mapper, new Window(window));
    }

    /** A client with the default settings, for the cluster that a cluster.json names. It connects when first used. */
    public static TandemClient open(Path clusterFile) {
        return builder(Access.load(clusterFile)).build();
    }

    public static Builder builder(Access access) {
        return new Builder(access);
    }

    /** The name under which the cluster remembers this client's numbers. It is replaced after a week. */
    public String producer() {
        return sender.producer().name();
    }

    /** That of the box in use. */
    public String endpoint() {
        return boxes.current();
    }

    /** Returns once the input is on three disks. */
    public void send(Input input) {
        singles.call(input, false);
    }

    /** Like {@link #send}, and returns the handler's reply, if it gave one. */
    public Optional<Value> ask(Input input) {
        return singles.call(input, true);
    }

    /**
     * Like {@link #send}, but waits only while the window is full. Inputs to one process are applied in the order of
     * the calls. Futures are completed by one thread, so what you attach to one must not wait for another. Cancelling
     * the future does not call the input back.
     */
    public CompletableFuture<Void> sendAsync(Input input) {
        return singles.begin(input, false, reply -> null);
    }

    /** The same for {@link #ask}. */
    public CompletableFuture<Optional<Value>> askAsync(Input input) {
        return singles.begin(input, true, reply -> reply);
    }

    /** Waits until every future that this client has given out so far is complete. Their failures are only theirs. */
    public void flush() {
        singles.flush();
    }

    /**
     * Sends each input without waiting for the one before, and returns how many were saved. After a failure it takes no
     * more, waits for those under way, and throws {@link SendManyException}.
     */
    public long sendMany(Iterable<Input> inputs) {
        return new SendMany(sender, mapper, new Window(window), null).run(inputs.iterator());
    }

    /** The same, but a refused input is no failure: {@code onRefused} gets its place, from 0, and its error. */
    public long sendMany(Iterable<Input> inputs, BiConsumer<Long, TandemException> onRefused) {
        Objects.requireNonNull(onRefused, "onRefused");
        return new SendMany(sender, mapper, new Window(window), onRefused).run(inputs.iterator());
    }

    /** The process with its {@code state}, or nothing if it is not running. */
    public Optional<Value> inspect(String process) {
        try {
            return Optional.of(get(Names.pathOf(process)));
        } catch (TandemException error) {
            if (error.hasStatus(404)) {
                return Optional.empty();
            }
            throw error;
        }
    }

    /** One box's view. If that box is out of touch with the others, the next call asks another. */
    public Value status() {
        Value status = get("/v1/status");
        if (!status.json().path("in_touch").asBoolean()) {
            boxes.leave(boxes.current(), null);
        }
        return status;
    }

    /** All that the process emits once this has returned. */
    public RecordStream<OutputRecord> follow(String process) {
        return followMany(List.of(process));
    }

    /** The process's output after that position. */
    public RecordStream<OutputRecord> follow(String process, Position after) {
        return followMany(Map.of(process, after));
    }

    /** All that the processes emit once this has returned, over one connection. */
    public RecordStream<OutputRecord> followMany(Collection<String> processes) {
        Map<String, Optional<Position>> positions = new LinkedHashMap<>();
        processes.forEach(process -> positions.put(process, Optional.empty()));
        return new Follower(boxes, mapper, positions);
    }

    /** The output of each process after its position, over one connection. */
    public RecordStream<OutputRecord> followMany(Map<String, Position> processes) {
        Map<String, Optional<Position>> positions = new LinkedHashMap<>();
        processes.forEach((process, position) -> positions.put(process, Optional.of(position)));
        return new Follower(boxes, mapper, positions);
    }

    /** Makes a consumer unless it exists. It keeps the records of those types, or of all, under the prefix. */
    public void createConsumer(String name, String prefix, String... types) {
        Map<String, ?> spec = types.length == 0 ? Map.of("prefix", prefix) : Map.of("prefix", prefix, "types", types);
        boxes.command(Request.of("PUT", DurableConsumer.pathOf(name), Json.write(spec)));
    }

    /** A consumer's records after its last acknowledgement. */
    public DurableConsumer consume(String name) {
        return new DurableConsumer(boxes, mapper, name, null);
    }

    /** A consumer's records after the one with that id. */
    public DurableConsumer consume(String name, String after) {
        return new DurableConsumer(boxes, mapper, name, Objects.requireNonNull(after, "after"));
    }

    /** Each with its {@code name}, {@code prefix}, {@code types} and the number of {@code records} that it keeps. */
    public List<Value> consumers() {
        List<Value> consumers = new ArrayList<>();
        for (JsonNode consumer : get("/v1/consumers").get("consumers").json()) {
            consumers.add(new Value(consumer, mapper));
        }
        return consumers;
    }

    /** Every process under the prefix, all from one cut. */
    public Scan scan(String prefix) {
        return scan(ScanOptions.prefix(prefix));
    }

    /**
     * An input that a parked process has acknowledged is in no state yet. Unless the options allow that, a scan that
     * meets one throws after its last state.
     */
    public Scan scan(ScanOptions options) {
        return new Scan(boxes, mapper, options);
    }

    /** The rows that answer a question in SQL about all processes of one type, from one cut. */
    public List<Value> query(String sql) {
        return query(Query.of(sql));
    }

    public List<Value> query(Query query) {
        return query.ask(boxes, mapper);
    }

    /**
     * Waits as {@link #flush} does, unless a future's callback calls it, and then does as {@link #abort}. If it has
     * waited, it throws the failure of any future that the program has neither asked nor attached anything to.
     */
    @Override
    public void close() {
        try {
            if (!singles.isInCallback()) {
                flush();
                singles.throwUnseenFailure();
            }
        } finally {
            abort();
        }
    }

    /** Ends every stream, and fails every call and future that is under way. */
    public void abort() {
        boxes.close();
    }

    private Value get(String path) {
        return new Value(boxes.call(Request.get(path)), mapper);
    }
}
