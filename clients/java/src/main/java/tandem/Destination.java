package tandem;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Keeps the inputs to one process in order, whether they have keys or get numbers. Neither kind says anything to the
 * cluster about the other, so a run of one kind leaves only when the run before it has its outcomes. Does no I/O.
 */
final class Destination {
    /** Batches in a row that made no progress for it. */
    int failures;
    double progressAt;

    private final Numbered numbered;
    private final Keyed keyed;
    /** From the first input that is of another kind than those under way. */
    private final ArrayDeque<OpenInput> waiting = new ArrayDeque<>(0);

    Destination(String process, Producer producer) {
        numbered = new Numbered(process, producer);
        keyed = new Keyed(process);
    }

    /** If no inputs are under way, none are waiting either. */
    boolean isIdle() {
        return underWay().queue.isEmpty();
    }

    /** When the first input was found to have a deferred reply, or NaN. It must not be idle. */
    double deferredAt() {
        return underWay().queue.element().deferredAt;
    }

    void add(OpenInput input) {
        if (!waiting.isEmpty() || !admit(input)) {
            waiting.add(input);
        }
    }

    /** Returns how many lines it has added. Until they are settled, it would add the same again. */
    int addTo(Lines lines) {
        return lines.add(numbered.process, numbered.producer(), underWay().queue);
    }

    /** Takes an answer for each line in flight. Returns whether there was progress. */
    boolean settle(List<Answer> answers) {
        boolean hasProgress = underWay().settle(answers);
        while (!waiting.isEmpty() && admit(waiting.element())) {
            waiting.remove();
        }
        return hasProgress;
    }

    /** Fails every input. */
    void giveUp(TandemException error) {
        underWay().giveUp(error);
        waiting.forEach(input -> input.fail(error));
        waiting.clear();
    }

    private Sequence underWay() {
        return keyed.queue.isEmpty() ? numbered : keyed;
    }

    private boolean admit(OpenInput input) {
        if (keyed.shutOutStrays()) {
            return false;
        }
        boolean hasKey = input.key != null;
        if (hasKey) {
            numbered.shutOutStrays();
        }
        if (!(hasKey ? numbered : keyed).queue.isEmpty()) {
            return false;
        }
        (hasKey ? keyed : numbered).add(input);
        return true;
    }
}
