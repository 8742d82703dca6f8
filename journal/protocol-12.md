# Opening protocol 12 after work that had assumed an open protocol 11

0.7.0 is commit 8ff6702e. A further day's work was meant for that release, failed the gate, and was brought back whole in e18d7829. Nothing of it was lost or redone. But it had been written while protocol 11 was still open, and no recording pinned that protocol.

## What it had changed

A model read its changes to the runtime, the frames and the map. A model testing upgrades then ran it beside 0.7.0.

| Change | What a cluster of both programs did | Now |
|---|---|---|
| Renewals of a term, a producer's furthest number, and levelling | 0.7.0 cannot read the frame, or replays otherwise | Each has a name in `protocol_12.hpp` |
| The count of queued inputs became a second field of a record's last tail | Neither program could read the other's record of a process that outlasts its turn: "the snapshot is malformed" | It lies in a new tail, and only from protocol 12 on |
| A due timer in the mail kept its id | The copies' snapshots differed, so checkpoints failed and erasures did not end | Gone. [A timer that waits now stays a timer](bugs/events-starve-each-other.md) |
| The bound on producers' positions, and which held shard takes a restore | Replays would have differed at the bound, or after a recovery | Behind protocol 12 |
| A TypeScript module's notes | A module of this code could not be deployed over some of 0.7.0 | Mended in the module |

## The recordings

That work had brought archives named 0.7.0, but a commit after the release had made them, and no process in them was ever behind. They passed with all the changes above.

The present ones were made by 8ff6702e itself, with a step that makes inputs, messages and timers wait for their turn. With the code of e18d7829 they fail at entry 20 of shard 1, by one byte of a snapshot.

They also list the tag and shape of every frame and of the map, which a test compares with today's. Only a new tail may differ. That catches a field that is added to a frame which no recorded log holds.

## Three protocols at once

The program still runs protocol 10, because `tandem migrate` ends with 0.6.1, and a cluster of 0.7.0 may never have had `tandem upgrade`.

*A wrong guess* was that widening `can_run` would do. The coordinator had its own copy of that rule, so no box coordinated a cluster of protocol 10, and its shards stayed stopped.
The hosts of 0.6.1 and 0.7.0 also refuse a link to, and never let in, a program that is two protocols ahead. `tandem migrate` runs such a host beside new ones whenever boxes finish at different times, or one returns late.

| Option | Verdict |
|---|---|
| Have `migrate` run both earlier programs in turn, and drop protocol 10 | The right end. It was too large a step to take together with this one |
| Demand that all boxes finish migrating before any starts | It breaks two procedures of the released manual |
| Offer protocol 11 while the cluster runs 10, and go in two upgrades | The command could not tell when the boxes had offered the second step |
| **Offer 11, and know this program by its version** | Chosen. One `tandem upgrade` goes from 10 to 12. It is twenty lines, which go with protocol 10 |

**Tests.** `RecordedLogs.*`, `Frames.*`, `MixedCluster.*`, `SavedFolders.*` and `OldFolders.*`.
