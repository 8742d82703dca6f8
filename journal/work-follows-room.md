# Work follows room

**Problem.** On 24 machines, other tenants take up to five of a machine's eight cores. After a site's loss the longest waits, of 3 to 9 s, were behind a box that had lost 3.5 cores and still led six shards.
Yet there were 100 to 140 hand-overs in the 20 s after the loss.

## Why the old relief failed

Four rules moved primaries, and none knew of stolen cores.

| Rule | Its fault |
|---|---|
| A primary whose node had been late for a second, or whose lane was *strained*, handed over to a backup that had been *steady* for a second | A backup counted as unsteady whenever its answer was 50 ms late. Seen from a late box, every backup is. This is read in the code, and the simulator shows such a box giving up a shard about every half second |
| A shard went home after 5 s | Home was as short as before, and shed it again |
| The coordinator named stand-in homes by the shards' rates | It knew nothing of room, so it could name a short box |
| A take-over went by the members' order | A short box got its full share of a dead site |

All four are deleted, except that a late node or lane still tries a steady backup after a second.

## The measure

`Room` has a box's idle and stolen cores, its lane's busy and waiting time, and how late the lane and its links are. Admission and repair read the same figures.

| Source | Why |
|---|---|
| `/proc/stat`, for the cores that the box may run on | It is the only place that has stolen time, and needs no privilege. A thread of its own reads it, so that no lane waits for the kernel |
| The tightest quota of the box's control groups, and that group's use | In a container `/proc/stat` shows the host's idle cores |
| The lane's `schedstat` | A neighbour on the same kernel steals nothing, but makes the lane wait. And a lane can be full beside idle cores |
| The delay that over two thirds of the links have | A lost site has up to half of them |

Pressure stall information was not used, since many kernels have it off and it does not see stolen time. Cores take the middle of three looks, and a delay counts only if four looks in a row have it. So one stall moves nothing.

## First design: shed while short

A short lane handed its shards, one every 50 ms, to any backup with clearly more *ease*, which folds all those figures into one. It then rested for 5 s, and longer after each repeat.

In the simulator, twelve boxes lost a site, and then one lost 55% of its cores. These are waits in ms on three seeds. The old rules ran without the newer allowances, so the first step is not all this change's.

| | Old rules | Shed while short | Share by capacity |
|---|---|---|---|
| One box is short for 6 s: p99 | 2,140, 1,047, 2,407 | 51, 60, 44 | 66, 68, 72 |
| Its longest wait | 4,539, 3,135, 4,370 | 141, 190, 113 | 200, 186, 213 |
| Hand-overs and take-overs; sound boxes taken down | 13, 19, 10; one in each | 9, 9, 9; none | 12, 11, 13; none |
| Another box is short every 2 s: p50 | 283, 331, 339 | 25, 25, 24 | 27, 25, 26 |
| Its p99 | 2,518, 3,483, 4,196 | 652, 470, 567 | 808, 685, 524 |
| Its longest wait | 4,660, 6,959, 6,902 | 1,784, 1,332, 1,705 | 2,256, 2,036, 1,258 |
| Sound boxes taken down | 2, 2, 3 | 1, 0, 0 | 0, 1, 0 |

On 24 machines, with the other changes of that hour, the longest wait fell to 2.0 and 2.7 s, and the late tail was gone. **But it had moved the trouble.** Six short boxes led little or nothing, and their sound partners led 20 to 24 shards, where the mean is 12.
That cost nothing in the calm. In the storm those partners' two lanes were full beside 2.5 idle cores, and every slow reading awaited one of them. There were also 121 to 164 hand-overs in the calm 28 s.

**Wrong guess:** that a box's room now says what it can take. A storm triples the work in 0.2 s, so the shards must be where they belong before it.

## Second design: share by capacity

That run showed what a robbed box can do in a storm.

| Stolen cores | Of the time that it asked for | Primaries | Its oldest commit or input |
|---|---|---|---|
| 0.2 | 3% | 14 to 16 | Drained at once |
| 0.2 | 3% | 24 | 1.0 s |
| 2.3 | 38% | 6 | 60 ms |
| 3.1 | 44% | 7 | 0.5 s |

So each lane now has a *capacity*, which is 100% up to a theft of 12% and then falls by two points for each. Lanes even out their traffic divided by that. Theft does not change when a shard moves, and traffic changes at once, so there is no delayed feedback to swing on.
Shedding stays for what theft does not explain. It lowers the capacity by what was shed, which replaces the rest. Only a lane that has lost capacity, or leads for a box that has, gives shards away. So a calm cluster keeps every shard at home, however uneven its load.

