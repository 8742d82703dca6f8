package tandem;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import tandem.TandemException.Kind;

/** One try of one request at the box in use. It fails with a TandemException, and leaves the box if that may help. */
final class Exchange {
    private static final double SLOWEST_UPLOAD = 50_000; // Bytes a second. Giving up would only fill the link again.
    private static final int PIECE_BYTES = 1 << 20;

    /** An answer of the wrong shape, as from something that is no box, fails here like a lost connection. */
    interface Parser<T> {
        T parse(byte[] text) throws IOException;
    }

    private interface Step<T> {
        T take() throws IOException, InterruptedException;
    }

    private final Boxes boxes;
    private final Request request;
    private final Timing timing;
    private final String endpoint;
    private final Pulse pulse;
    private final Arrivals arrivals = new Arrivals();
    private volatile CompletableFuture<?> sending;
    private volatile boolean isAbandoned;
    private volatile boolean isWhole;
    private HttpResponse.ResponseInfo head;
    private byte[] unread = new byte[256];
    private int unreadSize;
    private boolean hasLeft;

    Exchange(Boxes boxes, Request request, int failures, Timing timing) {
        this.boxes = boxes;
        this.request = request;
        this.timing = timing;
        endpoint = boxes.current();
        pulse = new Pulse(boxes, endpoint);
        allowFor(failures);
    }

    /** The waits double with each failure in a row, so that a slow cluster is not taken for a dead one for ever. */
    void allowFor(int failures) {
        int growth = 1 << Math.min(Math.max(failures - 1, 0), 8);
        double silence = Math.max(timing.silence(), Math.min(timing.silence() * growth, Boxes.LONGEST_SILENCE));
        pulse.allow(
                Math.max(timing.heartbeat(), Math.min(timing.heartbeat() * growth, 1)),
                silence + request.body().length / SLOWEST_UPLOAD);
    }

    /** Whether any of the request may have reached the box. */
    boolean hasLeft() {
        return hasLeft;
    }

    Optional<String> header(String name) {
        return head == null ? Optional.empty() : head.headers().firstValue(name);
    }

    <T> T whole(Parser<T> parser) {
        return guarded(() -> {
            start(false);
            return parser.parse(readAll());
        });
    }

    /** Waits for more of a stream. The parser gets what has been completed by so many line ends, perhaps nothing. */
    <T> T more(int lineEnds, Parser<T> parser) {
        return guarded(() -> {
            if (head == null) {
                start(true);
            }
            int searched = unreadSize;
            if (!readPiece()) {
                throw new IOException("the box ended the stream");
            }
            while (unreadSize - searched < PIECE_BYTES && arrivals.hasPiece()) {
                readPiece();
            }
            int end = unreadSize;
            while (end > searched && !endsWithLineEnds(end, lineEnds)) {
                --end;
            }
            return parser.parse(take(end > searched ? end : 0));
        });
    }

    /** Any thread may call it. The box is not blamed. */
    void close() {
        isAbandoned = true;
        hangUp();
    }

    private void hangUp() {
        if (sending != null && !isWhole) {
            sending.cancel(true);
            arrivals.cancel();
        }
    }

    private void start(boolean isStream) throws IOException, InterruptedException {
        var prepared = boxes.prepare(endpoint, request, isStream);
        hasLeft = true;
        sending = boxes.http().sendAsync(prepared, arrivals);
        sending.whenComplete((response, error) -> {
            if (error != null) {
                arrivals.onError(error instanceof CompletionException ? error.getCause() : error);
            }
        });
        if (!(await() instanceof Arrivals.Head first)) {
            throw new IOException("the answer has no head");
        }
        head = first.info();
        if (header(Boxes.HISTORY).isPresent()) {
            boxes.noteHistory(header(Boxes.HISTORY).get());
        }
        int status = head.statusCode();
        if (status >= 300) {
            if (!header("Content-Type").orElse("").startsWith("application/problem+json")) {
                throw TandemException.ofStranger(status);
            }
            throw TandemException.ofBox(status, Json.text(Json.parse(readAll()), "detail"));
        }
    }

    private byte[] readAll() throws IOException, InterruptedException {
        while (!isWhole) {
            readPiece();
        }
        return take(unreadSize);
    }

    /** False at the answer's end. */
    private boolean readPiece() throws IOException, InterruptedException {
        if (!(await() instanceof Arrivals.Piece piece)) {
            isWhole = true;
            return false;
        }
        for (ByteBuffer buffer : piece.buffers()) {
            int size = buffer.remaining();
            if (unreadSize + size > unread.length) {
                unread = Arrays.copyOf(unread, Math.max(2 * unread.length, unreadSize + size));
            }
            buffer.get(unread, unreadSize, size);
            unreadSize += size;
        }
        return true;
    }

    private boolean endsWithLineEnds(int end, int count) {
        int found = 0;
        while (found < count && found < end && unread[end - 1 - found] == '\n') {
            ++found;
        }
        return found == count;
    }

    private byte[] take(int size) {
        byte[] taken = Arrays.copyOf(unread, size);
        if (size > 0) {
            unreadSize -= size;
            System.arraycopy(unread, size, unread, 0, unreadSize);
        }
        return taken;
    }

    // Only the waits that were asked for count, so that a program that was itself held up does not blame the box.
    private Arrivals.Arrival await() throws IOException, InterruptedException {
        for (double quiet = 0; ; ) {
            boxes.checkOpen();
            double seconds = pulse.watch(quiet);
            Arrivals.Arrival arrival = arrivals.poll(seconds);
            if (arrival instanceof Arrivals.Failure failure) {
                hasLeft &= !neverConnected(failure.cause());
                throw new IOException(failure.cause().toString(), failure.cause());
            }
            if (arrival != null) {
                return arrival;
            }
            quiet += seconds;
        }
    }

    private static boolean neverConnected(Throwable error) {
        boolean isDistrusted = false;
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            isDistrusted |= cause instanceof CertificateException;
        }
        return isDistrusted || error instanceof ConnectException || error instanceof HttpConnectTimeoutException;
    }

    private <T> T guarded(Step<T> step) {
        try {
            boxes.checkOpen();
            return step.take();
        } catch (InterruptedException error) {
            hangUp();
            throw TandemException.interrupted(Kind.UNAVAILABLE);
        } catch (StreamConstraintsException error) { // Every box would give the same answer.
            hangUp();
            throw new TandemException(Kind.UNKNOWN, "the answer cannot be read: " + error.getOriginalMessage());
        } catch (IOException error) {
            throw leaveBox(new TandemException(Kind.UNAVAILABLE, error.getMessage()));
        } catch (TandemException error) {
            if (error.kind() == Kind.UNAVAILABLE) {
                throw leaveBox(error);
            }
            hangUp();
            throw error;
        }
    }

    private TandemException leaveBox(TandemException error) {
        hangUp();
        if (!isAbandoned) {
            boxes.leave(endpoint, pulse.witness());
        }
        return new TandemException(endpoint + ": " + error.getMessage(), error);
    }
}
