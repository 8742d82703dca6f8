# After `recover`, a split's child never served

**Found by** a model testing the operator's tools.

**How it showed.** Every member of a shard was destroyed as it split, and that shard had itself come from a split. Its child waited for good, and so did backups and listings. The status was healthy.

**Cause.** A shard that starts empty as an orphan takes all the splits at once, and did not fork for its own.

**Fix.** It forks for its latest child, which ignores the seed if it has one. Protocol 8.

**Test.** `Recovering.AShardThatStartsEmptyAsItSplitsStillSeedsItsChild`.

**What failed.** A model testing this fix found that the child then had the first module, and no tables or consumers, since its parent forked before it was brought forward.
A child that is not yet whole now counts as set back with its parent.
