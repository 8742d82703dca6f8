# Snapshots that cost what changed

**Problem.** With no fault, and 1% of 1.5 GiB changing, snapshots wrote 9.3 GB in 90 s, and a 1 GiB shard paused its node for a second.
A handler that used a quarter of a core for a minute left a short log that took 18 to 31 s to replay.

## How to stand still without stopping

A snapshot must stand for one place in the log.

| Option | Verdict |
|---|---|
| Fork the node, and let the child write | Reasoned. It would hide even a huge process, but the simulator cannot run it, spilled mail is not copied on write, and a crash in the child needs its own handling. Changes must be tracked anyway |
| Let each process be saved at its own place in the log | Reasoned. Replay would have to skip events by process, and a backup could take no cut from it |
| **Write in pieces between entries, and save a process just before it changes** | Built |

The process table notes a change whenever it hands out a process that can be changed, at one bit for each place. Code that forgets to ask
the table would corrupt snapshots silently. So the runtime's test rig saves increments in pieces of 64 bytes throughout every story, and compares
each with a whole snapshot. Idempotency keys are records too, since a shard may hold 128 MiB of them.

The node used to map the bin and write into it. With handlers running between pieces, that would have let them scribble on a snapshot, so it now uses `pwrite`.

## Measured

`runtime_benchmark --benchmark_filter=snapshot`, once, on a busy 32-core EPYC virtual machine, with events between the pieces. Both times are processor
time. Before, all of a snapshot's work was one pause.

| Shard | Written | All the work, ms | Longest pause, ms |
|---|---|---|---|
| 1,200 processes of 16 KiB, whole | 19.7 MB | 7.4 | 0.8 |
| 65,536 of 16 KiB, whole | 1,077 MB | 363 | 8.3 |
| The same, after events to 1% of them | 11.7 MB | 13.6 | 1.4 |
| A million of 100 bytes, whole | 147 MB | 132 | 1.9 |
| One of 64 MiB, a string | 67 MB | 25 | 10.3 |

In a real cluster of three boxes with one shard of 500 MiB, the longest wait for a record was 813 ms in 0.4.0 and 171 ms now. That is one run each, on a machine with more
work than cores, and other changes lie between the two (`tandem bench --boxes 3 --nodes 1 --shards 1 --processes 32000 --large 0 --skew 1.6 --rate 30000
--journal-bytes 16000000 --seconds 25 --no-pin --consoles 20`).

One process is still saved in one call, and a change to one byte of it writes all of it.

**The hot path.** With two events in an entry, the first version was slower in all of three runs, by 5 to 23%. It read the fine clock twice and touched
two more cache lines for each entry. With the coarse clock and a prefetch, the medians of five runs were 1.88 million events a second against 2.01 with no
tracking on one node, and 1.09 against 1.06 on a thousand. Runs differed by more than that.

## When to write a new base

The node decides, since it knows what changed: once the increments would pass half of their base. Loading then reads at most about 1.5 times the state,
and saving writes about three times what changed (reasoned). Counting changed processes in place of bytes would have rewritten one idle giant for two busy dwarfs.

The journal's size used to be derived from the size of the snapshots. An increment's size is not known in advance, so that estimate is gone. Each snapshot that
the store asked for now runs up a debt, which the journal pays off at two thirds of a byte for each byte that it writes. Small increments keep the journal at its
least size, and large ones let it grow as before.

**Wrong guess.** We expected most of the benchmark's states to change rarely. By its distribution, even the rarest of its meters gets a reading about every five
seconds at full load, so nearly all change between two snapshots, and increments will save little there (reasoned; not run at full size).

## Snapshots that fall due together

At first a shard saved as soon as its node had spent a second on it. At full size every copy reached that second at about the same time, after the fill and again at
4 million messages a second. A thousand bases then went to one disk at 1.3 to 1.7 GB/s, its limit, and the p99 rose from 240 to 1,100 ms.

They now take turns in each lane, with a rest after each of a second for every 16 MB, or of four times as long as the save took. The rest is partly random, since lanes that
share a disk would otherwise stay in step. These saves also count against the journal's debt, so they take the place of other snapshots. The price is that a lane of 40 large
shards, all due, needs about 50 s to go round (reasoned; the cure has not been run at full size).

## A box that returns

The others keep 16 MiB of a shard's log in memory for it. Keeping more would stall the lane each time that buffer doubles. Past that, the box names the snapshot
on its disk and gets an increment to it. The source keeps what changed in each of 32 stretches of its log, and merges the oldest. In the simulator, a box that
missed changes to 2 of 60 processes is sent under a tenth of the shard.

That test first failed on one seed of three, with 854 KB of 1.2 MB. We blamed the release of kept replies, which the simulator does not even send. The dead box
had been a reader's gateway, and subscribing again had counted as changing 41 processes. Reads and subscriptions no longer do.

Base and increment then come from different copies, so the tables carry a checksum of which process is at which place, and of which keys there are. A copy that fails it,
or was ever found to differ, is sent a whole snapshot.

## Due snapshots once starved the journal's trimming

Snapshots that were only due were at first counted against the journal's budget for snapshots. Under the scenario `overload`, one slow shard saved more
than the journal wrote, so no other shard was ever asked, and the disks went from 1.1 to 2.3 GB in 45 s without levelling off. A run on a faster machine
had passed, and we took the failure for a slow start until a second one showed it. Now only a save that frees the oldest segment is counted.
