package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A question in SQL about all processes of one type. Begin with {@link #of(String)}.
 *
 * @param sql its text
 * @param enumNames whether enumerators come by name, in place of their numbers
 * @param allowWaiting whether the answer may lack inputs that parked processes have acknowledged
 */
public record Query(String sql, boolean enumNames, boolean allowWaiting) {
    // A box says nothing until it has the whole answer, and makes attempts for 30 s.
    private static final double HEARTBEAT = 1;
    private static final double SILENCE = 60;

    public Query {
        Objects.requireNonNull(sql, "sql");
    }

    public static Query of(String sql) {
        return new Query(sql, false, false);
    }

    public Query withEnumNames() {
        return new Query(sql, true, allowWaiting);
    }

    public Query allowingWaiting() {
        return new Query(sql, enumNames, true);
    }

    /** The answer comes whole or not at all, so another box can always take over. */
    List<Value> ask(Boxes boxes, ObjectMapper mapper) {
        Request request = Request.of("POST", "/v1/query?enum_names=" + enumNames, Json.write(Map.of("sql", sql)));
        Timing usual = boxes.timing();
        Timing timing = new Timing(Math.max(usual.heartbeat(), HEARTBEAT), SILENCE, usual.patience());
        List<JsonNode> lines =
                boxes.persist(failures -> new Exchange(boxes, request, failures, timing).whole(Query::parseWhole));
        JsonNode last = lines.remove(lines.size() - 1);
        if (last.has("waiting_inputs") && !allowWaiting) {
            throw TandemException.unavailable("the answer lacks acknowledged inputs, " + last.get("waiting_inputs")
                    + " in all, that wait at parked processes such as " + last.path("waiting_at").asText()
                    + ". Resume those and ask again, or use allowingWaiting");
        }
        return lines.stream().map(row -> new Value(row, mapper)).toList();
    }

    /** Only the last line ends the answer, since a column may have any name. */
    private static List<JsonNode> parseWhole(byte[] text) throws IOException {
        List<JsonNode> lines = Json.parseLines(text);
        if (lines.isEmpty()) {
            throw new IOException("the answer is empty");
        }
        JsonNode last = lines.get(lines.size() - 1);
        if (!last.has("end") || Json.number(last, "count") != lines.size() - 1) {
            throw new IOException("the answer broke off: " + last.path("error").asText("it has no end"));
        }
        return lines;
    }
}
