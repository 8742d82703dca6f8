package tandem;

import java.util.List;
import java.util.function.Consumer;

/**
 * What a scan covers. Begin with {@link #prefix(String)}.
 *
 * @param prefix only processes whose names start so
 * @param fields only these fields of each state, or all if there are none
 * @param onMail is given each message that the cut found sent and not yet handled, or is null
 * @param allowWaiting whether the states may lack acknowledged inputs that wait at parked processes
 */
public record ScanOptions(String prefix, List<String> fields, Consumer<Scan.Mail> onMail, boolean allowWaiting) {
    public ScanOptions {
        fields = List.copyOf(fields);
    }

    public static ScanOptions prefix(String prefix) {
        return new ScanOptions(prefix, List.of(), null, false);
    }

    public ScanOptions withFields(String... names) {
        return new ScanOptions(prefix, List.of(names), onMail, allowWaiting);
    }

    /** It is called in the thread that iterates, between states. */
    public ScanOptions withMail(Consumer<Scan.Mail> listener) {
        return new ScanOptions(prefix, fields, listener, allowWaiting);
    }

    public ScanOptions allowingWaiting() {
        return new ScanOptions(prefix, fields, onMail, true);
    }
}
