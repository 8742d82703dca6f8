# After `recover`, a split's child never served

**Found by** a model testing the operator's tools.

**How it showed.** Every member of a shard was destroyed as it split, and that shard had itself come from a split. Its child waited for good, and so did backups and listings. The status was healthy.

**Cause.** A shard that starts empty as an orphan takes all the splits at once, and did not fork for its own.

**Fix.** It forks for its latest child, which ignores the seed if it has one. Protocol 8.

**Test.** `Recovering.AShardThatStartsEmptyAsItSplitsStillSeedsItsChild`.
