# Two kinds of late repeat stayed in the journals

Since 0.7.0 [no such repeat is logged](../guarded-erasures.md), and the purges that this page describes are gone.

**Found by** a model testing erasures.

## Fixed: a restored cluster is still held

- **Cause.** The request was logged and turned away before the shard looked at its number or key.
- **Fix.** From protocol 10 on, a held shard judges whether an input repeats an erased one, and asks for the purge as a released one does. A shard that is half loaded cannot judge.
  It notes that an input came, and asks for one purge when the loading ends, if its part of the backup has the remains of any erasure.
- **Cost.** Such a shard is purged once even if the inputs that came during its loading were harmless. That takes a whole snapshot, and `tandem replay` does not reach back past it.
- **Not covered.** An input that reaches the new cluster before `tandem restore` has begun.
- **Tests.** `EarlierBackup.*` and `RestoredErasureOfProtocol10.*`.

## Left open by 0.6.1: the erasure came before `tandem upgrade`

- **Cause.** Protocol 9 marks no number as erased, so the repeat looks like one to a process that has exited. Erasing again cures it.
- **Tried, and taken out.** In a shard that has had any erasure, a repeat counted as erased if its process was not running and its producer had sent nothing since the upgrade. The test below then passed, but two more stories failed.
  A repeat to a neighbour that had only exited ordered a purge, which ends the shard's past for replays. And the repeat of an erased input still stayed if its name had begun again.
- **Rejected, by reasoning.** The shard's keys name the erasures of the last day, and the map the last 256. Neither has the number at which an erased life ended, and nothing names the earlier ones.
- **Test.** `OldErasure.HasItsRepeatsAnsweredByTheirProbes`.
