package tandem;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Hands one answer over piece by piece, to a thread that waits with a limit. What it does not take stays unread. */
final class Arrivals implements HttpResponse.BodyHandler<Void>, HttpResponse.BodySubscriber<Void> {
    private static final int PIECES_AHEAD = 64;

    sealed interface Arrival {}

    record Head(HttpResponse.ResponseInfo info) implements Arrival {}

    record Piece(List<ByteBuffer> buffers) implements Arrival {}

    record End() implements Arrival {}

    record Failure(Throwable cause) implements Arrival {}

    private final BlockingQueue<Arrival> queue = new LinkedBlockingQueue<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final CompletableFuture<Void> body = new CompletableFuture<>();

    /** Null if nothing came in that time. */
    Arrival poll(double seconds) throws InterruptedException {
        Arrival arrival = queue.poll(Clock.nanos(seconds), TimeUnit.NANOSECONDS);
        if (arrival instanceof Piece) {
            subscription.join().request(1);
        }
        return arrival;
    }

    boolean hasPiece() {
        return queue.peek() instanceof Piece;
    }

    void cancel() {
        subscription.thenAccept(Flow.Subscription::cancel);
    }

    @Override
    public HttpResponse.BodySubscriber<Void> apply(HttpResponse.ResponseInfo info) {
        queue.add(new Head(info));
        return this;
    }

    @Override
    public CompletionStage<Void> getBody() {
        return body;
    }

    @Override
    public void onSubscribe(Flow.Subscription given) {
        subscription.complete(given);
        given.request(PIECES_AHEAD);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
        queue.add(new Piece(buffers));
    }

    @Override
    public void onError(Throwable cause) {
        queue.add(new Failure(cause));
        body.completeExceptionally(cause);
    }

    @Override
    public void onComplete() {
        queue.add(new End());
        body.complete(null);
    }
}
