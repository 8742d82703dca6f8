package tandem;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import tandem.TandemException.Kind;

/**
 * Gathers the inputs of every thread into batches, and sends each until it has an outcome.
 *
 * <p>A process is in one batch at a time, which keeps its inputs in order. One that makes no progress rests, so that it
 * does not hold up the others. Threads of the sender's own do this, so an interrupt in a caller upsets no numbers.
 */
final class Sender {
    private static final int MOST_WORKERS = 3; // And one for each ask.
    // Each has a thread and a connection while its reply is deferred. Further ones ask again and again instead.
    private static final int MOST_ASKS = 256;
    private static final double LEAST_REPLY_PAUSE = 0.01;
    private static final double MOST_REPLY_PAUSE = 0.5;
    private static final double WORKER_IDLE_SECONDS = 1;
    private static final int BATCH_LINES = 2000;
    private static final int FEWEST_LINES = 32;
    private static final int BATCH_BYTES = 500_000;
    private static final int TOO_LARGE = 413;

    private record Resting(double due, Destination to) {}

    private final Boxes boxes;
    private final boolean evenIfHeld;
    private final Producer producer = new Producer(Clock.wallSeconds());
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition hasWork = lock.newCondition();
    private final Condition hasSettled = lock.newCondition();
    private final Map<String, Destination> destinations = new HashMap<>();
    // A destination with inputs is in one of these three, or in a batch.
    private final ArrayDeque<Destination> ready = new ArrayDeque<>();
    private final ArrayDeque<Destination> retrying = new ArrayDeque<>();
    private final PriorityQueue<Resting> resting = new PriorityQueue<>(Comparator.comparingDouble(Resting::due));
    private boolean isRetrysTurn;
    private int workers;
    private int busyWorkers;
    private int asks;
    /** The latest of any destination. */
    private double progressAt = Double.NEGATIVE_INFINITY;
    /** Lowered when something on the way, such as a proxy, finds a batch too large. */
    private int mostBytes = BATCH_BYTES;
    private int mostLines = BATCH_LINES;

    Sender(Boxes boxes, boolean evenIfHeld) {
        this.boxes = boxes;
        this.evenIfHeld = evenIfHeld;
    }

    Producer producer() {
        return producer.latest();
    }

    /** Waits until the window has room, and counts the input in it. If that is interrupted, nothing is sent. */
    void add(String process, OpenInput input, Window window) throws InterruptedException {
        lock.lock();
        try {
            while (!window.hasRoom()) {
                hasSettled.await();
            }
            window.enter(input);
            Destination to = destinations.computeIfAbsent(process, name -> new Destination(name, producer.latest()));
            if (to.isIdle()) {
                if (ready.isEmpty()) {
                    summonWorker();
                }
                to.failures = 0;
                to.progressAt = Clock.now();
                ready.add(to);
            }
            to.add(input);
        } finally {
            lock.unlock();
        }
    }

    /** The condition is judged under the lock, whenever a batch has been settled. */
    void await(BooleanSupplier condition) throws InterruptedException {
        lock.lock();
        try {
            while (!condition.getAsBoolean()) {
                hasSettled.await();
            }
        } finally {
            lock.unlock();
        }
    }

    private void summonWorker() {
        if (busyWorkers < workers) {
            hasWork.signal();
        } else if (workers < MOST_WORKERS + asks) {
            Thread thread = new Thread(this::work, "tandem-sender");
            thread.setDaemon(true);
            thread.start();
            ++workers;
        }
    }

    private void work() {
        for (Batch batch = nextBatch(); batch != null; batch = nextBatch()) {
            batch.post(boxes, evenIfHeld);
            lock.lock();
            try {
                --busyWorkers;
                asks -= batch.lines.waitsForReply() ? 1 : 0;
                settle(batch);
                hasSettled.signalAll();
            } finally {
                lock.unlock();
            }
        }
    }

