# A deploy is checked and switched in slices

**Problem.** A deploy should add at most 100 ms to a client's wait. With `tandem bench --deploys 1`, clients waited 0.58 s beside 30 shards of 48 MB, and 3.7 s beside four shards of 100,000 small
processes. Their longest waits were otherwise 0.10 and 0.07 s.

**Where the time went.** The plan was to move the check to a *surveyor*, a node that loads a snapshot beside the shard. But the switch took as long as the check, since it converts every state again, on every copy.
No other node can do that. Once the switch goes in slices, the same walk serves the check, and a surveyor would be a second mechanism. [Backups](cuts.md#why-no-other-node-reads-a-cut) did not need one either.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who drives a walk | Ticks, as for a broadcast | Reasoned. It needs a rate, and no shard knows how many others share its cores |
| | **The gateway repeats its request, and the shard answers `Unfinished`** | Built. A walk goes at the pace of commits, so it slows under load. Four shards for each box go on at a time. `runtime/execute` needs no agenda for it |
| What changes during the check | Bind the shard from the start, as [the short check did](bugs/change-after-a-deploys-check.md) | Reasoned. A busy large state with a hook waits while its shard is bound, and that would now be for seconds |
| | Note each changed place, and go round again | Reasoned. More state and a test in each event, and under the grid's load it never ends |
| | **A pass that binds nothing, and then one that binds and tries only what has changed** | Built. Each process already has the second of its last event, so nothing new is noted |
| When a state is converted | In the walk alone, with its events waiting | Reasoned. The last process would wait for the whole walk |
| | At its next event alone | Reasoned. A scan would show old structs for ever, and a state could skip a module |
| | **At its next event or in the walk, whichever is first** | Built. The deploy ends only with the walk. A routine event pays one comparison |

A slice is counted in bytes that follow from the log, and not in time, because each conversion is a step that a `Park` may name.

## Measured

`runtime_benchmark --benchmark_filter=longest_entry` runs one primary with 100 readings in each entry. The figures are processor milliseconds, as the range of three runs on a machine that other work kept oversubscribed.
"Before" is protocol 8 in the same program.

| Shard | Longest entry of the check: before; now | Of the switch: before; now | All entries of both: before; now |
|---|---|---|---|
| 400,000 states of about 250 bytes | 1,280 to 1,540; **3.0 to 4.0** | 1,520 to 1,710; **1.3 to 2.1** | 2,800 to 3,250; 515 to 570 |
| 4,000 of 16 KiB | 28 to 29; **0.5 to 0.6** | 22 to 30; **0.6** | 51 to 59; 18 to 23 |
| 40,000 of 16 KiB | 271 to 286; **1.8 to 3.0** | 258 to 289; **18 to 31** | 539 to 560; 204 to 276 |

The one long entry in the last row was not traced. The others of that walk took 0.25 ms on average.

| Change, on the first shard | Gain by itself |
|---|---|
| Slices | The longest entry of the switch fell from 1,916 to 8.6 ms, and the sum stayed |
| The check tries only one small state of each type in a slice, if the types show that all convert | Its sum fell from 1,632 to 116 ms |
| The two types of a state are compared once, and not for each process | The switch's sum fell from 1,963 to about 450 ms |

**The price** is the deploy's length in commits: 601 for the first shard, where it was three.

On four real boxes, with four shards of 100,000 small processes at 100,000 messages a second, the two versions ran in turn. The new one had other changes too, such as three executing members.
The machine's load was 66 to 112 on 32 cores, and only the first run of the new version was left in peace.

| | Longest wait during the deploy, ms | Outside it | The deploy took, s |
|---|---|---|---|
| Before | 4,422, 5,048 and 10,422 | 721, 2,507 and 11,053 | 5.0, 5.3 and 8.5 |
| Now | **73**, 968 and 3,931 | **82**, 780 and 1,457 | 2.7, 2.7 and 10.7 |

## What is left

- One state is still converted in one step, so [a very large one](bugs/large-state-whose-struct-changes.md) stops its shard. A slice does not know that a hook is slow, either.
- With a hook, the second pass and the bound on trials are as costly as the old check was, if every state has changed in the meantime.
- A copy whose handlers have differed may have other slices. That is harmless, since no handler can see whether a state has been converted, and each switch first finishes the walk of the one before.

**Tests.** `LargeDeploy.*`, `LongJobs.*`, `Deploy.InSlices*`.

## A cold shard

With ten times more state than memory, a deploy cost 400 ms. A process that the check passed over counted only as a look, though it had to be read from disk first, so the second pass read a whole shard of 17,000 in one entry.
Each now counts by its size, cold or not, since a slice must follow from the log. These are three runs each of `longest_entry/17000` on a busy machine.

| | Longest entry of the check, processor ms | Its entries |
|---|---|---|
| Before | 21, 32 and 37 | 4 |
| Now | 2.4, 2.5 and 3.9 | 55 |

One run of the same load on a quiet machine then waited 127 ms in the deploy and 39 ms outside it. The deploy took 5.2 s. The old version was not run beside it.
