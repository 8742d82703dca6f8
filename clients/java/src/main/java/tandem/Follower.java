package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The output of named processes, over one connection, with no record skipped or repeated. */
final class Follower extends RecordStream<OutputRecord> {
    private static final long NOW = -1;

    private static final class Reader {
        String process;
        long after;
        long era;
        boolean wasReset;
    }

    private final ObjectMapper mapper;
    private final List<Reader> readers = new ArrayList<>();
    private int unplaced;

    /** A process with no position is followed from now on. */
    Follower(Boxes boxes, ObjectMapper mapper, Map<String, Optional<Position>> positions) {
        super(boxes);
        this.mapper = mapper;
        if (positions.isEmpty()) {
            throw TandemException.refused("expected at least one process to follow");
        }
        positions.forEach((process, position) -> {
            Reader reader = new Reader();
            reader.process = Names.checkProcess(process);
            reader.after = position.map(Position::after).orElse(NOW);
            reader.era = position.map(Position::era).orElse(0L);
            readers.add(reader);
            unplaced += position.isEmpty() ? 1 : 0;
        });
        boxes.persist(this::place);
    }

    @Override
    Request request() {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (Reader reader : readers) {
            lines.writeBytes(Json.write(reader.after == NOW
                    ? Map.of("process", reader.process, "era", reader.era)
                    : Map.of("process", reader.process, "era", reader.era, "after", reader.after)));
            lines.write('\n');
        }
        return Request.of("POST", "/v1/outputs?keepalive=" + boxes.keepaliveMillis(), lines.toByteArray());
    }

    // A gap needs no handling, since it shows in the next record's number.
    @Override
    void hear(Event event) throws IOException {
        JsonNode data = event.data();
        switch (event.name()) {
            case Event.RECORD -> hearRecord(readerOf(event), Json.number(data, "number"), Json.member(data, "record"));
            case "start" -> {
                Reader reader = readerOf(event);
                if (reader.after == NOW) {
                    reader.after = Json.number(data, "after");
                    --unplaced;
                }
            }
            case "reset" -> {
                Reader reader = readerOf(event);
                reader.after = Json.number(data, "after");
                reader.era = 0;
                reader.wasReset = true;
            }
            case "era" -> readerOf(event).era = Json.number(data, "era");
            case "refused" -> throw event.refusal(readerOf(event).process + ": ");
            default -> { }
        }
    }

    /** Learns where "now" is, so that the caller gets all that is emitted after {@code follow} has returned. */
    private Void place(int failures) {
        double deadline = Clock.now() + boxes.timing().patience();
        while (unplaced > 0) {
            advance(failures);
            // The records of other processes must not keep it waiting for a stopped shard.
            if (unplaced > 0 && Clock.now() > deadline) {
                hangUp();
                throw TandemException.unavailable("a shard is silent");
            }
        }
        return null;
    }

    private void hearRecord(Reader reader, long number, JsonNode record) throws IOException {
        String type = Json.member(record, "type").textValue();
        Value body = new Value(record.path("body"), mapper);
        long missed = number - reader.after - 1;
        arrived.add(new OutputRecord(reader.process, number, type, body, missed, reader.wasReset, reader.era));
        reader.after = number;
        reader.wasReset = false;
    }

    private Reader readerOf(Event event) throws IOException {
        long place = Json.number(event.data(), "reader");
        if (place < 0 || place >= readers.size()) {
            throw new IOException("an event is for no reader");
        }
        return readers.get((int) place);
    }
}
