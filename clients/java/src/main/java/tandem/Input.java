package tandem;

import java.util.Map;
import java.util.Objects;

/**
 * A message for a process.
 *
 * @param process its name, as {@code TYPE/KEY}
 * @param message the name of the message's type
 * @param body a record, a map or anything else that Jackson writes as an object
 * @param key null, or what {@link #withKey} has set
 */
public record Input(String process, String message, Object body, String key) {
    public Input {
        Objects.requireNonNull(process, "process");
        Objects.requireNonNull(message, "message");
        Objects.requireNonNull(body, "body");
    }

    public static Input of(String process, String message, Object body) {
        return new Input(process, message, body, null);
    }

    /** A message with no fields. */
    public static Input of(String process, String message) {
        return of(process, message, Map.of());
    }

    /** The message's type has the record's own name. */
    public static Input of(String process, Record body) {
        return of(process, body.getClass().getSimpleName(), body);
    }

    /**
     * Names the input at its process. For 24 hours, an input with that key is applied once, even if the program
     * restarts and sends it again. The repeat gets the first outcome, and a different message under the key is refused.
     */
    public Input withKey(String name) {
        return new Input(process, message, body, Objects.requireNonNull(name, "key"));
    }
}
