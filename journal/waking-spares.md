# Waking spares without slowing readings

**Problem.** When a site died under load, every shard woke a spare half a second later. On 24 machines the survivors then read 160 to 200 MB/s from their disks, spent up to 30% of their computing on loads, and half of them were still loading 44 s later.
Spares also woke with no fault at all, because their checkpoints were late.

| Cause | Change |
|---|---|
| Each batch of loads scanned the whole journal, in which one shard has about a twentieth of the bytes, at 64 MB/s at most | The store keeps each entry's place and checksum in memory, and reads only those. That takes 32 bytes for an entry. A segment whose entries average under 512 bytes is still scanned |
| All of a lane's spares loaded in turns, so none finished early | They wake 16 MiB at a time. A shard with fewer than two live copies waits for no turn |
| Loads and checkpoints began in the storm's own second | A pressed lane puts both off for up to 5 s, and then goes on regardless. That is their least share |
| A spare woke after 15 s without a checkpoint, whatever the cause | Only if the members disagree or an erasure waits. Lateness alone must last over three minutes |

## Measured

These were measured only together, and with [the other changes](suspecting.md#measured). On one rough machine a site's loss woke just the 45 spares that it needs, where it had woken 59 and 70.
On 24 machines, in one run, no copy was loaded before the storm. In the first 3.5 s after the loss a survivor read 58 MB/s, and spent 0.13 cores on loading and replaying.
But half of the survivors were still loading after 26 s and the last after 55 s, where the aim is 15 s. They woke spares and fetched new ones meanwhile, and nobody has timed the two apart.

A test of the store reads one of 20 shards in under a quarter of the journal's bytes.

[One leeway for each lane](pacing-repair.md) has since replaced these pacers.

## Options

| Option | Verdict (reasoned) |
|---|---|
| Store the index in the segment | It changes a format, and only a restart would gain, which already sorts the old segments once |
| Share one index between the journal's thread and the readers, under a lock | The readers have a low priority, so one that is preempted would hold up commits. The lane owns the index, and copies out what a read needs |
| Never wake for a snapshot | A journal that no checkpoint ever trims would fill the disk |
| Wake no spare while the lane is pressed | One slow handler can press a lane for good |

**Wrong guess:** that a lane is pressed only while it is seen to be. Nodes that were 0.3 s late looked prompt in some sweeps, and all twelve spares of a story woke at once. Pressure now lingers for 0.3 s.
