# Four things that branches and guarded erasures forgot

**Found by** a model that rolled a cluster of 0.6.1 to this release, and restored its backups. Each was shown on real boxes, and passed with its trigger left out.

## A reader's repeats lost their mark when it reconnected

A reader that is set back gets `perhaps_repeated` up to its old place. Only the connection knew that place. With four records to repeat and a reconnection after the first, three came unmarked.
A restore of any backup from before `tandem upgrade` sets a later reader back so.

| Option | Verdict |
|---|---|
| The shards keep the place | Reasoned. Several readers of one consumer have different ones, and opening a stream would change state |
| A longer id for such readers | Reasoned. Users have been told to make room for 75 characters |
| **The place takes the digits of the parent branch, until the reader has passed it** | Chosen. A second restore in that time sets the reader back further than it need, with marks |

The place is rounded up to a millisecond, which can mark a few records too many. `ReturningReaders.WhoAreSetBack*` tests it.

## Before the upgrade, a repeat that raced its erasure stayed

Protocol 10 has no announcement, and the late purges had been deleted because the window was thought to be too short to matter. Six clients that repeated one input hit it at the first erasure, and four files kept the text.
A cluster may run rolled and not upgraded for as long as it likes, so `LatePurges` is back, with its tests. No shard of protocol 11 asks for one.

## A backup with no ledger left its erased names unguarded

Every backup of 0.6.1 is one. Its shards knew the repeats, but the gateways did not know the names, so the bodies were logged and nothing purged them.
The shards now list the names: those with an erasure's key, which outlasts the keys of the erased inputs, and those with marked numbers. The processes are read for that only if the loading met such a number.

A key has only its name's hash, and not its point. A recovery would take an entry with a wrong point for another shard's, and erase a new life. So inherited entries have no point, and a recovery skips them.
`EarlierBackup.WithNoLedger*` and `RestoredErasure.IsFoundByItsNumbers*` test it.

## A restore that was run again skipped new erasures

A shard that had left one process out ignored the whole ledger the next time, to spare a life that an admin had begun meanwhile. The command still said that its ledger had every erasure.
The shard now skips only an erasure that it has carried out: by its key, or by the time that it noted, if the key was too old to put back. `RestoredErasure.ThatIsRunAgain*` tests it.
