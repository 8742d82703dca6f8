# After a restore, the repeat of an erasure that had broken off erased nothing

- **Found by** a model testing erasures.
- **How it showed.** After a split, an erasure got 503 while its process's shard was down. The cluster was backed up, and restored from 8 shards into 3. The repeat under the same key got 200, and the state could still be read.
- **Cause.** Every shard that may have traces of the process stored the same key. The restore gave a neighbour's copy to the new owner, which took the erasure for done.
- **Fix.** From protocol 10 on, a shard that does not own the process stores a different key. It still honours the owner's, which it may have from a split, a restore or an earlier protocol.
- **Rejected, by reasoning.** The restore cannot drop the neighbours' keys. They have no name in a backup, and neither has the owner's once it has forgotten the process.
- **Cost.** One more look-up of a key in those shards.
- **Earlier erasures.** One that broke off before the upgrade to 0.6.1 left the same key everywhere. From protocol 11 on, [its repeat gets 409](../guarded-erasures.md#old-keys).
- **Tests.** `MergedErasure.*`, and `OldErasure.ThatBrokeOff*`.
