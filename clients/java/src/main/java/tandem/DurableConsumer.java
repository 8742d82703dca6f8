package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Map;

/** The records of all processes under a prefix, which the cluster keeps until they are acknowledged. */
public final class DurableConsumer extends RecordStream<ConsumedRecord> {
    private final ObjectMapper mapper;
    private final String path;
    /** Null for the last acknowledgement. */
    private String after;
    private String start;
    private boolean wasReset;
    private boolean hasMissed;

    DurableConsumer(Boxes boxes, ObjectMapper mapper, String name, String after) {
        super(boxes);
        this.mapper = mapper;
        this.after = after;
        path = pathOf(name);
    }

    static String pathOf(String name) {
        return "/v1/consumers/" + Names.escape(name);
    }

    /** Returns once the stream is open, with the id that it starts after. Reading opens it too. */
    public String open() {
        while (start == null && !isClosed()) {
            awaitRecords(Clock.now() + 0.01);
        }
        return start == null ? "" : start;
    }

    /** Returns once the cluster has let go, for good, of the record with this id and of all before it. */
    public void ack(String id) {
        boxes.call(Request.of("POST", path + "/ack", Json.write(Map.of("id", id))));
    }

    /** What the cluster keeps for this consumer, such as its {@code records} and {@code quota_percent}. */
    public Value backlog() {
        return new Value(boxes.call(Request.get(path)), mapper);
    }

    @Override
    Request request() {
        String from = after == null || after.isEmpty() ? "" : "&after=" + Names.escape(after);
        return Request.get(path + "/output?keepalive=" + boxes.keepaliveMillis() + from);
    }

    @Override
    void hear(Event event) throws IOException {
        switch (event.name()) {
            case "refused" -> throw event.refusal("");
            case Event.RECORD -> hearRecord(event.id(), event.data());
            case "reset" -> wasReset = true;
            case "gap" -> hasMissed = true;
            default -> { }
        }
        after = event.id() == null || event.id().isEmpty() ? after : event.id();
        if (start == null && (event.name().equals(Event.OPEN) || event.name().equals("reset"))) {
            start = after == null ? "" : after;
        }
    }

    private void hearRecord(String id, JsonNode data) throws IOException {
        if (id == null || id.isEmpty()) {
            throw new IOException("a record came without its id");
        }
        long number = Json.number(data, "number");
        arrived.add(new ConsumedRecord(
                Json.text(data, "process"),
                number,
                Json.member(data, "type").textValue(),
                new Value(Json.member(data, "body"), mapper),
                id,
                data.has("plain_id") ? Json.number(data, "plain_id") : number,
                hasMissed,
                wasReset,
                data.path("perhaps_repeated").asBoolean()));
        wasReset = false;
        hasMissed = false;
    }
}