    /** Null once this worker has been idle for long enough to end. */
    private Batch nextBatch() {
        lock.lock();
        try {
            if (!awaitWork()) {
                --workers;
                return null;
            }
            // A batch is answered with its slowest line, so those that have stalled travel apart, and in turn.
            isRetrysTurn = !retrying.isEmpty() && (ready.isEmpty() || !isRetrysTurn);
            Batch batch = new Batch(isRetrysTurn ? retrying : ready, new Lines(mostLines, mostBytes, asks < MOST_ASKS));
            if (!isRetrysTurn) { // These have only been waiting behind others, which is no stall while they get on.
                batch.parts.forEach(part -> part.to().progressAt = Math.max(part.to().progressAt, progressAt));
            }
            ++busyWorkers;
            asks += batch.lines.waitsForReply() ? 1 : 0;
            if (!ready.isEmpty() || !retrying.isEmpty() || !resting.isEmpty()) {
                summonWorker();
            }
            return batch;
        } finally {
            lock.unlock();
        }
    }

    private boolean awaitWork() {
        double idleUntil = Clock.now() + WORKER_IDLE_SECONDS;
        while (true) {
            double now = Clock.now();
            while (!resting.isEmpty() && resting.element().due() <= now) {
                retrying.add(resting.remove().to());
            }
            if (!ready.isEmpty() || !retrying.isEmpty()) {
                return true;
            }
            if (resting.isEmpty() && now >= idleUntil) {
                return false;
            }
            try {
                hasWork.awaitNanos(Clock.nanos((resting.isEmpty() ? idleUntil : resting.element().due()) - now));
            } catch (InterruptedException ignored) {
                continue; // Callers are waiting for these inputs' outcomes, so only closing the client ends the work.
            }
        }
    }

    private void settle(Batch batch) {
        if (batch.trouble.hasStatus(TOO_LARGE) && batch.lines.count() > 1) {
            mostBytes = Math.min(mostBytes, batch.lines.size() / 2);
            batch.parts.forEach(part -> ready.add(part.to()));
            return;
        }
        followCredit(batch);
        double now = Clock.now();
        Kind trouble = batch.trouble.kind();
        boolean isHopeless = trouble == Kind.DENIED || trouble == Kind.UNKNOWN || boxes.isClosed();
        Map<Integer, Double> dueAt = new HashMap<>(); // Those that failed together come back together.
        int first = 0;
        for (Batch.Part part : batch.parts) {
            Destination to = part.to();
            noteProgress(to, batch.answers == null ? null : batch.answers.subList(first, first + part.lines()), now);
            first += part.lines();
            if (to.isIdle()) {
                continue;
            }
            if (isHopeless || now - to.progressAt > boxes.timing().patience()) {
                to.giveUp(batch.trouble);
            } else if (to.failures == 0 && !Double.isNaN(to.deferredAt())) {
                double pause = Math.min(LEAST_REPLY_PAUSE + (now - to.deferredAt()) / 4, MOST_REPLY_PAUSE);
                resting.add(new Resting(now + pause, to));
            } else if (to.failures == 0) {
                ready.add(to);
            } else {
                resting.add(new Resting(dueAt.computeIfAbsent(to.failures, each -> now + Boxes.pauseAfter(each)), to));
            }
        }
    }

    /** The answers are null if no box took the batch. */
    private void noteProgress(Destination to, List<Answer> answers, double now) {
        to.failures = answers != null && to.settle(answers) ? 0 : to.failures + 1;
        // A token's rate holds an input back only until its turn comes, so that uses no patience.
        if (to.failures == 0 || answers != null && answers.get(0).has("over_rate")) {
            to.progressAt = now;
            progressAt = now;
        }
    }

    /** A full batch that got no answer may have been given up while it waited for its turn. */
    private void followCredit(Batch batch) {
        int lines = mostLines;
        if (batch.isAnswered) {
            lines = batch.credit == null ? 2 * lines : batch.credit;
        } else if (batch.trouble.kind() == Kind.UNAVAILABLE && 2 * batch.lines.count() > lines) {
            lines = batch.lines.count() / 4;
        }
        mostLines = Math.min(Math.max(lines, FEWEST_LINES), BATCH_LINES);
    }
}
