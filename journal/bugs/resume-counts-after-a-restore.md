# Open: the repeat of a resume of all has wrong counts after a restore

**Found by** a model testing the core.

**How it showed.** A keyed skip resumed 600 processes. After a restore into other shards, its repeat did nothing, and reported 494.

**Cause.** Each shard keeps its own count under the same key, and a restore keeps one record for a key.

**Fix.** None yet.

**Test.** `KnownBugRestoredResume.*`.
