# A recovery repeats an erasure, but forgets its key

- **Found by** a model testing erasures.
- **How it shows.** `tandem recover` goes on from a copy from before an erasure, and erases the process again. The name begins a new life, and a client repeats the erasure under its key. The new life is erased.
- **Cause.** The key was lost with the shard's entries. `repeat_lost_erasures` works from the map's list and the boxes' ledgers, and neither has keys.
- **Open.** No fix was built. One needs the key, its time and its answer in `ErasedProcess`, which changes the map, the ledger's file and the frames that carry them.
- **Rejected, by reasoning.** Taking the first erasure after such a recovery for a repeat would answer a new one with success and erase nothing. Another shard's key is [no proof that the owner erased](half-an-erasure-in-a-backup.md), and often no other shard has one.
- **Test.** `KnownBugKeyedErasure.ThatARecoveryRepeatedSparesALaterLife`.
