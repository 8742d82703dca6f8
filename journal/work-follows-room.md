# Work follows room

**Problem.** On 24 machines, other tenants take up to five of a machine's eight cores. After a site's loss the longest waits, of 3 to 9 s, were behind a box that had lost 3.5 cores and still led six shards.
Yet there were 100 to 140 hand-overs in the 20 s after the loss.

There were three designs. Today's is [the third](#third-design-one-rule-heirs-and-spares).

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

## Third design: one rule, heirs and spares

### Why a robbed box led shards

**Wrong guess:** that no backup looks prompt from a late box. In the simulator the second design emptied a box whose links were up to 500 ms late. And on real machines a robbed box is hardly ever *late*: at 67% theft its lane's and its links' delays read 0 to 2 ms.
The resignations that it had sent may have been withdrawn claims, which use the same frame. We never reproduced the seven shards. Two other faults did show.

- **A robbed box was handed shards.** A lane that was late, or whose node was, tried any backup that had kept up. A box that leads nothing keeps up. In one run a box that had lost 4.5 cores got its only shard by a hand-over 0.9 s into the storm, and the longest wait, of 3.5 s, was behind it.
- **Receivers had to pass fixed thresholds,** for capacity, fullness and ease. With busy partners, simulated boxes of 18% capacity kept 1 or 2 of their 4 shards, and one later led 4.

So the rules for sharing, for shedding and for a late lane are now one, which only compares. The status says for each shard that a slowed box keeps why it does.

### What a box can do in a storm

These are four of the 16 survivors of one run. A lane's *cost* is the time for which it ran or waited for a core, divided by its primaries plus 8, and relative to the best box's.

| Theft: calm; in the storm | Primaries | Cost: calm; in the storm |
|---|---|---|
| 4%; 2% | 19 | 1.0; 1.0 |
| 16%; 11% | 16 | 1.6; 1.4 |
| 37%; 22% | 15 | 1.6; 1.3 |
| 64%; 64% | 1 | 2.4; 2.2 |

1. **A lane that leads nothing still has a third of the work,** since it logs 40 shards. So work is now all copies' traffic, with a primary's counted five times, and capacity is plain speed. The second design divided primaries alone by a capacity that fell to 10%, which magnified every flicker.
2. **Calm theft overstates a storm's** by about 15 points, unless it is very heavy. We take it that waking an idle core counts as theft.
3. **The calm cost foretells the storm's better than theft does,** with a correlation of 0.96 against 0.87. It also sees a slower machine, as the second row's was. It now lowers the capacity, but gives no leave to move, since a lane with few shards looks dear by its heartbeats.

### The parts

| Part | Why |
|---|---|
| A move must gain a fifth, for long enough to pay for itself | A great gain moves a shard in 50 ms, and a marginal one never. It replaces four timers |
| A lane is slowed only relative to its best partner | With equal theft, all lanes had begun to even out their ordinary differences |
| An idle lane moves nothing | A cluster with no load had made 331 hand-overs in 66 s |
| Traffic is averaged over 10 s, and was over 3 | In a storm a short box logs least, and so looked least strained (reasoned) |
| A primary names its heir | Members had each guessed at the inflow, and tossed a coin by the shard's number. Naming is free, so it can be exact, and is done before the storm |
| A primary calls a spare | After a site's loss a shard has two live copies. One box had 12 primaries at 58% capacity, beside a partner at 10% that could take none |

We replayed the stolen time of three real runs, which lost about a fifth of their cores, into 24 simulated boxes with 96 shards, on three seeds each. A site died in a storm. The middle columns each lack one part of the design as it first ran on real machines.

| | Second design | Third, as first run | Without heirs | Without calls | Without the cost | Third, today |
|---|---|---|---|---|---|---|
| Hand-overs in 17 calm seconds: mean | 32 | 24 | 24 | 23 | 19 | 22 |
| Spares woken in those: mean | 0 | 5 | 8 | 0 | 8 | 10 |
| Hand-overs in the 5 s after the loss: mean | 11 | 3 | 6 | 2 | 3 | 3 |
| Most primaries on a box, where the mean is 6 | 8 to 11 | 8 to 10 | 8 or 9 | 8 to 10 | 8 to 10 | 8 to 10 |
| The storm's p99, ms: median; worst | 137; 504 | 163; 216 | 257; 715 | 178; 485 | 137; 818 | 139; 546 |
| Its longest wait, ms: median; worst | 450; 1,164 | 452; 1,520 | 711; 1,371 | 499; 1,089 | 479; 1,596 | 305; 933 |

So the simulator shows fewer moves, and that heirs help, but no clear gain in the waits. The cost buys nothing there, where all machines are alike. Most of the calm moves that are left follow theft that really moved.

On 24 quick machines that lost 10% of their time, the first form waited **0.65 s,** against 1.66 s for b03520c9, which has the second design. With one box held to four cores it waited 1.15 s. Other changes came with it, so that gain is not all this design's.
There were 53 and 33 hand-overs in the calm 23 s. Those runs showed three faults, whose cures are in the last column.

