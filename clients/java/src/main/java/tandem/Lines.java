package tandem;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The body of one batch, as it is gathered. */
final class Lines {
    private static final byte[] TO = ascii("{\"to\":");
    private static final byte[] KEY = ascii(",\"key\":");
    private static final byte[] TYPE = ascii(",\"type\":");
    private static final byte[] BODY = ascii(",\"body\":");
    private static final byte[] BLANK = ascii(",\"blank\":true");
    private static final byte[] END = ascii("}\n");

    private final int mostLines;
    private final int mostBytes;
    private final boolean mayWait;
    private byte[] bytes = new byte[512];
    private int size;
    private int count;
    private boolean waitsForReply;

    /** Unless it may wait for a deferred reply, the asks of many processes share it. */
    Lines(int mostLines, int mostBytes, boolean mayWait) {
        this.mayWait = mayWait;
        this.mostLines = mostLines;
        this.mostBytes = mostBytes;
    }

    /** Adds as many of one process's first inputs as fit, and returns how many. An empty batch takes at least one. */
    int add(String process, Producer producer, Iterable<OpenInput> inputs) {
        int before = count;
        byte[] to = Json.quote(process);
        byte[] numbered = ascii(",\"producer\":\"" + producer.name() + "\",\"seq\":");
        long now = Clock.wallSeconds();
        for (OpenInput input : inputs) {
            // An ask that waits travels with no other process's lines, since its reply may be slow.
            if (waitsForReply || count == mostLines || mayWait && input.caller.wantsReply() && before > 0) {
                break;
            }
            int start = size;
            put(TO, to);
            if (input.key == null) {
                put(numbered, ascii(Long.toString(input.seq)));
            } else {
                put(KEY, input.key);
            }
            if (input.refusal == null) {
                put(TYPE, input.type, BODY, input.body, END);
            } else {
                put(BLANK, END);
            }
            // A huge input goes alone, so that no other is refused with it.
            if (size > mostBytes && count > 0) {
                size = start;
                break;
            }
            ++count;
            input.firstSent = input.firstSent == 0 ? now : input.firstSent;
            if (input.caller.wantsReply()) {
                waitsForReply = mayWait;
                input.willAskAgain = !mayWait;
                break;
            }
        }
        return count - before;
    }

    int count() {
        return count;
    }

    int size() {
        return size;
    }

    boolean waitsForReply() {
        return waitsForReply;
    }

    byte[] bytes() {
        return Arrays.copyOf(bytes, size);
    }

    private void put(byte[]... parts) {
        for (byte[] part : parts) {
            if (size + part.length > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + part.length));
            }
            System.arraycopy(part, 0, bytes, size, part.length);
            size += part.length;
        }
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }
}
