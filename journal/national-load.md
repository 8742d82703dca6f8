# The national load

**Problem.** The targets for 0.6.0 are set on one country's meters: 41 million processes with two timers each, and storms. The grid's generator could not drive that. It keeps a name and
accounts for each process, and a table of weights for all meters in every thread. The figures for 0.5.1 came from other loads of this kind, so no ratio to them would have meant much.

## Choices in the generator

| Question | Chosen | Rejected, and why (all reasoned) |
|---|---|---|
| How 3.3 million readings make 4 million messages | Each reading is reported, and one report in five is passed on | |
| Which readings yield a decision | Those where the meter's number and the reading's add up to a multiple of 40, so the client can await each | Counting at the feeder, as the relay does. The client then knows only how many are due |
| How to check 80 million timers | Each process compares `now()` with what it had set, and keeps counts that the audit reads | A record for each firing gives every meter an output, which is another load |
| How to make watchdogs fire in a short run | A lively meter's waits 5 s, so it fires when the meter stops being lively | With 15 minutes for all, no run would test one |
| The audit | An input to every process | A scan comes through one connection, and every part would read all of it |
| Who sends a storm's inputs | The connections that send the readings | A connection of their own would get only its fair share, which flatters the readings, and would add a producer to each meter |
| Measuring 0.5.1 | `--program`. The module asks nothing new of a node, so the same file runs on both | |

The generator took 200 MiB and 0.23 cores for a million meters. Nearly all of that memory is the C++ client's entry for each process that it has sent to. It has run with 8 million meters, and with three `--parts` on one machine.
Killing one meter during a run ended it with "has lost or changed its history", as it should.

## What it showed

All of this section ran on a 32-core machine that other work kept at a load of 20 to 110. Processor time is comparable within a table. Waits are mostly the machine's.

A million meters on five boxes, with three storms in 12 s, three times in turn:

| | 0.5.1, one spare | With cold processes and paced storms, two spares |
|---|---|---|
| Events for each core-second | 52,700; 61,100; 59,400 | 100,800; 102,300; 95,200 |
| Bytes for each meter, the empty cluster's 400 or so included | 6,298; 6,391; 6,496 | 1,932; 2,008; 2,032 |
| Steady p50, ms | 19; 53; 68 | 33; 37; 45 |
| Longest ordinary wait in a storm, ms | 75; 1,079; 1,610 | 75; 314; 2,043 |
| The audit, which wakes every meter, s | 0.9; 1.9; 1.4 | 3.3; 2.8; 5.9 |

That is 1.6 to 1.9 times the events, and the target was twice. No function has over 4% of the steady profile. Nodes take half of it, and their largest items are loads that miss the cache.

**The number of shards is the limit to watch.** With the same 550,000 events a second on five boxes, in one run each, 40 shards took 3.2 cores and 256 took 4.1. With 1,024 the cluster took 6.6 and fell behind.
The likely cause is that nearly every message is then a parcel of its own. The size at which a shard splits now grows with their number.

While 8 million meters were filled on about five cores, 10 shards became 26 in four rounds, which were 8 to 33 s apart. So splits lag behind a fill, and go on into the load: give a large cluster its shards when it is founded.
That cluster did not keep up with 83,000 readings a second, and the run was given up in its audit. `tandem status` took 14 to 64 ms throughout the fill.

## On a quiet machine

Six boxes of four nodes ran c3c9ba8, which lacks the changes of the next section. There was one run of each.

| | 0.5.1 | c3c9ba8 |
|---|---|---|
| 10 million meters, `--rate 300000`: the longest ordinary wait in a storm of inputs; of timers; of a broadcast, ms | 177; 222; 285 | **347**; 142; 192 |
| The same: events for each core-second; bytes for each meter | 69,000; 5,795 | 92,000; 1,306 |
| 4 million, `--fault kill`: the longest wait; events for each core-second | 705 ms; 75,000 | 131 ms; 113,000 |
| 40 million, with no spares: the longest wait; bytes for each meter | Not run | 129 ms; 1,114 |

The storm of inputs got worse, and misses the target of 250 ms. Presumably that is because each of its meters must now be woken first.

## Waking a meter at rest

Four storms of timers among 500,000 meters, with the three variants running side by side, three times:

| | Nodes' cores |
|---|---|
| As first built | 0.89, 0.90, 0.99 |
| Due processes' names and index slots are prefetched, timers load without two lists, moves are planned half as often, and busy processes stay awake for 10 s | 0.68, 0.72, 0.76 |
| The same, with glibc's thread cache raised from 7 blocks to 1,024 | 0.68, 0.69, 0.74 |

The four changes were not measured apart. The last also keeps this load's transformers awake between storms. Its purpose is that a stall of 3 s should not put every lively meter to rest just before the backlog arrives.
The allocator had 15% of the nodes' profile, so a larger cache looked like a sure gain. It gave 3%, and was left out.

## Late timers after a death

`tandem bench --load national --processes 41040000 --boxes 6 --nodes 4 --shards 192 --rate 500000 --seconds 30 --max-wait 60 --storms 1 --fault kill` failed its audit at d143f7a, with seed 1967702442: a timer was 30.134 s late.
With `--patience 120`, only to diagnose it, two runs passed with timers 23.7 and 18.3 s late, and one without the kill had 3.1 s. So the timers did fire, and the kill was what delayed them.

A quarter of that load, with shards of the same size on a quarter of the nodes, had timers 12 to 19 s late in three runs of four, on a busy machine. Each primary then printed its door and its backups' progress twice a second. That showed a chain of three faults:

| Fault | Cure |
|---|---|
| **Sound backups were loaded again,** up to five in a run, because their transcripts differed from the log's. A dump of both showed an audit's reply after a timer. When the guard sampled a timer or a message, the transcriber also wrote out the reply buffer, which still had an earlier input's reply. That could be of another shard, where an erasure would have missed it | Only an input's event logs a reply |
| A backup that replayed its disk counted as *behind*. After a death it was the only backup, so its primary held inputs back for the whole replay | It counts as not ready, as a woken spare already did |
| While inputs are held back for a lag, a trickle of them still passes. **No Tick did** | Ticks get up to a third of the node's time |

Backups make transcripts of their own only while their primary's node is 100 ms late, so it took an overload to show the first. The reload hid it, since every answer stayed right.
We had guessed the third, but with the waking spare as its cause. Our other guess, that the host had lost a request for a Tick, was wrong. So was the first guess at the difference, that one copy had found a handler too slow.

## A storm of inputs

It is bound by the nodes' cores, and ordinary readings on the same connections wait behind it. The profile is flat. Each change ran once beside the unchanged program, with six storms among 3 million meters, on a busy machine:

| Change | Share of the nodes' samples | Kept |
|---|---|---|
| Snapshots and moves prefetch resting records | `memmove` fell from 8.4% to 4.9% | Yes |
| glibc's thread cache holds 4,096 blocks | The allocator fell from 9.7% to 5.6% | No. Cached blocks would keep freed pages from going back to the system |
| A table of hints in place of the search for a process's habit | 1.7% and 1.8% | No. The search was not the cost |

A site's loss wakes spares half a second later, in the middle of the storm. e2743eb put each replay off, by up to 3 s, while clients waited for its node. Three pairs of runs had 6 million meters on nine boxes, on a machine that other work kept full.
The longest waits were 1.7, 2.0 and 0.5 s without it, and 20.8, 0.5 and 0.6 s with it. The worst run had a sync of 2 s. That shows nothing either way, so it was taken back. It deserves a trial on separate machines.
