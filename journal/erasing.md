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

A first cure had the eraser ask at every sweep and before copies are dropped, and remember the answer itself. Three gaps remained:

- That memory is lost if the host dies before the second purge begins. The store would have to note it on disk.
- A box's figures are up to a second old, so the command can see it as finished just after it was sent such entries. It then purges again by itself.
- The scrubber reads a snapshot at 2 MiB/s and keeps it open meanwhile, even if a purge has removed the file.

## A joiner begins after the erasure

| Option | Verdict |
|---|---|
| The command looks twice, and a box with a new copy does not count as finished | Reasoned. A joiner can pass the entries on, so no fixed number of looks is enough, and a map that keeps changing would never give a last one |
| Every joiner of such a shard purges again | Reasoned. The map keeps its lines for good, so each repair would rewrite journals |
| The primary withholds the entries | Reasoned. After a restart it does not yet know that they are committed, and a primary of 0.5.1 would still send them |
| A copy begins at the erasure's position as soon as it is made | Reasoned, and unsafe. A claim knows a bad disk by its empty log |
| **A backup with an empty log begins it there, when it first hears a primary** | Chosen. That is just what happens if the primary has erased first. It then fetches a snapshot from at or after that position |

The map's position is committed, so it is in every later log unless a fork has lost it. A fork, and a claimant that splices a log from disks, can still need the erased entries.
For those the memory moved from the eraser into the store. Storing such an entry takes the purge back, the journal's next write waits until the note on disk says so,
and the lane sends its figures at once.

The leak was harder to stage than to find. A primary trims its log in memory as soon as all members have it, and then a joiner gets only a clean snapshot. The story that fails
restarts the members while one is away, so that the primary has the log from its first entry.

The scrubber now opens a snapshot for each piece, and so also stops at once when the file is replaced.

On real clusters of five to eight boxes, 154 erasures ran beside joins, drains, splits, blackouts, and boxes that returned with old or empty disks. No input was lost. When a command returned, no box had the bytes in a file unless the command had named it as away.
Most took under 13 s. Three took 27 to 30 s while the machine's syncs took over a second, and at least three took over 20 s in a run whose syncs were not timed.

## A box that is down and answers

Beside a box that was frozen for 0.5 s in each 0.9 s, [an erasure took 5 to 18 s](following-backups.md), and once over 30 s. The first guess was the spares' checkpoints, whose retries add up to 15.5 s. That was wrong.
In the simulator, with the same lag after a split and with no backup or deploy, the four sound boxes finished within 0.6 s on all 12 seeds. The lagging box was taken down. It finished after 17 s on one seed, and not within 60 s on the others.

A box that is down gets no entries, so it cannot save a state from after the erasure. Among five boxes nobody can replace it, so the map goes on naming it, and it must keep its files. Since it answers, the command waits for it.

| Option (both reasoned) | Why not |
|---|---|
| It drops its copy | That may be the copy from which `tandem recover` would go on, and on its return it would count as a bad disk |
| The command counts it as away | The promise is about running boxes, and this one runs |

So the wait stayed in 0.6.0. Such a box now [fetches a clean copy](bugs/erasure-waits-for-a-box-that-is-down.md).
