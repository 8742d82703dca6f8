# After a recovery, a bridge brought an erased process back

- **Found by** a model testing the connectors beside recoveries.
- **How it showed.** A process that `kafka in` had fed was erased. `tandem recover` then set its shard back, or started it empty. Within 20 s the process ran again, with all nine of its inputs.
- **Cause.** The shard repeated the erasure, but its producers' numbers had gone with the lost entries. The bridge read again from the shard's old position, and those inputs looked new.
- **Fix.** An erasure now reads the name and the producers' numbers that stay. They pass through the map, which keeps about 4 KiB of the latest, into [every box's ledger](erasure-older-than-the-maps-list.md). A shard that has lost the erasure gets them back before it serves.
- **Rejected, by reasoning.** With only the name's hash, the shard would need a second table of numbers, which every input, listing, deletion and backup would have to consult.
- **Cost.** One more request for each erasure, and the name with about 15 bytes for each producer in every ledger.
- **Still so.** The ledger has no idempotency keys, no more than 1,000 producers of a process, and no numbers of erasures before the upgrade. If no box that is left had heard of the erasure, nothing can tell that it was made.
- **Tests.** `LateRepeats.AreNotAppliedByAShardThatHadLostTheInputsAndTheirErasure` and `ErasureLedgers.RemainsLeaveTheMap*`.
