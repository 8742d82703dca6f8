# Erasing a process, and keeping the past for replays

These pull in opposite directions on the same files, so they were designed together.

## The past

**Problem.** `tandem replay` began at the latest snapshot, so 60 MB of other processes' inputs took a process's history away in 3 s.
At full size the journals write about 500 MB/s to one disk, and there is no room for a second copy of anything.

| Option (all reasoned) | Why not |
|---|---|
| A log for each process | It alone would be fair to a quiet process beside a busy one, but every event would be written twice |
| Thinning old segments down to the quiet shards | It reads all that is written, and does nothing for a quiet process in a busy shard |
| **Renaming retired files, and recycling the oldest** | Chosen. It writes nothing. The reach is bounded in bytes, so it shrinks under load, and the status says by how much |

A new segment [syncs more slowly](journal-writes.md) than a recycled one, and the past can grow only by new ones. So it grows by 256 MiB at once and
1 MB a second beyond that, and under a lasting full load about one segment in twenty is new until the bound is reached.

## Erasing

**The order is in the map.** The shards first take the process out of their states, and the map then says for each "nothing through this position".
A logged order would not reach a box that has dropped the shard, or that returns by a snapshot. The map has one such line for each shard, and no names.
Each lane notes on its own disk how far it has obeyed, so a disk from an old copy erases again by itself.

**Recycled files are the trap.** Beyond its end a segment or snapshot holds whatever the file held before, of any shard. So a purge trusts no file that
existed when it began. Live segments are retired by copying their needed entries forward, which the store could already do for a stopped shard.
Asking every shard of the lane for a snapshot would have needed them all to be running.

**Which shards.** Purging all would also remove the process's messages from its receivers' journals, but would write the cluster's whole state for each erasure,
and end every replay's reach. Only the owner is too few: its ancestors logged the process, and a split hands every idempotency key, with its reply, to both halves.
So it is all that stem from the same first shard, and any other that has one of its keys, as after a restore.

**A backup's packs** keep dead items for as long as half of each is live. The manifest therefore has each shard's erasure number, and a shard whose number
has changed is written afresh.

**What failed.** A lane at first reported every number below its pending erasure's as done. The simulator showed that false: a second erasure in
a shard replaces the first one's line in the map before that is finished.

## Measured

Five boxes with default settings on one busy 32-core machine, once. After 288 MB of other processes' inputs, a plain replay showed none of a process's events,
and `--at` showed its first in 1.1 s. With about 400 MB in each data folder, `tandem erase` returned in 2.0 s. Neither was measured at full size or under load.

## A copy that came and went

In one fault run `tandem erase` returned while a running box still had the input in a past journal. A shard had split 5 s before, and the box had been
taken out 1.5 s before. The logs do not show purges, so the cause of that run is inferred, and not proven.

Reading ruled out the padding of blocks, recycled files, paced saves and the files that a second purge skips. It left one hole, which 0.5.1 has too.
A box without a copy purges at once. If it then joins the shard, a primary that has yet to erase can send it the old entries. Only the copy remembered
that, and the eraser asked it only between rounds. So a copy that was dropped during a round left its entries in past files, and the box said that it had finished.
The simulator could not see this, since its disk forgot a dropped copy at once.

The eraser now asks at every sweep and before copies are dropped, and remembers the answer itself. Three gaps remain:

- That memory is lost if the host dies before the second purge begins. The store would have to note it on disk.
- A box's figures are up to a second old, so the command can see it as finished just after it was sent such entries. It then purges again by itself.
- The scrubber reads a snapshot at 2 MiB/s and keeps it open meanwhile, even if a purge has removed the file.
