package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tandem.TandemException.Kind;

/** One request with the inputs of many processes, and what came of it. */
final class Batch {
    private static final double LONGEST_REPLY = 25; // A box waits 20 s for a reply that the handler has deferred.
    private static final String ANSWERS = "application/x-ndjson;outcomes=final";
    private static final String NO_WAITING = ANSWERS + ";replies=immediate";
    private static final TandemException STALLED =
            TandemException.unavailable("the process is overloaded, or its shard is stopped");

    record Part(Destination to, int lines) {}

    final List<Part> parts = new ArrayList<>();
    final Lines lines;
    /** One for each line, or null if no box took the batch. */
    List<Answer> answers;
    /** Why the inputs that are still open have no outcome. */
    TandemException trouble = STALLED;
    boolean isAnswered;
    /** The lines that a box which is short of time wants in the next batch, or null. */
    Integer credit;

    private int failures;

    /** Takes the first destinations out of the queue, at least one. */
    Batch(ArrayDeque<Destination> waiting, Lines lines) {
        this.lines = lines;
        while (!waiting.isEmpty()) {
            int added = waiting.element().addTo(lines);
            if (added == 0) {
                break;
            }
            failures = Math.max(failures, waiting.element().failures);
            parts.add(new Part(waiting.remove(), added));
        }
    }

    void post(Boxes boxes, boolean evenIfHeld) {
        Timing timing = boxes.timing();
        if (lines.waitsForReply() && failures > 0) {
            double silence = Math.max(timing.silence(), Math.min(LONGEST_REPLY, timing.patience()));
            timing = new Timing(timing.heartbeat(), silence, timing.patience());
        }
        Request request = Request.of("POST", "/v1/inputs", lines.bytes());
        String accept = (lines.waitsForReply() ? ANSWERS : NO_WAITING) + (evenIfHeld ? ";held=saved" : "");
        Exchange exchange = new Exchange(boxes, request.accepting(accept), failures, timing);
        try {
            answers = exchange.whole(this::parse);
            isAnswered = true;
            credit = exchange.header("Tandem-Credit")
                    .filter(text -> text.matches("\\d{1,9}"))
                    .map(Integer::valueOf)
                    .orElse(null);
        } catch (TandemException error) {
            trouble = error;
            if (answers == null && error.kind() != Kind.DENIED && exchange.hasLeft()) {
                answers = Collections.nCopies(lines.count(), Answer.ofFailedRequest(error));
            }
        }
    }

    private List<Answer> parse(byte[] text) throws IOException {
        List<Answer> parsed = new ArrayList<>(lines.count());
        for (JsonNode line : Json.parseLines(text)) {
            parsed.add(Answer.of(line));
        }
        if (parsed.size() != lines.count()) {
            throw new IOException("the answer does not have a line for each input");
        }
        if (parsed.stream().allMatch(answer -> answer.status() == Answer.Status.UNKNOWN && !answer.has("over_rate"))) {
            answers = parsed; // They count, though this box is left.
            throw STALLED;
        }
        return parsed;
    }
}
