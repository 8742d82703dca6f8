package tandem;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Of the first {@link #taken} inputs of a {@code sendMany}, all were saved but those in {@link #failures}. */
public final class SendManyException extends TandemException {
    private static final long serialVersionUID = 1;

    private final long taken;
    private final TreeMap<Long, TandemException> failures;

    SendManyException(long taken, SortedMap<Long, TandemException> failures) {
        this(taken, failures, worstOf(failures));
    }

    private SendManyException(
            long taken, SortedMap<Long, TandemException> failures, Map.Entry<Long, TandemException> worst) {
        super(failures.size() + " of " + taken + " inputs failed, such as input " + worst.getKey() + ": "
                + worst.getValue().getMessage(), worst.getValue());
        this.taken = taken;
        this.failures = new TreeMap<>(failures);
    }

    public long taken() {
        return taken;
    }

    /** By the inputs' places, from 0. */
    public SortedMap<Long, TandemException> failures() {
        return Collections.unmodifiableSortedMap(failures);
    }

    private static Map.Entry<Long, TandemException> worstOf(SortedMap<Long, TandemException> failures) {
        return failures.entrySet().stream()
                .filter(failure -> failure.getValue().kind() == Kind.UNKNOWN)
                .findFirst()
                .orElseGet(() -> failures.entrySet().iterator().next());
    }
}
