package tandem;

import java.util.ArrayDeque;
import java.util.List;

/** Inputs of one kind that are under way to one process, oldest first. Does no I/O. */
abstract class Sequence {
    final String process;
    final ArrayDeque<OpenInput> queue = new ArrayDeque<>(1);

    Sequence(String process) {
        this.process = process;
    }

    abstract void add(OpenInput input);

    /** Takes an answer for each of the first inputs. Returns whether there was progress. */
    abstract boolean settle(List<Answer> answers);

    /** Fails every input. */
    abstract void giveUp(TandemException error);

    final void putBack(List<OpenInput> inputs) {
        for (int place = inputs.size() - 1; place >= 0; --place) {
            queue.addFirst(inputs.get(place));
        }
    }
}
