# A split's child held its messages for good, if its parent was quiet and changed primaries

**Found by** the simulator, on seed 1177, once transcripts had changed its timing.

**How it showed.** Seven messages from a child to one shard never arrived, and the split never ended.

**Cause.** The child holds its sends to a shard until a `Confirmed` of the parent covers the split's number with nothing owed to that shard. A new primary counted from the sends that were
still unconfirmed. Those were all older than the split, and the parent never sent another, so no `Confirmed` reached the number again.

**Wrong guess.** We first suspected the new drafts, which had just changed when an entry gets its index.

**Fix.** The node tells a new primary the shard's last send number, and its confirmations start from there. No replay changes.

**Test.** `Splits.AChildIsLetGoByAQuietParentWhosePrimaryChangedWhileItOwedAStoppedShard`, which fails without the fix.
