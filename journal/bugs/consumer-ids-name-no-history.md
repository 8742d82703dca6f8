# A consumer's reader got no `reset` after a second restore, or if the consumer was newer than the backup

**Found by** models testing the gateway and backups.

**How it showed.** The reader got a second, different record 2 with no `reset`, or skipped a record and then acknowledged it.

**Cause.** An id named its history only by a count of restores. That is equal in two restores of one cluster, and was zero for a consumer made after a restore.

**Fix.** From protocol 8 an id also names the cluster, the consumer's birth on shard 0, and the recoveries. A backup carries the birth, so a restored cluster can tell its parent's ids from
a branch's. One function, `standing_of`, judges an id for streams and for acknowledgements, which cost one more commit for it. A recovery that loses part of a log now resets readers too.
Only shard 0's birth is used, so shards need not agree on one. Ids of 0.5.0 are judged as before.

**Test.** `Bookmarks.AreGoodOnlyInTheirOwnLineOfHistory` and `BacklogReaderTest.IsResetByARecovery`.
