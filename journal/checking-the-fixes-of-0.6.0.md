# Checking the fixes of 0.6.0

**Problem.** The fixes were written side by side, and past fixes have caused new bugs. The merged code had not been rolled from 0.5.1 under random faults.

**Method.** A model that wrote none of the code ran *storms* on commit b0de06c. A storm is 45 s of random faults, splits, deploys and backups on 4 to 7 real boxes. Clients record all that they send and get,
and the record is then judged against [the promises](../docs/promises.md). The driver is the one that checked 0.5.1, and is not in this repository. It was changed to begin with the program and modules of 0.5.1.
Each seed was new, and ran once. Three storms ran at a time on 32 cores, whose load passed 150.

**Result.** None of the 23 storms lost, repeated or reordered anything, or gave a wrong answer. The driver passed 21 and failed two, which are explained below.
No host ended by itself, no alert was raised, and every cluster became healthy again.

## What was run

| What | Count |
|---|---|
| Storms that rolled from 0.5.1 | 16. In 15 the upgrade came while the faults went on. In 13 the new clients and erasures ran from the start |
| Storms with faults beyond promise 7 | 11 |
| Storms whose handlers also throw, flood and are slow | 8 |
| Backups that were restored, with their whole history judged | 9, with 251,143 events |
| Faults, in the 22 storms that kept a list | 342, with the rolls' restarts. Among them were 6 blackouts and 10 partitions. 25 disks came back empty, and 3 old |
| Confirmed operations, in those 22 | 68 requests to split, 54 deploys, 102 backups and 3 added boxes |
| Judged events | 847,431, and 208,073 records of batches and clients |
| Inputs | 318,381 over HTTP, of which 31,428 ended as blanks; 62,471 through C++, 46,938 through Python and 38,444 through TypeScript |
| Reads and scans | 37,074 and 403 |
| Values of a table, tokens and erasures | 375, 374 and 169 |

## Promise by promise

| Promise | What the record must show | Result |
|---|---|---|
| 1, 15 | Each message or broadcast is handled once, in order for its pair. No deadline overtakes one | Held |
| 2 | Each acknowledged input is applied once, in its producer's order | Held |
| 3, 4 | Each event follows from the last. Replies and reads fit the events, and no read is stale | Held |
| 5, 13 | Streams and consumers agree, with no hole or repeat | Held |
| 6, 17 | Each timer and ask ends once, and not early | Held |
| 7 | No wait passes 5 s | Held in seven of the eight storms in which waits count, within 3.19 s. See seed 9201 |
| 8 | A minority answers nothing from 2.5 s after its cut | Held |
| 9, 12 | The other rules hold through blackouts, lost disks, splits, drains and upgrades | Held |
| 10 | Floods drop nothing | Held. Who is slowed down was not judged |
| 11 | Confirmed tokens and revocations stand at the end | Held. Changes of boxes and code were not judged |
| 14 | A scan or a restored backup is one cut, with all that was acknowledged before | Held |
| 16 | A table never goes back | Held |
| 18 | A deploy that would lose data is refused | Not tried |
| 19 | No read, stream or file has an erased text | Held |

## The two failures

**Seed 9201 waited 11.03 s for an acknowledgement,** while boxes of both versions ran. The clients' own loop was starved: its stalls added up to 31 s. One input that waited 9 s did so through 8 s of those stalls.
Messages waited 1.10 s at most, timers 0.52 s, and the C++ client, which has its own process, 1.26 s. So the driver is the likely cause, though that is not proved. The seed was not run again.
Six later storms of this kind sent 80 inputs a second instead of 200, and waited 2.49 s at most. That is a lighter test.

**Seed 9103 ran on a restored cluster, and seemed to give 553 stale reads.** The driver takes a stream's plain id for the record's number, and [those ids now jump](plain-ids.md) after a restore.
The first guess was one offset for the whole cluster, which still left complaints: each shard has its own. With one offset for each stream, the same record passes every rule.
A user's program that relies on the same thing breaks in the same way, and the changelog has that upgrade step.

Beyond promise 7 the longest wait was 26 s, while one of five boxes was dead, one paused and two cut off, for about as long. One box logged a missing end of its journal, just as it started from an old disk.

## Changed tests

These were judged by reading, and were not run.

| Test | Change | Verdict |
|---|---|---|
| `Divergence.AtEveryEventParksItsProcessAndTheShardKeepsItsCopies` | It counts the witness's replies too | As strict. The old sum was wrong whenever a reply waited in the parked mail. The new one is still exact, so a lost or repeated input breaks it, and now a lost or repeated reply does too |
| `InARecord` | Its array is marked `[[gnu::uninitialized]]` | As strict. No assertion changed. Without the mark the array would be zeros, and nothing would diverge |
| `GivenUp.ACommandThatNamesAVersionDoesNothingAfterALaterOne` | The second kill has a key | As strict. All eleven pairs still need 200 and then 412. Another test asserts the 428 that such a kill now gets without a key |
| The fault driver, in e5e6c5f | Quick returns are back, clients that stand still fail a run, and one fault of `growing` may wait long instead of four | Stricter than its parent, but not yet as strict as 0.5.1 |

At e5e6c5f, two differences from 0.5.1 remain.

- Only `kill_box` is spared the least length of damage to a disk. The two holders of the busiest process stay dead for at least 1.4 to 2 s, even when the outage drawn is 0 to 0.3 s.
  The immediate returns in `bad_disks`, and just after a seat of etcd is killed, are delayed too. A quick disk could make all these shorter before. A later commit has spared these three too.
- `growing` ends as a known failure for a wait of up to 16 s when two boxes are cut off during a split. In 0.5.1 that failed it, though the scenario was not in the gate.

## What was not covered

- Any commit after b0de06c. Several more fixes followed it.
- `tandem recover`, three old disks, damaged disks, lost unsynced writes and stepped clocks.
- Handlers that are not deterministic, `resume --again`, rollbacks and commands that are given up.
- The bridges, the dashboard, an operator's own etcd, the client libraries of 0.5.1, and a box that goes back to 0.5.1.
- A reader that resumes across a restore, long runs, large clusters and full load.

## After the last fixes

Three more storms ran on bf99203, and all held: one with splits and a restore, one with faults beyond the promise, and one that rolled from 0.5.1. Their longest wait was 3.1 s.
The last had first been ended by a limit of 100 s on the command, which included building its programs, and it then ran in 74 s. A model that wrote some of the fixes ran these.
