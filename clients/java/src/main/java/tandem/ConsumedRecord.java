package tandem;

/**
 * A record that a durable consumer has kept.
 *
 * @param process the process that emitted it
 * @param number its place in that process's output, from 1
 * @param type the name of its type
 * @param body its fields
 * @param id the position just after this record. Acknowledge it, or store it and resume from it
 * @param plainId equals {@code number} until a restore or a recovery, and unlike that goes on rising through them
 * @param missed whether records before this one were acknowledged while this reader was away
 * @param reset whether the cluster went back to an earlier history, as after a restore, so that numbers may come again
 * @param perhapsRepeated whether the reader may have had this record before under another id, as after a recovery
 */
public record ConsumedRecord(
        String process,
        long number,
        String type,
        Value body,
        String id,
        long plainId,
        boolean missed,
        boolean reset,
        boolean perhapsRepeated) {}
