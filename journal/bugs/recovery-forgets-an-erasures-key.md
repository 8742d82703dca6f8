# A recovery repeated an erasure, but forgot its key

- **Found by** a model testing erasures.
- **How it showed.** `tandem recover` went on from a copy from before an erasure, and erased the process again. The name began a new life, and a client repeated the erasure under its key. The new life was erased.
- **Cause.** The key was lost with the shard's entries. `repeat_lost_erasures` works from the map's list and the boxes' ledgers, and neither had keys.
- **Fix.** From protocol 10 on, the `Remains` of an erasure have its key's 64-bit hash, its time and its answer. They pass through the map into the ledgers, as producers' numbers do. The request that repeats a lost erasure also puts its key and its mark back, so no shard has the key without having erased.
  An erasure that came with no key gets back the mark by which the next such is refused with 428.
  A ledger used to drop an erasure if it knew a later one of that name. It now keeps each that has a key, and its digest covers them.
- **A key's age.** A key that is over a day old by the cluster's clock is not put back, or a client that uses it again would be told of an erasure that did not happen. The clock by which keys expire cannot say that, since it went back with the shard. A key that is put back lasts another day.
- **Rejected, by reasoning.** Taking the first erasure after such a recovery for a repeat would answer a new one with success and erase nothing. Another shard's key is [no proof that the owner erased](half-an-erasure-in-a-backup.md), and often no other shard has one.
  The key cannot go into `ErasedProcess`: 0.6.0 reads that, and the map lists up to 4,096 of them.
- **Cost.** Every erasure now leaves its name and about 20 bytes more in each box's ledger, for good. Before, only one with producers left its name. The map carries them in the same 4 KiB as the producers' numbers. The client's text of the key is stored nowhere.
- **Not covered.** An erasure from before `tandem upgrade` [has no mark](repeated-erasure-moves-its-mark.md), and leaves no key in the ledgers either.
- **A lead that came to nothing.** A repeat after a split, or after a restore into other shards, already spared a new life. `ErasedUnderAKey.*` passed before this fix.
- **Tests.** `LostErasure.*`, `RepeatedErasure.SparesALifeThatBeganAfterARecovery*`, `ErasureLedgers.TheKeyOfAnErasure*` and `Erasures.GiveTheMapTheirKey*`.
