# Backups and restores

**Problem.** A backup must restore into any number of shards, add only what changed, and never leave its folder without a good one. [cuts.md](cuts.md) says how it is made consistent.

## Restoring into other shards

A backup is a stream of items, each of which names its process, and not a snapshot for each shard. The command deals them out to the new shards, which take them through their logs, so a restore is
replicated and survives faults like any input. The same backup gives a shard the same bytes, so an offset is all that it takes to drop repeats.

| What | How |
|---|---|
| Letters in flight | They go in front of their author's unsent letters. That queue already delivers once and in order, so no channel has to be rebuilt |
| Back pressure | It is dropped, and arises again from the mail. The old debts were owed to outboxes that no longer exist |
| Keys, replies and records | Each shard's clock for expiry differs. Taking the earliest would keep records for days, and the latest would expire keys at once, so each item's times are shifted |
| What is known only by a name's hash | The numbers of ended outputs, for one. A group's shard does not follow from that hash, so it goes to every new shard whose range overlaps the old one |
| A release that reaches only some shards | A parcel releases its receiver, since no shard is released before all are loaded |

An idempotency key was bound to its token's secret. The first test on real clusters got 422 for an honest repeat, because a new cluster has new secrets. It is now bound to the token's name, role and prefix.

A restored output gives the same numbers out again. [eras.md](eras.md) says how a reader finds out.

## Adding only what changed

| Option | Verdict |
|---|---|
| Shards remember what changed since the last backup | Reasoned. It saves the network too, but is state for each folder on every copy, and a cost when no backup runs |
| Chunks named by their content | Reasoned. With a tenth of the processes changed at random, hardly a chunk of 64 is left as it was |
| **The command compares each item with the earlier backup's, and the manifest lists ranges** | Built. It reads the earlier backup to do so, and thereby never builds on a damaged one |

## Measured

Five boxes, 40 shards, and 30,000 processes of 16 KiB at 100,000 messages a second, on one 32-core machine that was shared with other work.

| Step | Result |
|---|---|
| The first backup, of 509 MB | 1.1 s with a third of the cores idle, and 3.6 to 6.6 s with none |
| Another, a second later | 0.7 s, and it added 168 MB |
| Another, with only timers running | It added 26 MB |
| The restore, into three boxes and 42 shards | 2.8 s |

With cores to spare, the longest wait in a second rose from about 20 ms to between 116 and 183 ms during a backup. With none it rose to between 0.5 and 1.2 s. Reading two shards at a time in place of eight
was tried only on a saturated machine, where it took 5 to 13 s and the waits were no shorter. A backup is not paced, and nothing has been measured at full size.
