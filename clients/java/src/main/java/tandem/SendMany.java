package tandem;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import tandem.TandemException.Kind;

/** One call of {@link TandemClient#sendMany}. */
final class SendMany implements OpenInput.Caller {
    private final Sender sender;
    private final ObjectMapper mapper;
    private final Window window;
    private final BiConsumer<Long, TandemException> onRefused;
    /** From the sender's threads to the caller's. */
    private final Queue<Map.Entry<Long, TandemException>> unheard = new ConcurrentLinkedQueue<>();
    private final SortedMap<Long, TandemException> failures = new TreeMap<>();
    private long taken;
    private long refused;

    /** {@code onRefused} is null if a refusal is a failure like any other. */
    SendMany(Sender sender, ObjectMapper mapper, Window window, BiConsumer<Long, TandemException> onRefused) {
        this.sender = sender;
        this.mapper = mapper;
        this.window = window;
        this.onRefused = onRefused;
    }

    long run(Iterator<Input> inputs) {
        try {
            try {
                while (failures.isEmpty() && inputs.hasNext()) {
                    take(inputs.next());
                    hearFailures();
                }
            } catch (RuntimeException error) {
                // The iterator or the callback threw. The caller must still know what became of all that was taken.
                finish(error);
                throw error;
            }
            finish(null);
            return taken - refused;
        } catch (InterruptedException error) {
            throw TandemException.interrupted(Kind.UNKNOWN);
        }
    }

    @Override
    public boolean wantsReply() {
        return false;
    }

    @Override
    public void settled(OpenInput input, JsonNode reply, TandemException error) {
        window.leave(input);
        if (error != null) {
            unheard.add(Map.entry(input.place, error));
        }
    }

    private void take(Input input) throws InterruptedException {
        try {
            sender.add(input.process(), OpenInput.of(input, mapper, this, taken), window);
        } catch (TandemException error) {
            unheard.add(Map.entry(taken, error));
        }
        ++taken;
    }

    private void hearFailures() {
        for (var failure = unheard.poll(); failure != null; failure = unheard.poll()) {
            if (onRefused != null && failure.getValue().kind() == Kind.REFUSED) {
                ++refused;
                onRefused.accept(failure.getKey(), failure.getValue());
            } else {
                failures.put(failure.getKey(), failure.getValue());
            }
        }
    }

    private void finish(RuntimeException cause) throws InterruptedException {
        sender.await(window::isEmpty);
        hearFailures();
        if (!failures.isEmpty()) {
            SendManyException error = new SendManyException(taken, failures);
            error.initCause(cause);
            throw error;
        }
    }
}
