package tandem;

/**
 * What a process has emitted.
 *
 * @param process the process's name
 * @param number its place in that process's output, from 1
 * @param type the name of its type
 * @param body its fields
 * @param missed how many records just before this one were no longer kept
 * @param reset whether the cluster went back to an earlier history, as after a restore. The records that this reader
 *     saw with this number and higher are no part of it
 * @param era the era of the output's history
 */
public record OutputRecord(String process, long number, String type, Value body, long missed, boolean reset, long era) {
    /** Store this to resume after the record in a later run. */
    public Position position() {
        return new Position(number, era);
    }
}
