# One form for a process, and processes on disk

## Problem

A meter of 130 bytes with two timers took 5,800 bytes over its copies in 0.5.1, and all state had to fit in memory. Forty million such meters would take 230 GB.
A process could [rest](idle-processes.md) as bytes, but a timer, a record, a kept reply, a watch or 512 bytes of state each forbade that, and every real meter has a timer.
The second timer alone cost about a kilobyte, in two trees and a hash table. Resting also had an encoding of its own, beside the one that snapshots and backups use.

## Options

| Option | For | Against | Verdict |
|---|---|---|---|
| RocksDB | A well-kept library | A trial outside Tandem took 53 to 65 µs of processor time for a cold event, against 10 for plain files. Its threads would share a heap with users' code, and the simulator could not run them | Not built |
| Durable files by hash with a manifest, which are also the snapshot | Cold state is written once, and lies on a disk once. A restart reads only directories | It replaces the lane's snapshots, spares' checkpoints, copying and erasing all at once, and puts a new format under every promise. Ticks would have to name their processes | Not built. It stays the next step if disk space or restarts become the limit |
| A file mapped as the heap of resting processes | Very little code | The kernel writes every changed page whether memory is short or not, and a budget cannot be kept. Reads cannot be batched | Reasoned only |
| Slots of fixed sizes, written in place | Needs no cleaning | Each eviction is a random write of part of a page | Reasoned only |
| **Immutable runs in each node, of which the oldest go to a file that is only a cache** | No format, frame or promise changes. Damage costs a reload, never data | A box holds cold state twice, in snapshots and in the cache. A copy reads its whole snapshot before it runs | **Chosen** |

The record in a run is the snapshot's own. So a snapshot or a backup of a process at rest is a copy of bytes, and loading one runs no code of the user's. Splits move addresses, and both halves share the runs.

**Names stay in memory.** The plan was 12 bytes for a cold copy, with only a hash of the name. But a split needs each name's point, a broadcast and a listing need its prefix, and a snapshot's checksum needs it whole.
Each would then read the whole shard, on every shard at once. With the name a cold copy takes about 50 bytes: 15 for the name, 4 for where that lies, 5 to 11 for the index, 12 for its record and 9 for its timer.
That misses the target of 100 bytes over three copies by half. For 41 million processes on 24 machines it is 260 MB a machine.

**Timers.** The tree of pointers could not hold a process at rest. Each process now has a 64-bit rank, its time and 11 bits of its id, in a tree of minima with 16 children to a parent.
A Tick wakes those up to its rank and sorts them by their true keys, so old logs replay unchanged. A coarser time alone would have woken a whole storm in one Tick.

**Expiry.** A sweep changes a process whose replies or records have expired, and it must do so on every copy at the same entry.

| Option | Verdict |
|---|---|
| Apply the missed sweeps when a process wakes | It gives the same state, but a copy on which the process rested would leave it out of its next increment. Two copies' checkpoints would then differ, and a loaded copy would have replies that the others lack |
| Wake all that are due in the sweep's entry | A tenth of a shard at once, reasoned at 0.3 s on disk |
| **Visit a few with each entry, and wake only those whose two-byte mark is due** | Chosen. It is the one change to a replay, and waits for protocol 9 |

**The budget** belongs to a box, and primaries crowd into a few of its nodes. An equal share for each node would have sent the benchmark's grid to disk with three quarters of the budget unused (reasoned).
So each node may grow into all that is left, and once nothing is, each gets the same share of its need.

## Results

One run each, on a quiet machine of 32 cores at c3c9ba8: `tandem bench --load national --boxes 6 --nodes 4`. Every answer was checked. 0.5.1 was driven by the same generator.

| Meters | Version | Bytes for a meter, hosts included | Events for a core-second | p99, ms | Longest wait, ms |
|---|---|---|---|---|---|
| 4 million, and a box killed | 0.5.1 | 5,947 | 74,600 | 217 | 706 |
| | This | 1,672 | 112,900 | 68 | 131 |
| 10 million at `--rate 300000`, and three storms | 0.5.1 | 5,795 | 69,100 | 39 | 285 |
| | This | 1,306 | 91,600 | 52 | 347 |
| 40 million at `--rate 500000`, with `--spares 0` to fit the disk | This | 1,114 | 100,000 | 80 | 129 |
| 10 million at `--rate 60000 --memory 300MB` | This | 453 | | 44 | 60 |

At eb4024e the first shape took 2,003 to 2,068 bytes in three runs. Busy processes had been given 10 s in place of 3 before they rest, but that was not shown to be the cause.
The gain in events includes [the flat loop](the-flat-loop.md) and [the spares](spares.md). On a busy machine, before this change, a quarter of a node's profile under this load was the two trees for timers.

A million meters of 2 KiB at `--rate 30000` are ten times a budget of 110 MB:

| | All memory, MiB | Nodes' cores | p50; p99, ms | The audit, which wakes every process |
|---|---|---|---|---|
| No budget | 8,160 | 0.93 | 19; 35 | 0.7 s |
| The budget, with the kernel free to cache the files | 1,970 | 0.97 | 19; 30 | 1.8 s |
| The budget, with the files dropped from that cache every second | 2,020 | 1.59 | 22; 48 | 30 s |

The last row is the honest one for a machine that lacks the memory. Its p99 is over a third higher, against a target of a fifth, though it counts the cold meters' readings too.
Its audit made three million reads in 30 s, and this kind of disk gives 90,000 a second, so that is the disk's limit.

## What failed, and wrong guesses

- **Reading ahead within one entry is not enough** (reasoned). A node with dozens of shards gets thousands of tiny entries a second, and would wait once for each. It now looks through all waiting entries first. That was not timed alone.
- **On a machine with no free core, cold runs waited 6 to 8 s** where warm ones waited 0.2 s. Samples of the nodes showed seven times as long waiting for a core as for the disk, and each read gives up the core. The quiet machine did not show it.
- **Freeing disk blocks can wait for the disk.** Nodes were seen in discards. So freed pages are now wiped only for an erasure or a dropped shard, and one at a time.
- **A snapshot in the order of places reads every cold record singly.** It now takes them in the order in which they lie. Eleven tests then failed, because they compared snapshots' bytes. The rig sorts the records first.
- **Two kinds of process were thought too rare to need rest:** one that has ended and still has its records, and one that was once paced. A test by someone else showed a mass exit pulling 207 MiB into a budget of 20, and one burst of inputs pinning a process for good. Both now rest.

## Left

- Deleting a producer, and listing producers where processes have several, still read a shard in one entry. So does a split while a backup or scan is reading that shard.
- A parked process never rests, so a deploy that parks millions could fill memory.
- A backup reads every process, changed or not.
- A node that dies must free its file before its host hears of the death. That seemed to take 0.2 s for 180 MB here, and was not timed with a large file.