| Seen | Now |
|---|---|
| Two sound boxes woke all 12 spares at once, unpaced, 1 s into the storm. Their partners were robbed, so we take it that they were called | A spare that the map has moved up is called only for a primary that is itself badly slowed. One that is wanted just in case waits until neither lane is pressed |
| The box with 12 primaries had nowhere to put them | A shard keeps copies with room in two zones beforehand. That costs loads with no fault, so it needs one member under 40% and another under 60% |
| A box with 50% theft and a tenth to spare kept 10 primaries while it loaded | A robbed lane that stays full loses a further quarter of its capacity |

**Wrong guess:** that no veto at all was needed. After all five boxes of a simulated cluster had lost 80% of their cores, one led nothing, and so looked best, while its nodes were still a second behind. It was handed shards and handed them straight back, over 100 moves in 7 s.
So only a robbed lane now hands over to a backup whose node is late, a shard that has come back stays for 1.5 s or more, and a partner's lateness is remembered for 2 s. That story now has 8 to 46 moves. The table is from before this.

With all of that, one run on other machines waited **0.79 s,** with the load kept on for 40 s. It had 59 hand-overs and no load in its calm 48 s, and 15 hand-overs after the storm. The slowest reading awaited a slow machine with 8 primaries, where the mean is 12.

### Commits that need a robbed box

A link's pace allows what the link delivers in about 35 ms. If the other kernel acknowledges after 150 ms, that looks like a queue, and each shard gets 64 KB in a round trip. A storm needs about six times that.
We first added the robbed box's delay to the pace's horizon. A model of the pace then still passed only 2 of 10 MB in its second second, since its estimate rises slowly. So the unpaced bytes grow instead, to 320 KB or more, while either end loses a quarter of its cores.
**That is not measured.** The simulator's links and the benchmark's short boxes acknowledge at once.

## What failed in the first two designs

| Try | What happened | The cure then |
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

## A robbed box in a simulated storm

Twelve boxes in three sites had 48 shards. Two boxes of the two surviving sites were robbed for 8 s, and then the third site died in a storm that takes a sound lane to about two thirds of its time. The figures are the storm's waits in ms, as means of eight seeds, with the worst seed in brackets.

| Theft | None | 35% | 50% | 65% | 80% |
|---|---|---|---|---|---|
| Shards that the two take over | 4 | 2 | 2 | 0 | 0 |
| Longest wait, with clients that stay at robbed gateways | 168 (183) | 226 (270) | 437 (566) | 603 (759) | 2,392 (2,758), and both are taken down |
| With clients only at sound ones | | | 283 (342) | 247 (553) | 1,073 (1,323) |
| The same with three spares | | | 365 (490) | 240 (265) | 1,212 (1,613), and both are taken down |

**Wrong guess:** that take-overs by robbed boxes were the bottleneck. A badly robbed box takes next to none, and leads nothing. Its lane is full with following alone, and it is one of three disks.
A mildly robbed one takes shards because that evens out the strain. With heirs forbidden on slowed boxes, the take-overs that we traced were all of shards whose two live backups were both robbed.

| Try, with 50% theft, on 16 seeds: longest wait | Two robbed | Two, and lanes 30% dearer | Four robbed |
|---|---|---|---|
| As it is | 442 (566) | 895 (1,187) | 482 (596) |
| A slowed heir's strain counts 1.3 times | 387 (518) | 910 (1,160) | 470 (557) |
| A spare is called when two members are under 60%, with no need for one under 40% | 442 (566) | 761 (1,187), for two loads with no fault | 481 (596) |

Each gains up to 15% on one load and nothing on the others, and the first design showed what it costs to crowd sound boxes. Neither was kept.
The simulator's nodes kept up here, so it missed [the wait for a robbed backup's replay](order-of-work.md#a-backup-on-a-robbed-box) that real machines then showed.

## A box that returns

`Room.ADeadBoxsBusyPrimaries*` has two shards that together take nine tenths of a lane. Their home came back late to both, or a box was taken down for a stuck lane, on some seeds.
The main cause is that story's scale. Its lanes take 800 µs for a kilobyte, but keep the usual window of 4 MiB, so one window of catching up is a turn of 3 s. On real machines it is about 20 ms.

| Window, on 200 seeds | 4 MiB | 128 KiB | 32 KiB, which is to scale |
|---|---|---|---|
| Not both back within 5 s | 25 | 0 | 0 |
| A box is taken down | 5 | 0 | 0 |

A second story has the window to scale, and demands both. **It is not the whole cause.** In one of 320 further runs the box was taken down 3.6 s after its return, and then another box was. That one was not traced further.

## What is left

- A box that returns counts its catching up as its shards' traffic, and so seems up to three times as strained for over ten seconds.
- A robbed box still follows 24 shards, for 1.5 of its 3.5 cores, and is one of three disks for most of them after a site's loss.
- A spare takes about 2 s to be of use, so a box that is robbed just before a storm still forces shards on its partners.
- Clients over HTTP, and the other languages' libraries, are not told of room or of missed boxes. No client returns to a box that it has left.