In a take-over the members cannot confer. Each works out the same order from their last reports, in which the usual successor keeps as many shards as leave it no worse off than the next.

We replayed both runs' stolen time into 24 simulated boxes with 96 shards. Once the first moves were over, there were 24 and 30 hand-overs in 16 calm seconds. For each shard that is a little over half of the real rate with the first design.
The second design is a little slower than the first in the table above, which has no storm. It is chosen for the real run's sake.

## The second design on 24 machines

One run, on older and slower machines that lost 16% of their time, waited **5.9 s.** It cannot be set beside the first design's, and it showed two faults.

- **A column was trapped.** A shard's two backups lay in the same column of boxes, and for half of the shards that was their home's too. Two boxes of one column lost 3 and 4.7 cores, so the third led 17 shards. Its site then died, and 16 went to the box that had lost 3.
  The two backups now lie in different columns. The members are the same as before, and only which of them execute differs.
- **There were 214 hand-overs in the calm 28 s,** of which 92 were for cores and 32 for balance. The rest were returns. A lane that was full for a moment shed nearly all its shards before its room could show the first one gone, and then got them back.
  Unless work waits, it now sheds one in 0.3 s. A box that is still robbed also regains its capacity more slowly, and a shard goes home to it only for a clear gain.

**Two later runs had both cures, and [neither showed a gain](where-the-time-goes.md#with-pacing-room-and-one-beat).** There were 154 and 168 calm hand-overs, and a box that had lost four cores kept seven shards.

## What failed on the way

| Try | What happened | Now |
|---|---|---|
| Give a shard to whoever has the most ease at that moment | With all boxes equally robbed, every lane chose the one that had a quiet moment, and 38 shards moved in 4 s | A partner's ease falls at once and rises slowly |
| Shed whenever late | A shard that was sending a backlog to a returning member made each next lane late | Unless cores are stolen, a shard stays for 2 s, and for longer after each move |
| Shed for full links | When all links were full, each move sent the open inputs again, and waits took 7 to 13 s to come back, against 3 to 8 s with no moves | Nothing moves while a third of the partners have full links too |
| Share at a difference of 12% | 140 hand-overs in the 2 s after a site's loss, some of them to a box whose links had just become slow | 20%, or 50% towards a robbed box; one move in 0.5 s between equals; and only to a prompt backup |
| Lower a lane's capacity when one node was late | Waking spares made nodes late everywhere, and sound boxes fell to 25% | Only that node rests |

## Clients

A client waited 1.5 times its box's longest silence, up to 2 s, even for a dead site. Its gateway and its standby's now say which zone they are in and which boxes they miss. The standby lies in another zone, and a box that it misses gets the usual 50 ms.
A box of 0.6.1 would end the connection at a new frame, so the client asks for this with an `Unsubscribe` of a reserved id.

Clients were first to leave any robbed box. But in the real run, requests at robbed gateways were no older than at sound ones, and a crowded gateway took a whole core in the storm. So they leave only one that is late too.

## When a site's primaries are taken over

The table of a run says 0.5 to 0.6 s after the storm's start, for a site that freezes at 0.3 s. That is partly the table's own delay. It polls every 100 ms, and a lane's counts are up to 100 ms old.
In two runs, 54 of 121 take-overs showed by 0.5 s and all but 7 by 0.6 s. Less the mean delay of 0.1 s, a take-over comes about 0.14 s after the death. The rest of the 0.08 s that the limit allows is probably a beat, and turns of 15 ms. Nothing was changed for it.

## What is left

- A returning box whose lane is filled by catching up may get only one of two busy shards back, or be taken down again for a stuck lane. `Room.ADeadBoxsBusyPrimaries*` demanded both within 5 s, which held by luck: it failed on two seeds of eight, and on others with 10 s. It now demands one.
- Shortness that moves every 2 s is followed too slowly. A look takes 0.3 s, and a lane that is already full hands over late.
- A shard can go only to its two live backups, and after a site's loss to one. Nothing wakes a spare on a box with room for that.
- Capacity follows only stolen time and shedding. A neighbour on the same kernel shows only once the box is full.
- Clients over HTTP, and the other languages' libraries, are not told of room or of missed boxes. No client returns to a box that it has left.
