package tandem;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import tandem.Answer.Status;

/**
 * Numbers the inputs to one process so that each is applied once and in order.
 *
 * <p>The cluster applies a number once, so sending again is always safe. But an invalid input uses up no number, and a
 * stray copy of it may be valid when it arrives, as after a deploy. Even a proxy can make such a copy. So a blank takes
 * the input's place, and only when that has used up the number is the input reported as refused.
 */
final class Numbered extends Sequence {
    private static final String NUMBER_TAKEN = "another input has one of this client's numbers";
    private static final String FORGOTTEN = "the cluster has forgotten this client's numbers";

    private Producer producer;
    private long numbered;
    /** The highest number that the cluster is known to have used up. */
    private long used;
    /** The highest number that may have reached a box. */
    private long sent;
    /** The highest number of which a copy went unanswered. */
    private long adrift;

    /** What the lines of one answer have shown so far. */
    private static final class Round {
        final List<OpenInput> stillOpen = new ArrayList<>();
        /** Why this producer's numbers are of no more use, or null. */
        String deadEnd;
        long sentBefore;
        boolean isBehindReuse;
        boolean hasProgress;
    }

    Numbered(String process, Producer producer) {
        super(process);
        this.producer = producer;
    }

    Producer producer() {
        return producer;
    }

    @Override
    void add(OpenInput input) {
        shutOutStrays();
        number(input);
    }

    /** A stray copy of an input that was given up must not follow a later input. */
    void shutOutStrays() {
        while (numbered < sent) {
            number(OpenInput.blank());
        }
    }

    @Override
    boolean settle(List<Answer> answers) {
        Answer first = answers.get(0);
        Round round = new Round();
        round.sentBefore = sent;
        Iterator<OpenInput> inFlight = queue.iterator();
        answers.forEach(answer -> sent = Math.max(sent, inFlight.next().seq));
        if (first.status() == Status.EXPIRED) {
            renew(first);
            return false;
        }
        // Behind another line, a gap would mean only that this one overtook it.
        round.deadEnd = first.status() == Status.GAP ? FORGOTTEN : null;
        for (Answer answer : answers) {
            settle(queue.remove(), answer, round);
        }
        putBack(round.stillOpen);
        if (round.isBehindReuse) {
            queue.removeIf(input -> input.type == null && input.seq <= used);
        }
        if (round.deadEnd != null) {
            giveUpThrough(Math.max(adrift, used), round.deadEnd);
            use(new Producer(Clock.wallSeconds()));
        }
        return round.hasProgress || round.deadEnd != null;
    }

    @Override
    void giveUp(TandemException error) {
        giveUpThrough(sent, error.getMessage());
        queue.forEach(input -> input.fail(error));
        queue.clear();
        numbered = used;
    }

    private void number(OpenInput input) {
        input.seq = ++numbered;
        queue.add(input);
    }

    private void settle(OpenInput input, Answer answer, Round round) {
        Status status = answer.status();
        boolean isNewYetRepeat = answer.isDuplicate() && input.seq > round.sentBefore;
        if (answer.has("compared") && (isNewYetRepeat || answer.next() > sent + 1)) {
            round.deadEnd = NUMBER_TAKEN; // As when this machine was put back to a snapshot.
            input.fail(TandemException.doubt(process, NUMBER_TAKEN));
        } else if (status == Status.APPLIED && input.awaitsReply(answer)) {
            used = Math.max(used, input.seq);
            round.stillOpen.add(input);
        } else if (status == Status.APPLIED) {
            conclude(input, answer);
        } else if (status != Status.REUSED && status != Status.REFUSED || round.isBehindReuse) {
            adrift = answer.isUnanswered() ? Math.max(adrift, input.seq) : adrift;
            round.stillOpen.add(input);
            return;
        } else if (status == Status.REUSED) {
            settleReuse(input, answer, round);
        } else {
            settleRefusal(input, answer, round);
        }
        round.hasProgress = true;
    }

    /** For a line that has used up its number. */
    private void conclude(OpenInput input, Answer answer) {
        used = Math.max(used, input.seq);
        if (input.refusal == null || answer.has("by_handler")) {
            input.conclude(process, answer);
        } else {
            input.fail(answer.has("compared") ? TandemException.doubt(process, OpenInput.OUTCOME_LOST) : input.refusal);
        }
    }

    private void settleReuse(OpenInput input, Answer answer, Round round) {
        round.isBehindReuse = true;
        if (input.refusal == null) {
            round.deadEnd = NUMBER_TAKEN;
            refuseUnlessAdrift(input, TandemException.refused(answer.detail()));
        } else { // A stray copy came before the blank. A repeat of the input gets that copy's answer.
            input.refusal = null;
            used = Math.max(Math.max(used, input.seq), Math.min(answer.next() - 1, sent));
            round.stillOpen.add(input);
        }
    }

    private void settleRefusal(OpenInput input, Answer answer, Round round) {
        if (input.refusal != null) { // Even the blank is refused, as when the name or the token is at fault.
            round.deadEnd = answer.detail();
            refuseUnlessAdrift(input, input.refusal);
        } else if (input.seq <= used) {
            input.fail(TandemException.doubt(process, answer.detail()));
        } else {
            input.refusal = answer.refusal();
            round.stillOpen.add(input);
        }
    }

    /** The first input met an expired producer, so no copy of any will be applied from now on. */
    private void renew(Answer expired) {
        long inDoubt = used;
        if (expired.line().path("forgotten").asBoolean()) {
            long now = Clock.wallSeconds();
            for (OpenInput input : queue) {
                boolean leftLongAgo =
                        input.firstSent != 0 && Math.abs(now - input.firstSent) > Producer.SURELY_REMEMBERED_SECONDS;
                inDoubt = input.seq <= sent && leftLongAgo ? Math.max(inDoubt, input.seq) : inDoubt;
            }
        }
        giveUpThrough(inDoubt, OpenInput.OUTCOME_LOST);
        use(producer.renewed(expired.line().get("now").longValue()));
    }

    private void refuseUnlessAdrift(OpenInput input, TandemException refusal) {
        boolean mayBeApplied = input.seq <= Math.max(adrift, used);
        input.fail(mayBeApplied ? TandemException.doubt(process, refusal.getMessage()) : refusal);
    }

    private void giveUpThrough(long seq, String why) {
        TandemException error = TandemException.doubt(process, why);
        while (!queue.isEmpty() && queue.element().seq <= seq) {
            queue.remove().fail(error);
        }
    }

    private void use(Producer next) {
        producer = next;
        used = 0;
        sent = 0;
        adrift = 0;
        numbered = 0;
        for (OpenInput input : queue) {
            input.seq = ++numbered;
            input.firstSent = 0;
        }
    }
}
