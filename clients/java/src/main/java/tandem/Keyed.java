package tandem;

import java.util.ArrayList;
import java.util.List;

/**
 * Inputs with keys. The cluster applies a key once, and takes the lines of a batch to one process in order. So each
 * input is simply sent until it has an outcome.
 *
 * <p>A copy of an input that was given up may still be on its way, and no blank can take a key's place. So that input
 * is sent again, for nobody, before any later one leaves.
 */
final class Keyed extends Sequence {
    private final List<OpenInput> strays = new ArrayList<>();

    Keyed(String process) {
        super(process);
    }

    @Override
    void add(OpenInput input) {
        queue.add(input);
    }

    /** Returns whether later inputs must wait for that. */
    boolean shutOutStrays() {
        for (OpenInput stray : strays) {
            // If the cluster had forgotten the key, it would apply the input a second time.
            if (Math.abs(Clock.wallSeconds() - stray.firstSent) < Producer.SURELY_REMEMBERED_SECONDS) {
                queue.add(stray);
            }
        }
        strays.clear();
        return !queue.isEmpty() && queue.element().isForNobody();
    }

    @Override
    boolean settle(List<Answer> answers) {
        List<OpenInput> stillOpen = new ArrayList<>();
        boolean hasProgress = false;
        for (Answer answer : answers) {
            OpenInput input = queue.remove();
            hasProgress |= answer.status() == Answer.Status.APPLIED;
            switch (answer.status()) {
                case APPLIED -> {
                    if (input.awaitsReply(answer)) {
                        input.wasSent = true;
                        input.isAdrift = true;
                        stillOpen.add(input);
                    } else {
                        input.conclude(process, answer);
                    }
                }
                case REUSED -> input.fail(TandemException.refused(answer.detail()));
                case REFUSED -> refuse(input, answer);
                default -> {
                    input.wasSent = true;
                    input.isAdrift |= answer.isUnanswered();
                    stillOpen.add(input);
                }
            }
        }
        putBack(stillOpen);
        return hasProgress || stillOpen.size() < answers.size();
    }

    @Override
    void giveUp(TandemException error) {
        for (OpenInput input : queue) {
            input.fail(input.wasSent ? TandemException.doubt(process, error.getMessage()) : error);
            if (input.wasSent) {
                strays.add(input.forNobody());
            }
        }
        queue.clear();
    }

    /** A refusal that the cluster has not kept speaks only for this copy. */
    private void refuse(OpenInput input, Answer answer) {
        TandemException error = answer.refusal();
        input.fail(input.isAdrift && !answer.has("kept") ? TandemException.doubt(process, error.getMessage()) : error);
    }
}
