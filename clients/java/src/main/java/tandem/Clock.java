package tandem;

import java.time.Duration;

/** Times and waits are seconds in a double, which no patience can overflow. */
final class Clock {
    private static final double NANOS_PER_SECOND = 1e9;

    private Clock() {}

    static double now() {
        return System.nanoTime() / NANOS_PER_SECOND;
    }

    /** Unix time, which goes on while the machine sleeps. */
    static long wallSeconds() {
        return System.currentTimeMillis() / 1000;
    }

    static double seconds(Duration duration) {
        return duration.getSeconds() + duration.getNano() / NANOS_PER_SECOND;
    }

    static long nanos(double seconds) {
        return (long) (seconds * NANOS_PER_SECOND);
    }
}
