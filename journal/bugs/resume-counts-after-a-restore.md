# The repeat of a resume of all had wrong counts after a restore

**Found by** a model testing the core.

**How it showed.** A keyed skip resumed 600 processes. After a restore into other shards, its repeat did nothing, and reported 494.

**Cause.** Each shard keeps its own count under the same key, and a restore keeps one record for a key.

**Fix.** A tally is now a list of parts, each under the first point of the shard that counted it. A shard reports the parts whose points it owns, and a restore merges the lists.
So each part is reported once, whatever the layout. That replaces the rule by which a split's child counted from zero.

**Test.** `GivenUp.AKeyedSkipOfAllGetsItsFirstAnswerAfterARestoreIntoOtherShards`.
