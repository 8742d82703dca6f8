# Open: a reader with plain ids is not told of a restore once the output has grown past it

**Found by** the model that built eras, which recorded it as a weakness.

**How it showed.** A reader has seen record 4. A backup with two records is restored, and the process emits three more. The reader resumes after 4, and gets 5 with no `reset`.

**Cause.** A plain number does not name its history.

**Fix.** None exists while ids stay plain numbers. A reader of the restored cluster's own record 4 sends the very same request, and a `reset` would make it take 3 and 4 twice, on every reconnection.
Ids with eras cure it, and all three clients use them. Making them the default would break programs that read an id as a number, as the manual lets them.

**Test.** `KnownBugPlainIds.AReaderIsToldOfARestoreThoughTheOutputHasGrownPastIt`, which is expected to fail.
