package tandem;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * A stream of records that outlasts any outage: it is opened again, at any box, from the position that it has reached.
 * Iterate over it, or call {@link #read}, in one thread at a time. Any thread may close it. While nobody reads it, the
 * records wait in the cluster.
 *
 * @param <R> its kind of record
 */
public abstract class RecordStream<R> implements Iterable<R>, AutoCloseable {
    final Boxes boxes;
    final ArrayDeque<R> arrived = new ArrayDeque<>();

    private volatile Exchange exchange;
    private volatile boolean isClosed;
    private int failures;
    private double retryAt = Double.NEGATIVE_INFINITY;
    /** It ends the stream, once the records that came before it have been handed out. */
    private TandemException error;

    RecordStream(Boxes boxes) {
        this.boxes = boxes;
    }

    /** All the records that have arrived. There are none only if the timeout has passed or the stream is closed. */
    public final List<R> read(Duration timeout) {
        if (!awaitRecords(Clock.now() + Clock.seconds(timeout))) {
            return List.of();
        }
        List<R> records = List.copyOf(arrived);
        arrived.clear();
        return records;
    }

    /** Waits for each record, and ends when the stream or its client is closed. */
    @Override
    public final Iterator<R> iterator() {
        return new Iterator<>() {
            private boolean isPromised;

            @Override
            public boolean hasNext() {
                isPromised = isPromised && !arrived.isEmpty() || awaitRecords(Double.POSITIVE_INFINITY);
                return isPromised;
            }

            @Override
            public R next() {
                if (!hasNext()) {
                    throw new NoSuchElementException("the stream is closed");
                }
                isPromised = false;
                return arrived.remove();
            }
        };
    }

    public final boolean isClosed() {
        return isClosed || boxes.isClosed();
    }

    @Override
    public final void close() {
        isClosed = true;
        hangUp();
    }

    /** For the records after those that have arrived. */
    abstract Request request();

    /** Moves the position, and adds any record to those that have arrived. */
    abstract void hear(Event event) throws IOException;

    final boolean awaitRecords(double deadline) {
        while (arrived.isEmpty() && !isClosed()) {
            if (error != null) {
                throw new TandemException(error.getMessage(), error);
            }
            boxes.rest(Math.min(retryAt, deadline) - Clock.now());
            if (Clock.now() >= retryAt) {
                tryToAdvance();
            }
            if (Clock.now() >= deadline) {
                break;
            }
        }
        if (isClosed()) {
            hangUp();
        }
        return !arrived.isEmpty() && !isClosed();
    }

    /** Takes in what comes next, which need not be a record. */
    final void advance(int failuresBefore) {
        Exchange open = exchange;
        if (open == null) {
            open = new Exchange(boxes, request(), failuresBefore, boxes.timing());
            exchange = open;
        }
        try {
            if (open.more(2, this::hearAll) && failures > 0) {
                failures = 0;
                open.allowFor(0);
            }
        } catch (TandemException failure) {
            hangUp();
            throw failure;
        }
    }

    final void hangUp() {
        Exchange open = exchange;
        exchange = null;
        if (open != null) {
            open.close();
        }
    }

    private void tryToAdvance() {
        try {
            advance(failures);
        } catch (TandemException failure) {
            if (Thread.currentThread().isInterrupted()) {
                throw failure;
            }
            retryAt = Clock.now() + Boxes.pauseAfter(++failures);
            error = failure.kind() == TandemException.Kind.UNAVAILABLE ? null : failure;
        }
    }

    /** Returns whether the stream flows. */
    private boolean hearAll(byte[] text) throws IOException {
        boolean flows = false;
        for (Event event : Event.parseAll(text)) {
            if (event.history() != null) {
                boxes.noteHistory(event.history());
            }
            hear(event);
            flows |= !event.name().equals(Event.OPEN);
        }
        return flows;
    }
}
