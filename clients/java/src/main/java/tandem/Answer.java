package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import tandem.TandemException.Kind;

/** A line of a batch's answer. */
record Answer(Status status, JsonNode line) {
    enum Status {
        /** Its number or key is used up: it is saved, a duplicate, or refused by the handler. */
        APPLIED,
        /** A different input has its number or key. */
        REUSED,
        REFUSED,
        GAP,
        EXPIRED,
        UNKNOWN,
    }

    static Answer of(JsonNode line) throws IOException {
        if (line.has("compared")) {
            Json.number(line, "next");
        }
        return new Answer(statusOf(line), line);
    }

    /** Stands for each line of a request that has failed as a whole. */
    static Answer ofFailedRequest(TandemException error) {
        return new Answer(
                error.kind() == Kind.REFUSED ? Status.REFUSED : Status.UNKNOWN,
                JsonNodeFactory.instance.objectNode().put("detail", error.getMessage()));
    }

    boolean has(String member) {
        return line.has(member);
    }

    /** Whether the line may have had an effect that this answer does not tell. */
    boolean isUnanswered() {
        return status == Status.UNKNOWN && !has("taken");
    }

    boolean isDuplicate() {
        return line.path("status").asText().equals("duplicate");
    }

    String detail() {
        return line.path("detail").asText();
    }

    /** The producer's next number, or 0 if the line does not tell. */
    long next() {
        return line.path("next").asLong();
    }

    TandemException refusal() {
        return has("denied")
                ? new TandemException(Kind.DENIED, detail(), 403)
                : TandemException.refused(Json.explainRefusal(detail()));
    }

    private static Status statusOf(JsonNode line) throws IOException {
        switch (Json.text(line, "status")) {
            case "saved", "duplicate":
                return Status.APPLIED;
            case "refused":
                Json.text(line, "detail");
                return line.has("by_handler") ? Status.APPLIED : line.has("reused") ? Status.REUSED : Status.REFUSED;
            case "gap":
                Json.number(line, "expected");
                return Status.GAP;
            case "expired":
                Json.number(line, "now");
                return Status.EXPIRED;
            case "unknown":
                return Status.UNKNOWN;
            default:
                throw new IOException("the answer has an unknown status");
        }
    }
}
