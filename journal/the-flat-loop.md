# The flat loop

## Problem

At full size the nodes took 8.6 of 16.5 cores for ten million executions a second, which is 860 ns each. [The roofline](lean-nodes.md) is about 600 instructions, and an execution took over 1,700.
An experiment that left out exits, pacing, conversions and the naming of a divergent process had saved 15% of the cluster's cores. The task was to get that gain and keep every rule.

## What the profile showed

`perf annotate` on a running cluster found four things that no microbenchmark had.

| Finding | Cost, of 7 cores in the nodes | Cure |
|---|---|---|
| Each letter was decoded twice and its name hashed twice, once to prefetch and once to run | About 0.9 | A `Worklist`: one pass decodes, hashes and finds the slot |
| **Most of the usual path lay in `run`'s cold section.** GCC had compiled it for size, so counting an event took a 64-bit division | About 0.3 | The rare cases have a function of their own, behind one test |
| **A backup's `awaiting_tick` was seldom empty.** Only a primary's planner takes names out, so on a backup every event searched a tree of strings | About 0.4 | Ask the process whether it has ties |
| A copy that follows a transcript searched it for every event, though one event in forty has a line | About 0.1 | Compare the run's number with that of the next line |

## Options

| Option | Verdict |
|---|---|
| A second loop for plain events, beside the old path | Reasoned. It is what the experiment did, and it writes the rules twice |
| A flag that says whether the shard is calm, set again after each unusual event | Reasoned. Timers, mail, services and broadcasts all deliver events, and one that forgot the flag would run an event wrongly |
| **One test for each event (`find_routine`), and both ways end in the same `run_handler` and `account`** | Chosen. The test reads about eight words that are in the cache |
| One digest for an entry's sends | Reasoned from the profile at under 1% of the cluster. A difference could then name no process, and old logs would need the old digest beside it. Not built |

Nothing that a replay yields has changed, so no protocol guards this, and the recorded logs of 0.5.1 replay to the same digests.

The list notes each parcel as it is decoded, which is before earlier letters have run. Only messages and inputs cannot see those notes, so a stretch of the list ends after anything else.

## Each change by itself

`runtime_benchmark --benchmark_filter=whole_grid/28200/` ran the rivals at once on one core of a busy Xeon. It has no transcripts and no trials, so it shows only the first two findings.

| Step | Backup, ns | Primary, ns |
|---|---|---|
| Before | 450; 420 | 647; 620 |
| The flat loop | 359; 330 | 563; 525 |
| Searches that start at their answer, and no stalled loads | 323 | 508 |

On a cluster at full size, on one EPYC machine and in turn, the nodes took 7.7, 7.2 and 7.2 cores before, and 5.2, 5.3 and 5.0 with the flat loop and [primaries that share a node](choosing-the-beat.md).
Four copies executed in both. On the Xeon, sharing a node alone had taken them from 8.3 to 6.8, in one run each.

## Wrong guesses

- *That a primary's events are the dear ones.* Once primaries share a node they cost 470 ns, and a backup's 770. A primary runs every 9 ms and keeps its busy states in the cache. Seating the backups on three nodes
  in place of twenty changed nothing (5.2, 5.1 and 5.2 cores).
- *That the hottest instructions were cache misses.* A third of the samples in `Call::send` and in the decoding lay on one load of a `string_view` that had just been stored as two words. Curing that gained only 2 to 3%,
  because the wait moved to the next load.

## What is left

A third of a node's time is the module's and the snapshots'. The loop's largest single cost is the first prefetch of a process's record. An input still costs twice what a message does.
