package tandem;

/** Bounds the inputs that await their outcome. The sender's lock guards it. */
final class Window {
    private static final long MOST_BYTES = 64L << 20;

    private final int mostInputs;
    private int inputs;
    private long bytes;

    Window(int mostInputs) {
        this.mostInputs = mostInputs;
    }

    boolean hasRoom() {
        return inputs < mostInputs && bytes < MOST_BYTES;
    }

    boolean isEmpty() {
        return inputs == 0;
    }

    void enter(OpenInput input) {
        ++inputs;
        bytes += input.body.length;
    }

    void leave(OpenInput input) {
        --inputs;
        bytes -= input.body.length;
    }
}
