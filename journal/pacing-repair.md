# Repair takes what readings leave

**Problem.** On 24 machines the longest waits, of 2.9, 8.4 and 9.2 s, began 12 to 15 s after a site's loss. Every shard was then given a new spare while the old ones still woke.
A copy aimed at 400 MB/s on links that carry 150, came from the primary, and was sent as fast as it was asked for, however pressed its source was.

## The decision

Each lane has one `Leeway`, with a rate for sending chunks, one for fetching them and one for replaying. Its only input is whether the lane is pressed. [`leeway.cpp`](../src/replication/repair/leeway.cpp) has its figures.
It replaces a window for checkpoints, a rule for a pressed lane's pieces, and three separate tests of pressure. A source holds fetches back in their order, and answers a probe with "not yet", so no frame changed and 0.6.1 can fetch from it.

A new member also fetches from a backup, and only once its lane's spares have woken. One spare reads its disk while another replays.

| Option | Verdict (reasoned) |
|---|---|
| The coordinator adds no joiner while spares wake | It needs a new report. A joiner that only logs is cheap, and gives commits a fourth disk, so its lane waits instead |
| Slow down when chunks' round trips grow | A source that holds chunks back would slow its receivers' other copies, and so spread its pressure |
| A fixed modest rate | A box on a wide network would drain ten times more slowly |
| A fixed least share | A slow handler can press a lane for good, and its spares' journals would then grow without bound. So it gets an eighth of the log's bytes |

The least rate was at first a sixteenth for good. A box that stood still for two thirds of the time then counted as pressed, and had not copied a state of 200 MB after a minute.
So the least rate now doubles for each 5 s that a repair is held to it, up to a half. The unit test that demanded a sixteenth for 60 s now demands it for the first second.

## Measured

These are single runs on 24 machines, and each has other changes too, among them an order of work in the nodes and primaries that follow room. The pacing was not measured alone.

| | Before (9b30d613, twice) | With the leeway (f4202e2f) | With one rest for each megabyte (cce4b9c7, twice, on slower machines) |
|---|---|---|---|
| Longest wait during the rebuilding, s | 2.9; 8.4 | 1.3 | Not taken apart. The storm's own were 5.9 and 5.5 |
| No copy is loading: half, 90% and all of the survivors, s | 26, 37, 43; 28, 34, 35 | 20, 36, 57 | 15, 38, 62; 13, 24, 28 |

**The target of 15 s is missed.** A survivor wakes 12 spares, each for 0.4 core-seconds of loading and about 0.65 of replay, so it needs 13 core-seconds. Sound boxes were done in 14 s. The last ones had lost 3 to 4 of their 8 cores.

**Wrong guess:** that those were slow because they gave way. One had loaded nothing after 18 s, and was still reading its disk. The reader slept before each of a shard's thousands of entries, which probably took milliseconds each there. It now rests once for each megabyte.

**Two more causes were found later.** A pressed lane waited 5 s before each spare, and now waits only before the first. And the least rate rose only while the lane was pressed, and fell again in each gap, though the rate itself stayed at its floor.
With the first cure alone, sound boxes were done in 10 to 14 s on quick machines. Those that lost 44 to 53% of their time took 32 to 52 s, and replayed for 13 to 24 core-seconds in place of 5, since their logs grew meanwhile. With both, one run on other machines had half, 90% and all of the survivors done by 12, 24 and 24 s. Its boxes lost less time, so that does not show what the second cure gained.

## A copy that would replace a slow member

**Wrong guess:** that no client waits for a copy while the map shows three complete members. On 24 machines one of the three had lost five cores, and took a shard's log at a third of its rate.
The shard was given a joiner, so its commits were quick again, and nothing slowed its inputs. But an acknowledgement needs three logs that reach back to a snapshot, and waited 14 s, while the joiner waited for its turn.

Only the primary sees this. Once a committed entry has been unsaved for 0.4 s, it sends the members `CopiesAwaited`, and their lanes stop pacing that shard. Calling the slow member incomplete would need no frame, but elections rely on that word.
In the simulator such a joiner had its copy after 0.4 s, against 7.1 s under protocol 10, which lacks the frame. It has not been run on separate machines.

## Other boxes' pressure

A lane knew only its own pressure. Sound boxes began 9 to 11 loads within 5 s of a storm, while inputs still waited 2 to 5 s on others, and so did robbed boxes that led nothing.
Lanes now tell their partners when they are pressed, and a lane begins no wake for 2.5 s while one of those is. A slowed lane waits 5 s. The gain was not measured alone.

