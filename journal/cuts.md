# One consistent cut

**Problem.** Copies of disks taken at different moments lose or repeat the messages between shards, and reading processes one at a time does not add up.
A backup and a scan both need a state that the cluster could have been in, with the messages in flight. Nobody may pause, the cut must outlive a take-over,
and the main job must pay nothing when no cut is open.

## Where each shard cuts

| Option | Verdict |
|---|---|
| Stop inputs and timers until all is quiet | Reasoned. It is a pause, and a cycle of messages may never fall quiet |
| A marker down every channel, as Chandy and Lamport do | Reasoned. A parcel for each pair of shards: 62,500 for 250 shards, and four million for 2,000 |
| Every parcel and confirmation always carries the number of the latest cut | Reasoned. It was the first plan. It adds a byte to each, and confirmations belong to the host, which knows nothing of state |
| **Parcels bear a stamp only between a shard's cut and the moment at which all have cut** | Built. An ordinary entry, parcel or confirmation is unchanged. An entry costs three tests of flags in a cache line that it reads anyway |

A shard cuts before the first entry that holds either the gateway's request or a stamped parcel. Cutting in the midst of an entry would have had to account for letters
that are not yet in the outbox. Entries are searched for stamps only while a cut is open and not yet taken.

## Which messages are in flight

They are those that the sender had sent and the receiver had not taken. The sender's outbox at its cut is not enough: a receiver that cuts early goes on confirming, and the sender drops those parcels
before its own cut. That is why confirmations were to carry a number. In place of that, a cut is first *opened* on every shard, and from then until the cut each keeps its sends aside. This costs
one more round of commits, and leaves `src/replication` as it was. The gateway then tells each sender how far every receiver had come.

## Where the cut is kept

| Option | Verdict |
|---|---|
| A snapshot at the cut, read from a box's disk | Reasoned. It writes every byte to the journal's disk, a take-over loses it, and a scan of one field would pay for all |
| Only on the primary | Reasoned. Every take-over would restart the backup, and on 400 machines those are not rare |
| **On every copy, saving a process just before it changes** | Built, on the hook that snapshots use. Reads are logged, so the backups free what the primary has served, and a new primary goes on at the reader's cursor |

The stamps follow from the log and are in snapshots, since a copy that failed to stamp would spoil the cut silently. The saved processes are in no snapshot. A copy that lacks them says so, and the reader starts again.

## What went wrong

- The first stories took cuts of a bank under kills and partitions, and added them up. All 16 that were tried passed with the stamps removed, and again with only the outbox at the cut. The gateway's request reaches every shard within
  a millisecond, before any parcel can overtake it. Two stories now let one shard cut a second early. Without stamps the first fails on 8 of 8 seeds, and with only the outbox the second fails.
- Fields were first picked at the gateway, from whole states. For one field of 30,000 processes of 16 KiB, that took 1.1 to 2.7 s, and clients waited up to 1.1 s. Picked in the shard, it took 0.14 to 0.27 s, and they waited up to
  0.19 s. Both runs had five boxes at 100,000 messages a second, on a 32-core machine that other work kept oversubscribed, and a third run on it, with no core idle, took 0.45 to 1.3 s.

## Why no other node reads a cut

A backup of 5 GB under the full load made clients wait for 3 to 4 s. The plan was a *surveyor*: a node of low priority on another member's box, which loads a pinned snapshot and replays to the cut, so that the primary saves nothing.
It was not built, because the primary's node turned out not to be where clients wait.

| Shard, with 100 readings in each entry | The longest entry of a backup, in processor ms | Of a scan |
|---|---|---|
| 400,000 states of about 250 bytes | 2.6 to 4.7 | 3.8 to 5.3 |
| 4,000 of 16 KiB | 1.3 to 1.7 | 1.0 to 1.3 |
| 40,000 of 16 KiB | 3.0 to 3.7 | 4.0 to 7.8 |

Those are six runs of `runtime_benchmark --benchmark_filter=longest_entry`. A page is bounded, and an entry saves only the processes that it touches, so neither grows with the state.

On five real boxes with 1.4 GB, the median wait rose from 18 to about 28 ms when the cut was taken. The long waits, of up to 161 ms, came in bursts 0.7 s later and more, at about the times when the command synced eight packs of 48 MB on the journals' disk.
A surveyor would have left that as it was, and added a snapshot's reading to the same disk. The command now waits for the disk to take each MiB before it asks for more.

| Five boxes, 1 GB, 100,000 messages a second, three runs in turn | Longest wait during the backup | Outside it | Slowest sync |
|---|---|---|---|
| Synced at the end of each pack | 465, 1,356 and 2,085 ms | 79, 121 and 5,080 ms | 61, 50 and 1,387 ms |
| Written steadily | 280, 90 and 827 ms | 106, 69 and 223 ms | 34, 16 and 12 ms |

The machine's load was between 60 and 340 on 32 cores, so these show a direction and no more.

What a surveyor would still gain is memory. Each executing copy keeps the processes that change before they are read, which was 1.0 to 1.2 GB in those runs. Once state lies in immutable files, a cut can pin those instead.
A backup also still finishes a broadcast that is under way in one entry.
