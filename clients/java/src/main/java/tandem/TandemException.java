package tandem;

import java.util.OptionalInt;

/** Every failure of a call. Its kind says whether an input may have been applied. */
public class TandemException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int NO_STATUS = 0;

    /** What went wrong. */
    public enum Kind {
        /** The request is invalid, or the handler turned the input down. */
        REFUSED,
        /** The token is unknown or does not allow this, or the cluster has gone back since this client saw it. */
        DENIED,
        /** No box served the call in time, the client is closed, or the thread was interrupted. */
        UNAVAILABLE,
        /** An input was given up on after it had left, so it may have been applied. */
        UNKNOWN,
        /** A value does not fit the Java type that was asked for. If it is a reply, its input was applied. */
        MISMATCH,
    }

    private final Kind kind;
    private final int status;

    TandemException(Kind kind, String message) {
        this(kind, message, NO_STATUS);
    }

    TandemException(Kind kind, String message, int status) {
        super(message);
        this.kind = kind;
        this.status = status;
    }

    /** The same failure in other words, and with the stack of the thread that calls this. */
    TandemException(String message, TandemException like) {
        this(like.kind, message, like.status);
    }

    public Kind kind() {
        return kind;
    }

    /** The HTTP status, if the failure came with one. */
    public OptionalInt status() {
        return status == NO_STATUS ? OptionalInt.empty() : OptionalInt.of(status);
    }

    boolean hasStatus(int wanted) {
        return status == wanted;
    }

    static TandemException refused(String message) {
        return new TandemException(Kind.REFUSED, message);
    }

    static TandemException unavailable(String message) {
        return new TandemException(Kind.UNAVAILABLE, message);
    }

    static TandemException doubt(String process, String why) {
        return new TandemException(Kind.UNKNOWN, "an input to " + process + " may or may not be applied: " + why);
    }

    /** Sets the thread's interrupt status again, since the exception that cleared it is not passed on. */
    static TandemException interrupted(Kind kind) {
        Thread.currentThread().interrupt();
        return new TandemException(kind, "the thread was interrupted");
    }

    static TandemException ofBox(int status, String detail) {
        // 410 says that the cluster has lost what this client saw.
        if (status == 401 || status == 403 || status == 410) {
            return new TandemException(Kind.DENIED, detail, status);
        }
        boolean mayPass = status == 408 || status == 429 || status >= 500;
        return new TandemException(mayPass ? Kind.UNAVAILABLE : Kind.REFUSED, detail, status);
    }

    /** An answer that is no box's, as a proxy's, counts as a lost connection unless it is about the size. */
    static TandemException ofStranger(int status) {
        boolean isTooLarge = status == 413 || status == 414 || status == 431;
        return new TandemException(isTooLarge ? Kind.REFUSED : Kind.UNAVAILABLE, "HTTP status " + status, status);
    }
}
