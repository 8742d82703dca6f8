# Storms take the time that a node has to spare

**Problem.** When a tenth of all meters woke by timers, ordinary readings waited longer than the storm's own work did. Each Tick woke 1,024 processes, every shard had one under way, and a node has dozens of copies.
So inputs took over 50 ms to run, their allowance halved again and again, and it grew back only slowly. A broadcast was worse in kind: it had to end within half a second, however large or cold the shard.

Two million meters on three boxes of one node, 30 shards, on a busy machine. There was one run of each, in turn, before processes could rest:

| Longest wait, ms | Ordinary readings, before | After | The storm's own, before | After |
|---|---|---|---|---|
| Inputs, which this does not change | 155 | 83 | 154 | 80 |
| Timers | 1,004 | 150 | 502 | 917 |
| A broadcast | 663 | 252 | 824 | 2,394 |

An earlier run of the old code, on a calmer machine, gave 137, 630 and 246 for the readings. The cost is in the last column, and in timers under lasting overload: the latest of the run, with its flat-out fill and audit, went from 0.6 to 1.9 s.

## The pace

| Option | Verdict |
|---|---|
| A fixed smaller Tick, or a fixed share of the node's time | Reasoned. It caps a load that is all timers, even on an idle node |
| The host holds Ticks back while inputs wait | Reasoned. The first Ticks of all shards still come together, and that alone halves the allowance |
| Halve the share when Ticks are far apart | Reasoned. A long beat looks the same as a late node, so large clusters would always have late timers |
| **Halve it when other entries are logged over 15 ms after the Tick was due** | Chosen. It needs no clock and no frame, and a long beat has no entries in it |

Work that gives way must not starve, since inputs can set timers faster than they fire. So the least share doubles with the lateness. The constants were chosen by reasoning, and not tuned.

A storm of inputs gets no such treatment. The cluster cannot tell them from ordinary readings on the same connection, so it must have the capacity, or the sender must use another connection.

## Broadcasts

A Tick now names the last receiver that it reaches. A count would have been shorter, but then the entry in which one process gets the message would depend on which others are alive (isolation.md).
The 256 turns alone were too coarse, at 4,000 receivers each in a shard of a million.

A broadcast may now take many seconds, so a small one cannot wait behind it. Each receiver first gets whatever the same sender broadcast earlier, as it already did before an ordinary message.

Arrival used to sort a string for every receiver. The names are now only dealt into their turns, and each turn is sorted when it comes up. That was not measured by itself. Ordering by the whole hash would have been quicker still,
but needed a second order and a second saved form beside those of 0.5.1.

**Still open.** A seventeenth broadcast finishes the oldest at once. So does a backup, unless only one is under way and that ends within 5 s. The cure is to keep pending broadcasts in cuts, and to press their sender.
