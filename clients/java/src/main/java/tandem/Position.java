package tandem;

/**
 * A place in one process's output. A reader that resumes from both numbers is told of every reset.
 *
 * @param after the number of the last record that was read, or 0
 * @param era that record's era, or 0
 */
public record Position(long after, long era) {
    /** Before the first record. */
    public static final Position START = new Position(0, 0);

    public Position {
        if (after < 0 || era < 0) {
            throw TandemException.refused("expected the whole numbers of a record, got " + after + " and " + era);
        }
    }
}
