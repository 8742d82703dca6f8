package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import tandem.TandemException.Kind;

/** The calls that send one input each: those that wait for its outcome, and those that return a future. */
final class SingleSends {
    private static final long KEEPER_NAP_NANOS = 50_000_000;

    private final Sender sender;
    private final ObjectMapper mapper;
    private final Window window;
    /** Runs what users attach to futures, in the order of the outcomes, and never under the sender's lock. */
    private final Executor callbacks;
    private final AtomicLong begun = new AtomicLong();
    /** The places of the futures that are not yet complete. It is its own lock. */
    private final TreeSet<Long> incomplete = new TreeSet<>();
    private final UnseenFailures unseen = new UnseenFailures();
    /** Whether a thread is in {@link #keepProgramAlive}. The lock on {@link #incomplete} guards it. */
    private boolean hasKeeper;
    private volatile Thread callbackThread;

    private record Call(Window window, boolean wantsReply, CompletableFuture<JsonNode> outcome)
            implements OpenInput.Caller {
        @Override
        public void settled(OpenInput input, JsonNode reply, TandemException error) {
            window.leave(input);
            if (error == null) {
                outcome.complete(reply);
            } else {
                outcome.completeExceptionally(error);
            }
        }
    }

    SingleSends(Sender sender, ObjectMapper mapper, Window window) {
        this.sender = sender;
        this.mapper = mapper;
        this.window = window;
        callbacks = new ThreadPoolExecutor(0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), job -> {
            Thread thread = new Thread(job, "tandem-callbacks");
            thread.setDaemon(true);
            return thread;
        });
    }

    Optional<Value> call(Input input, boolean wantsReply) {
        CompletableFuture<JsonNode> outcome = new CompletableFuture<>();
        add(input, new Call(new Window(1), wantsReply, outcome));
        try {
            return valueOf(outcome.get());
        } catch (InterruptedException error) {
            throw TandemException.interrupted(Kind.UNKNOWN);
        } catch (ExecutionException error) {
            // Other threads may have been given the same object.
            throw new TandemException(error.getCause().getMessage(), (TandemException) error.getCause());
        }
    }

    <T> CompletableFuture<T> begin(Input input, boolean wantsReply, Function<Optional<Value>, T> convert) {
        long place = begun.incrementAndGet();
        synchronized (incomplete) {
            incomplete.add(place);
            if (!hasKeeper) {
                Thread keeper = new Thread(this::keepProgramAlive, "tandem-keeper");
                keeper.setDaemon(false);
                keeper.start();
                hasKeeper = true;
            }
        }
        UnseenFailures.Watched<T> future = unseen.new Watched<>();
        CompletableFuture<JsonNode> outcome = new CompletableFuture<>();
        outcome.whenCompleteAsync((reply, error) -> {
            callbackThread = Thread.currentThread();
            if (error == null) {
                future.complete(convert.apply(valueOf(reply)));
            } else {
                future.fail((TandemException) error);
            }
            noteComplete(place);
        }, callbacks);
        try {
            add(input, new Call(window, wantsReply, outcome));
        } catch (TandemException error) {
            outcome.completeExceptionally(error);
        } catch (RuntimeException | Error error) { // As from a body's own code. Nobody gets the future.
            noteComplete(place);
            throw error;
        }
        return future;
    }

    /** Waits until every future that was begun before is complete. */
    void flush() {
        if (isInCallback()) {
            throw new IllegalStateException("a future's callback cannot wait for futures");
        }
        long last = begun.get();
        synchronized (incomplete) {
            try {
                while (!incomplete.isEmpty() && incomplete.first() <= last) {
                    incomplete.wait();
                }
            } catch (InterruptedException error) {
                throw TandemException.interrupted(Kind.UNKNOWN);
            }
        }
    }

    boolean isInCallback() {
        return Thread.currentThread() == callbackThread;
    }

    void throwUnseenFailure() {
        unseen.throwAny();
    }

    /** The client's other threads are daemons, so a program that ended now would drop its open inputs. */
    private void keepProgramAlive() {
        while (true) {
            LockSupport.parkNanos(KEEPER_NAP_NANOS);
            synchronized (incomplete) {
                hasKeeper = !incomplete.isEmpty();
                if (!hasKeeper) {
                    return;
                }
            }
        }
    }

    private void noteComplete(long place) {
        synchronized (incomplete) {
            incomplete.remove(place);
            incomplete.notifyAll();
        }
    }

    private void add(Input input, Call call) {
        try {
            sender.add(input.process(), OpenInput.of(input, mapper, call, 0), call.window());
        } catch (InterruptedException error) {
            throw TandemException.interrupted(Kind.UNAVAILABLE);
        }
    }

    private Optional<Value> valueOf(JsonNode reply) {
        return Optional.ofNullable(reply).map(json -> new Value(json, mapper));
    }
}
