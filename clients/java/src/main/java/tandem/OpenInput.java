package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import tandem.TandemException.Kind;

/** An input that has no outcome yet. The sender's lock guards it. */
final class OpenInput {
    static final String OUTCOME_LOST = "the cluster no longer knows what became of it";
    private static final double LONGEST_REPLY_SECONDS = 20;

    /** Hears each input's outcome once, under the sender's lock. */
    interface Caller {
        /** Only the latest input's reply is sure to be kept for a retry, so none is sent past one that wants it. */
        boolean wantsReply();

        /** The reply is null if there is none, and the error is null if the input is saved. */
        void settled(OpenInput input, JsonNode reply, TandemException error);
    }

    /** Hears of what is sent to shut out the stray copies of inputs that were given up. */
    private static final Caller NOBODY = new Caller() {
        @Override
        public boolean wantsReply() {
            return false;
        }

        @Override
        public void settled(OpenInput input, JsonNode reply, TandemException error) {}
    };

    // These three are JSON. Only an input with no key takes a number, and only a mere blank has no type.
    final byte[] type;
    final byte[] body;
    final byte[] key;
    final Caller caller;
    final long place;
    long seq;
    /** In Unix seconds, or 0 before it has left. */
    long firstSent;
    /** While this is set, a blank is sent in the input's place. */
    TandemException refusal;
    /** It wants a reply, but its latest copy went in a batch that waits for none that is deferred. */
    boolean willAskAgain;
    /** When its reply was first found to be deferred, or NaN. */
    double deferredAt = Double.NaN;
    /** It has a key, and a copy of it may have reached a box. */
    boolean wasSent;
    /** It has a key, and a copy of it went unanswered. */
    boolean isAdrift;

    OpenInput(byte[] type, byte[] body, byte[] key, Caller caller, long place) {
        this.type = type;
        this.body = body;
        this.key = key;
        this.caller = caller;
        this.place = place;
    }

    static OpenInput of(Input input, ObjectMapper mapper, Caller caller, long place) {
        Names.checkProcess(input.process());
        byte[] key = input.key() == null ? null : Json.quote(Names.checkKey(input.key()));
        return new OpenInput(Json.quote(input.message()), Json.write(input.body(), mapper), key, caller, place);
    }

    static OpenInput blank() {
        OpenInput blank = new OpenInput(null, new byte[0], null, NOBODY, 0);
        blank.refusal = TandemException.refused("");
        return blank;
    }

    /** What is sent in place of an input with a key that was given up. */
    OpenInput forNobody() {
        OpenInput stray = new OpenInput(type, body, key, NOBODY, 0);
        stray.firstSent = firstSent;
        stray.wasSent = true;
        return stray;
    }

    boolean isForNobody() {
        return caller == NOBODY;
    }

    void fail(TandemException error) {
        caller.settled(this, null, error);
    }

    /** Whether to repeat an input that has been applied, in order to ask for its deferred reply. */
    boolean awaitsReply(Answer answer) {
        if (!willAskAgain || !answer.has("deferred")) {
            return false;
        }
        deferredAt = Double.isNaN(deferredAt) ? Clock.now() : deferredAt;
        return Clock.now() - deferredAt < LONGEST_REPLY_SECONDS;
    }

    /** Gives an input that has reached its process its outcome. */
    void conclude(String process, Answer answer) {
        String whyNoReply = caller.wantsReply() ? whyNoReply(answer) : null;
        if (answer.has("by_handler")) {
            fail(TandemException.refused(answer.detail()));
        } else if (answer.has("perhaps_refused")) {
            fail(TandemException.doubt(process, OUTCOME_LOST));
        } else if (whyNoReply != null) {
            fail(new TandemException(Kind.UNKNOWN, "the input is saved, but " + process + " " + whyNoReply));
        } else {
            caller.settled(this, answer.line().get("reply"), null);
        }
    }

    private static String whyNoReply(Answer answer) {
        if (answer.has("parked")) {
            return "is parked: " + answer.line().get("parked").asText();
        }
        if (answer.has("deferred")) {
            return "has not yet replied";
        }
        return answer.has("forgotten") ? "no longer has its reply" : null;
    }
}
