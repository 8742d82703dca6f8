package tandem;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tandem.TandemException.Kind;

/** The failures of futures that the program has never looked at. Any thread may call it. */
final class UnseenFailures {
    private static final int MOST_EXAMPLES = 100;

    private final Set<Watched<?>> examples = new LinkedHashSet<>();
    private long count;

    /** A future that notes when somebody asks for its outcome, or attaches something to it. */
    final class Watched<T> extends CompletableFuture<T> {
        private volatile boolean isSeen;
        private volatile TandemException unseen;

        void fail(TandemException error) {
            // `allOf` and its like attach themselves without calling anything here.
            if (getNumberOfDependents() == 0) {
                add(this, error);
                completeExceptionally(new Failure(error, this::see));
            } else {
                completeExceptionally(error);
            }
            if (isSeen) {
                see();
            }
        }

        @Override
        public T get() throws InterruptedException, ExecutionException {
            see();
            return super.get();
        }

        @Override
        public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
            see();
            return super.get(timeout, unit);
        }

        @Override
        public T join() {
            see();
            return super.join();
        }

        @Override
        public T getNow(T otherwise) {
            see();
            return super.getNow(otherwise);
        }

        @Override
        public boolean isCompletedExceptionally() {
            see();
            return super.isCompletedExceptionally();
        }

        @Override
        public boolean cancel(boolean mayInterrupt) {
            see();
            return super.cancel(mayInterrupt);
        }

        @Override
        public <U> CompletableFuture<U> newIncompleteFuture() {
            see();
            return super.newIncompleteFuture();
        }

        private void see() {
            isSeen = true;
            if (unseen != null) {
                remove(this);
            }
        }
    }

    /** If the future has failed already, `allOf` only wraps its failure, which reads the message. */
    private static final class Failure extends TandemException {
        private static final long serialVersionUID = 1;
        private final transient Runnable onSeen;

        Failure(TandemException error, Runnable onSeen) {
            super(error.getMessage(), error);
            this.onSeen = onSeen;
        }

        @Override
        public String getMessage() {
            if (onSeen != null) {
                onSeen.run();
            }
            return super.getMessage();
        }
    }

    /** Returns if there are none. Each is thrown only once. */
    synchronized void throwAny() {
        if (count <= 0) {
            return;
        }
        String summary = "nobody has looked at the futures of inputs that failed, " + count + " in all";
        TandemException first = examples.isEmpty() ? null : examples.iterator().next().unseen;
        examples.clear();
        count = 0;
        throw first == null
                ? new TandemException(Kind.UNKNOWN, summary)
                : new TandemException(summary + ", such as: " + first.getMessage(), first);
    }

    private synchronized void add(Watched<?> future, TandemException error) {
        future.unseen = error;
        ++count;
        if (examples.size() < MOST_EXAMPLES) {
            examples.add(future);
        }
    }

    private synchronized void remove(Watched<?> future) {
        count -= future.unseen == null ? 0 : 1;
        future.unseen = null;
        examples.remove(future);
    }
}
