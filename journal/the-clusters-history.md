# One history, also of the times when nothing could be written

## The problem

The dashboard charted only what its own tab had seen, and each box kept its own timeline in memory. Ten minutes after an outage of 8 s it showed nothing,
and it called one of 19.8 s "4.64 s". Nothing said who had killed a process or made a token.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| In the map | It is written whole and synced by every box at each change, and cannot change in an outage |
| In a shard | It can be neither written nor read in an outage, which is when it is wanted. Each box would need a queue on its disk anyway, and restores and splits would have to know of it |
| Each box keeps its own, and a reader asks them all | The story changes with who is alive, and a day of charts is 576,000 points on 400 boxes |
| A value whose copies merge in any order | Chosen. It needs no agreement, so a box can add to it at any time |

Each box tells the coordinator its news once a second and gets everybody's back, so the cost is two small frames a second for each box.
A digest finds copies that differ, and those two exchange everything. It has not been measured on a large cluster.

## Record when it served, not when it did not

A box that refuses clients cannot tell an outage from being cut off, and in a blackout nobody records anything. So boxes record the periods in which they
*served*, and an outage is a gap in their union. That one rule covers a blackout, a frozen majority and a lone box that is cut off.
For the same reason a wait counts only from when its box began to serve: a box that thaws finds requests as old as its sleep, whose clients left long ago.

On five boxes of one machine, with a client that kept trying:

| Fault | The client waited | The history said |
|---|---|---|
| Three boxes frozen | 6.01 s | 6.21 s |
| Every box killed | 3.45 s | 4.03 s |

A blackout reads long because the last period is saved only once a second.

## What failed

Operators' actions at first went through the coordinator like all other news. The first test on a real cluster killed the coordinator, which had taken them,
within a second, and wiped it: they were gone. An action now goes straight to every box.

## Processor time for each process

`top` sorted by events a second, so it listed a slow handler's busy neighbours. Reading a clock around each handler would cost every event. A node already
has a timer that fires after each 10 ms of processor time, to catch endless loops. It now also notes whose handler it interrupted, in a ring of 5 s.
That adds nothing to an event or a process's record, and resolves 0.2% of a core. Backups sample too, but only the primary's figure is shown.
