package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A Server-Sent Event, as a box writes it. Its id and history are null if it has none. */
record Event(String name, String id, JsonNode data, String history) {
    static final String RECORD = "";
    /** Stands for an event with neither a name nor data, with which a stream begins. */
    static final String OPEN = "open";

    /** The text ends with a whole event. */
    static List<Event> parseAll(byte[] text) throws IOException {
        List<Event> events = new ArrayList<>();
        Fields fields = new Fields();
        for (int start = 0, end; start < text.length; start = end + 1) {
            end = find(text, '\n', start, text.length);
            if (end > start) {
                fields.read(text, start, end);
                continue;
            }
            if (!fields.isRetry) {
                String name = fields.name != null ? fields.name : fields.data.isMissingNode() ? OPEN : RECORD;
                events.add(new Event(name, fields.id, fields.data, fields.history));
            }
            fields = new Fields();
        }
        return events;
    }

    /** For an event named refused. */
    TandemException refusal(String prefix) throws IOException {
        return TandemException.ofBox((int) Json.number(data, "status"), prefix + Json.text(data, "detail"));
    }

    private static int find(byte[] text, char wanted, int from, int to) {
        int place = from;
        while (place < to && text[place] != wanted) {
            ++place;
        }
        return place;
    }

    private static String decode(byte[] text, int from, int to) {
        return new String(text, from, to - from, StandardCharsets.UTF_8);
    }

    private static final class Fields {
        String name;
        String id;
        JsonNode data = MissingNode.getInstance();
        String history;
        boolean isRetry;

        void read(byte[] text, int start, int end) throws IOException {
            int colon = find(text, ':', start, end);
            int value = Math.min(colon + ": ".length(), end);
            switch (decode(text, start, colon)) {
                case "data" -> data = Json.parse(text, value, end);
                case "event" -> name = decode(text, value, end);
                case "id" -> id = decode(text, value, end);
                case "history" -> history = decode(text, value, end);
                case "retry" -> isRetry = true;
                default -> { }
            }
        }
    }
}