## Loading and saving

A shard of 210,000 meters has a snapshot of 50 MB. On a busy machine saving it took 0.18 core-seconds and loading it 0.31. The replay is bounded by a snapshot that falls due after 1.6 s of a node's work.
So **the target of 0.3 core-seconds with the replay is missed,** and nothing was changed. No function has over 7% of a load. The allocator has 17%, and varints and the walk over the records 12%. A third of a save is first touches of memory and copying.
Users' states hold pointers, so only saved bytes could be loaded by copying, and [those cost every event 55% more](flat-records.md#options). A replay of 0.1 s would need a snapshot every 4 s.

## The spares' snapshots

| Coder, on chunks of 128 KiB of that snapshot | Leaves | Packing, ms | Opening, ms |
|---|---|---|---|
| **LZ4, as between zones today** | 59% | 113 | 18 |
| Zstandard, level -5 | 56% | 128 | 40 |
| Zstandard, level -1 | 51% | 184 | 45 |
| Zstandard, level 3 | 50% | 485 | 47 |

About 100 of a record's 238 bytes are random, so no coder leaves much under 43%. Zstandard would save 4 MB for 0.1 s of the lanes' time, and the lanes are the limit. It was not taken.

| A checkpoint every (reasoned) | Bytes for an event, with two spares | A survivor's waking, core-seconds | Longest replay, s |
|---|---|---|---|
| 24 s | 60 | 9 | 0.65 |
| **47 s, as today** | 31 | 13 | 1.3 |
| 94 s | 15 | 20 | 2.5 |

Sending them half as often would put the 15 s out of reach on every box, and a shard's 5 s at risk on a short one. So the period stays. One waste is gone: each copy's snapshot falls due at its own times, and a new primary took that to mean that the spares' fresh ones were due too.
Now only those from the first half of that stretch are. Its gain was not measured.

## Why the last spares and joiners are late

These are the counters of one run on 24 machines, in which fourteen survivors had woken their spares by 20 s and one by 22 s. The last had lost over half of its cores, and was not done after 64 s.

| A survivor that woke twelve spares | Quick and sound | Slower | Lost 2 cores | Lost 4 cores |
|---|---|---|---|---|
| Its first load began, s | 2 | 2 | 6 | 16 |
| It read its journal meanwhile, MB/s | | | 39 | 23 |
| It replayed, in cores at most | 1.5 | 1.4 | 1.3 | 0.95 |
| Core-seconds of replay; of loading | 4.7; 5.0 | 13.1; 5.4 | | |
| All were awake, s | 8 | 19 | 22 | Not by 64 |

1. **A robbed box reads its journal at the least rate.** Its disk took 0.7 ms for a write. But `DiskSlack` times a write by the clock, so we take it that a writer without a core passes for a slow disk.
   The floor of 16 MB/s for a lane, less its spares' snapshots, is what it read. Lifting that would give the same box more to do while commits wait for it, and only real machines could show the balance. It was left.
2. **A sound box is bounded by its work,** of 10 to 19 core-seconds, while two cores or so stay idle. That run's longest wait, of 0.66 s, already fell among the wakes, so they were not hurried.
3. **The joiners that waited for a minute were the robbed box's.** A new member fetches only once its lane's spares have woken. Each such joiner also takes one of the two turns that the coordinator allows its shard's primary,
   though it fetches from a backup. That would explain why three other boxes still lacked copies after 64 s, when most had all theirs by 40 s.

The branch `more-joiners-at-once` drops the primary's turns, since both ends of a copy now keep to their leeway. In the simulator, twelve boxes lost a site. These are means of four seeds:

| | As it is | Without the primary's turns |
|---|---|---|
| Every shard has four complete members, s after the loss | 26 | 20 |
| Waits meanwhile: p99; longest, ms | 47; 120 | 68; 157 |
| With one box robbed of 65%: s | 29 | 25 |
| Waits meanwhile | 82; 334 | 106; 289 |

It buys time at risk with readings' waits, and has not run on real machines, so it is not merged.

## What is left

- A load's first piece checks and walks the whole snapshot, which holds its node for about 25 ms.
- A spare could be sent only the bytes of each record that have changed, which we guess to be a quarter. Its source would need the spare's earlier snapshot.
