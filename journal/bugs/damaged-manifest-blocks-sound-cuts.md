# A damaged single backup blocked the restore of a follower's cuts

**Found by** a model testing buckets.

**How it showed.** One bit flipped in an old single backup's manifest. A later cut in the same folder could not be restored, even with `--at`.

**Cause.** The restore read the manifest first, and gave up.

**Fix.** The manifest is not needed if `--at` is exactly a cut's time. Otherwise the damaged backup may be the one that was asked for, so the restore still refuses, and names the `--at` that works.

**Test.** `BackupThatFollows.IsRestoredByItsTimeThoughTheFoldersSingleBackupIsDamaged`.
