# A reader with plain ids was not told of a restore once the output has grown past it

**Found by** the model that built eras, which recorded it as a weakness.

**How it showed.** A reader has seen record 4. A backup with two records is restored, and the process emits three more. The reader resumes after 4, and gets 5 with no `reset`.

**Cause.** A plain number does not name its history.

**Fix.** It was long thought to have none, since a reader of the restored cluster's own record 4 sends the very same request. [Plain ids now jump at a restore](../plain-ids.md), so it does not.

**Test.** `PlainIdsTest.AReaderIsToldOfARestoreThoughTheOutputHasGrownPastIt`.
