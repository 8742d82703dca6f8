package tandem;

import java.util.ArrayList;
import java.util.List;

/**
 * Inputs with keys. The cluster applies a key once, and takes the lines of a batch to one process in order. So each
 * input is simply sent until it has an outcome.
 */
final class Keyed extends Sequence {
    Keyed(String process) {
        super(process);
    }

    @Override
    void add(OpenInput input) {
        queue.add(input);
    }

    @Override
    boolean settle(List<Answer> answers) {
        List<OpenInput> stillOpen = new ArrayList<>();
        for (Answer answer : answers) {
            OpenInput input = queue.remove();
            switch (answer.status()) {
                case APPLIED -> input.conclude(process, answer);
                case REUSED -> input.fail(TandemException.refused(answer.detail()));
                case REFUSED -> fail(input, answer.refusal());
                default -> {
                    input.isAdrift = true;
                    stillOpen.add(input);
                }
            }
        }
        putBack(stillOpen);
        return stillOpen.size() < answers.size();
    }

    @Override
    void giveUp(TandemException error) {
        queue.forEach(input -> fail(input, error));
        queue.clear();
    }

    /** No blank can take a key's place, so a copy that went unanswered may be applied whatever befalls this one. */
    private void fail(OpenInput input, TandemException error) {
        input.fail(input.isAdrift ? TandemException.doubt(process, error.getMessage()) : error);
    }
}
