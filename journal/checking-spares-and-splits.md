# Checking spares and splits in place

**Question.** One day brought spares that only log, splits in place, deploys in slices, credits, thin channels and the flat loop. Do [the promises](../docs/promises.md) still hold on real clusters?
The checker wrote none of that code.

**Answer.** No run lost, repeated or reordered anything, or gave a wrong answer. Two bugs in commands were found and fixed. The bound of 5 s was checked only weakly, because the machine was overloaded.

## Storms

Clients recorded all that they sent and got while boxes failed at random, and the record was then checked. The boxes were processes in network namespaces on 32 cores, at load averages of 45 to 240.

| What | Count |
|---|---|
| Runs of 45 to 100 s, on 5, 6 and 7 boxes | 21. Five rolled from 0.5.1 and got a second spare amid the faults, and five ended with a restore whose whole history was checked |
| Faults | 381, among them 22 blackouts. Boxes came back with 38 empty disks and 2 old ones. In over half of the runs, a split was asked for just before each fault |
| Operations that were confirmed meanwhile | 54 deploys, 67 backups, 130 erasures and 67 settings of the spares, from 0 to 2 and with one or two executing backups |
| Inputs | 206,000 over HTTP, 82,000 through C++, 39,000 through Python and 25,000 through TypeScript |
| Checked events, reads and scans | 594,000, 20,600 and 317 |

| Promises | How they were checked | Result |
|---|---|---|
| 1 to 6, 9 and 12 to 17 | The record of inputs, streams, reads, timers, scans and restores | Held |
| 8 | The same, but only some runs cut boxes off | Held |
| 11 | Tokens that were made and revoked amid the faults | Held |
| 19 | Every running box's files, reads and streams were searched after each erasure | Held. Memory was not searched |
| 7 | The longest wait, in the six runs that stayed within two failures and had no throwing handlers | **Two held**, with 1.5 and 2.2 s. **Four waited 6.5 to 8.7 s** |
| 10 | Four runs of the benchmark far past capacity, on four shared cores each | Two had every answer right, through a blackout and a node's death. Two gave up 60 s behind their load, and so checked nothing at the end |
| 18 | Not checked. No module here lost data without saying so | |

In each of those four runs, the clients' own loop was stalled for most of the longest wait that was looked at. Messages and timers, which do not depend on that loop, waited 1.9 s at most.
That points to the machine, but does not prove it. The bound needs a run on a quiet one.

## Aimed runs

Each checked every meter's and feeder's total against what had been sent.

| Case | Runs | Result |
|---|---|---|
| Both backups, or the primary and a backup, die or lose their disks just after a split, with and without a blackout | 6, of 6 rounds each | Held |
| A child's snapshots hang on some or all disks. Meanwhile come two deaths, emptied disks, blackouts, killed nodes, crashing handlers, erasures and changes of the spares | 17, of 4 rounds each. In the first three the hang did not take hold | Held |
| Three members are lost for good in a quiet moment, and `tandem recover` has only spares, or a spare and a backup | 17. In six of them the child had saved nowhere | Nothing was lost |
| An erasure beside a dead or paused spare, two dead backups, one executing backup, a split or a blackout | 3, of 8 erasures each | No file had the text |
| A deploy to 40,000 processes, with a split and deaths | 1, of 4 deploys | Held, but three deploys ended before the deaths did |
| Boxes go to the new program and back to 0.5.1 during splits, and then upgrade | 2 | Held |
| A restore beside a split | 4 | **One failed**, before the fix |
| `tandem replay` on every member's disk, after handlers have crashed | 4 | **Two crashed**, before the fix. After it, all 240 replays were right |

**What did not work.** A random fault seldom meets a child that has yet to save, since that lasts for a fraction of a second. Making the rename of its snapshot hang keeps it so for as long as one likes.
Making its writes hang did nothing, because a snapshot is written under another name.

## The two bugs

| What showed | Cause | Cure and test |
|---|---|---|
| A restore that began while a split was pending failed with "the backup holds something that this version of Tandem cannot read", and so did every further try | The command divides the backup by the ranges that it is told at the start. A shard that then splits gives up for good | A restore waits until no split is pending, and the error names both causes. `Split.ARestoreWaitsForTheSplitsThatAreUnderWay` |
| `tandem replay` of a sound process ended with a segmentation fault, on every box | A neighbour had crashed while the shard was cautious. The primary undid that on the spot, so the log had no `Park`, only a line in a transcript. The replay read no transcripts | It follows them, unless given `--run-faults`. `Replay.AFailureThatThePrimaryUndidOnTheSpotIsSkippedToo` |

**Wrong guess.** The crash first showed just after a split and a blackout, so it was put down to a verdict that had yet to be logged, and then to a parent's log that was cut short. Neither was so.

## Open

- A split that is asked for after a restore has begun still spoils that cluster. The backup is unharmed, and the manual now warns of it.
- A log of protocol 8 has no transcripts, so by the code its replay still ends at such a crash.
- While a child cannot save, its parent answers no scan, and no erasure ends. The scan says that the shard "is not serving", though it takes inputs. `tandem erase` with a short timeout may say
  "other commands kept changing the same thing", though there were none.
- Unsynced writes were never lost, since the boxes were killed and their machine lived on. Services, TypeScript processes and the bridges were not run.
