# An erasure that was repeated under its key ended a later life at a recovery

- **Found by** a model testing erasures.
- **How it showed.** A process was erased and began again. The request was repeated with its key, and rightly did nothing. `tandem recover` then went on from a copy from between the two, and the new life was erased.
- **Cause.** The shard answered a repeat with its present position, which the map took for the erasure's mark.
- **Fix.** From protocol 10 on, the shard keeps the shard and position of each erasure for as long as its key, and answers a repeat with `ErasedEarlier`. The map lists that mark, and the boxes still purge through the present position.
  The marks are keys of a name that no process can have, since a later erasure drops what its process's keys hold. A mark that came with a backup is a place in another cluster's log, so it is told as zero.
- **Wrong at first.** The map refused a mark from before its shard's last recovery, so after a recovery every repeat failed. It now judges the positions of the answers.
- **Rejected, by reasoning.** Listing no repeat at all is wrong, since the first request may have failed before it reached the map.
- **Cost.** One more idempotency key of about 140 bytes for a day, in each shard that takes the erasure. A recovery of any of those shards during the command now makes it fail, where only that of the owner did.
- **Earlier erasures.** One from before the upgrade to 0.6.1 has no such key. From protocol 11 on, [its repeat gets 409](../guarded-erasures.md#old-keys).
- **Tests.** `RepeatedErasure.*` and `RestoredErasure.KeepsItsMark*`.
