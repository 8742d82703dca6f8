# A sick box stands aside by itself

**Problem.** A box that lost packets beside another fault had cost up to 7.5 s, and each [rule of blame](busy-or-dead.md) had left a case. The targets are 1 s for a sick box beside a dead one, and 250 ms for any single fault.

## What five members had already cured

We first put 17 faults through the simulator, alone and beside a death that came with, before or after them. Each ran on ten seeds, with five boxes and a client on each.
With [two spares](spares.md), a slow or stuck disk beside a dead box cost only the death's 70 ms, where one spare gave up to 0.8 s.

**So the plan was a wrong guess.** We had meant to cure sick boxes by giving a member to a shard that cannot commit, but commits were no longer what waited.
The waits came from the primaries and the clients *on* the sick box, and they lasted until the verdict, or until the box had been out of touch for a second.

## Options

| Option | Verdict |
|---|---|
| A quicker verdict | Reasoned. It must cross the bad links twice, and a box that is cut off never hears it |
| A lane steps back when most partners are late | Reasoned. Under overload all would, and all clients would be sent away |
| The box plays dead | Reasoned. It is as simple, but gives up a vote that a shard may need |
| **A lane steps back when its kernel is sending again on most stalled links** | Chosen. A busy or paused peer's kernel still acknowledges, so only real losses count. It asks the kernel only about a partner that is late already |

It takes three bad links, since two faulty boxes explain two, and three quarters of all, since a lost zone explains half. A lane that stands aside reports no stalls, so no sound box goes on its word.
If two partners say that their links are as bad, the network is at fault, and it serves on.

| Longest wait in ms: the median and the worst of ten seeds | Alone, before | Now | Worst beside a death, before | Now |
|---|---|---|---|---|
| Cut off | 1,050; 1,061 | 150; 168 | 1,064 | 168 |
| Cut off for 0.4 s, again and again | 409; 420 | 150; 168 | 502 | 168 |
| Cannot send | 218; 282 | 215; 241 | 302 | 256 |
| Loses half its packets | 1,071; 1,096 | 169; 180 | 1,113 | 204 |
| Loses 20% | 891; 1,129 | 179; 204 | 1,686 | 256 |
| Loses 5% | 712; 1,039 | 237; **264** | 1,407 | 499 |
| Loses its large packets | 1,145; 1,174 | **271**; **338** | 1,284 | 388 |
| A stuck node | 1,027; 1,035 | **358**; **442** | 1,061 | 559 |
| A stuck lane | 577; 593 | **578**; **591** | 710 | 708 |
| One link is cut | 1,155; 1,201 | **1,151**; **1,190** | 1,193 | **1,192** |

Figures in bold miss the targets. Beside a second box that lost half its packets, or all large ones, a lossy or flapping box cost 0.4 s at most. A cut link cost up to 2.3 s.

**The price.** If the whole network drops out for over about 0.1 s, every box sends its clients away until it hears the others again. That used to take a second.

## The backstop

It is still needed where a line-up is short, as with one spare or after a wrong verdict. A primary that lacks a member and has committed nothing for 0.4 s says so. The shard then gets a joiner, and any former member that looks well.
With every verdict on stalls switched off, a stuck disk beside a dead box costs under 1 s (`StuckShards.*`).

Two seeds showed a primary whose stuck disk was excused, because it was taking a copy. Its shards went on committing, so no backstop fired, but it could save no map and missed a split for up to 13 s. Such a primary now hands over.

## What failed

| Tried | What happened |
|---|---|
| Padding every heartbeat from the first loss on | That is 100 kB a second, which stalled a narrow link and had its box taken down. Padding now goes every 125 ms |
| Letting in any box that has passed its trial for 0.5 s | Two lossy boxes took turns, with 22 failovers where a story allows 4. A box that several links have told against must now reach all, and have shown no losses for 2 s. Keeping it out regardless stopped a cluster for 8 s when a cut moved between sites |
| Handing over from every silent node | A box whose nodes were all late shed its shards and no longer held inputs back. That is overload, and is left to its own rules |
| Handing over only to a backup that has been steady for a second | After a death none has, so a stuck node still cost 1 s. Any backup that is ahead now does after 0.5 s |

The story of two lossy boxes then showed them condemning a sound box as silent, and displacing each other. A box whose trial shows losses now does neither.

## Real faults

`two_sick` plays twenty pairs of faults. These are single runs on a busy machine. They give the longest wait of a message or timer, since the HTTP clients add a second for each silent box that they meet.

| Seed 2, in seconds | Before | Now |
|---|---|---|
| One box loses half its packets, and another the large ones | 1.49 | 0.27 |
| One loses 5%, and another the large ones; twice | 1.12, 0.28 | 0.47, 0.07 |
| One loses 20%, beside a slow disk; beside a loss of 1% | 0.84; 0.67 | 0.19; 0.20 |
| One is dead, and another runs a tenth of the time; twice | **2.04**, 0.09 | **2.18**, 0.06 |

Two seeds that had broken the 5 s passed at load averages of about 90. Seed 302, with one spare, waited 1.6 s at most for anything. Seed 314, with none, waited 4.4 s, while a disk with slow syncs took its copies.
Seed 314 is not in the gate. With no spare its acknowledgements wait for a copy, which is a known issue that nothing bounds. Play it with `run.py play two_sick --seed 314 --spares 0`.
At a129a7a and 7f9c44e, seed 302 waited 4.1 to 4.3 s in five runs of six, and 2.2 s in one that was cut short. Each time a box had died, and another then lost its large packets. That is far from the aim of 1 s, and near the bound.

`growing` had been excused for waits of up to 16 s when two boxes were cut off during a split. With two spares it waited 3.3 s before this change and 1.4 s after it, in one run each. It is no longer excused.

**The storms.** Four of six [earlier storms](checking-spares-and-splits.md) had waited 6.5 to 8.7 s. That did not come again at load averages of 70 to 120. Four storms with splits waited 1.1 to 1.5 s, and two on the program from before this change 1.5 and 2.3 s.
In these the clients' own loop stalled for 0.7 s at most, where it had then stalled for most of each long wait. That points to the clients' starved process, and still does not prove it.

## The box says so

Seed 302 was played again with a log of each link's state. One run waited 4.0 s and one **7.9 s**, which breaks the bound. The first 1.2 s of that came before the faults, in a stall of all shards that is not explained.

| Time | What happened |
|---|---|
| 0 | b1 died. Three boxes had lately come and gone, so its verdict was put off by 0.8 s |
| 0.55 s | b2 stood aside, 0.15 s after it began to lose large packets, and so reported nothing |
| 1.0 s | **The sound b4 was taken down, for having waited on b1.** It had been cut off just before. Its old stalls still added up, and made it the box with the most bad links |
| 3.5 s | With three boxes left, b2 could neither stand aside nor be taken down. It gave way once b4 had been out for over 2 s |

The HTTP clients then spent one or two seconds on each box that did not answer.

**Wrong guess: that the kernel never timed out,** because small packets kept passing. It does, within about 50 ms. But a link that is dialled anew works until its next large packet, so the stalls came in pieces of 0.25 s, and took 1.7 s to add up to a verdict.

| Change | Why |
|---|---|
| A stall with a box that is silent or stands aside never counts against the box that waited | It ends the wrong verdict |
| A box that stands aside names itself in its report. It goes after 0.25 s of further losses, if a shard relies on it | With spares left nobody waits, and a verdict would only cost a probation |
| Such a box does not count as a sound holder | The dead box's verdict is then not put off |
| Links are tried with padding as soon as one is 60 ms late | The sick box's kernel knows nothing of packets that are lost on their way in. That had cost 0.15 s in one trace |

These were measured only together, in single runs at load averages of 40 to 300. A wait of 1.1 s is the HTTP client's own patience with the dead box.

| Longest wait | Before | Now |
|---|---|---|
| Seed 302: that pair of faults | 4.0 and 7.9 s | 1.1 and 1.1 s |
| Seed 302: all twenty pairs | 7.9 s | 1.4 s |
| Seed 314, with no spare | 3.6 s | 2.1 s |
| Its five pairs with a loss of large packets | 3.6, 2.9, 2.2, 2.1 and 3.0 s | 2.0, 2.1, 1.1, 0.8 and 0.9 s |
| The same pair in the simulator, with no spare, one and two | 1.3, 3.3 and 2.9 s | Under 1 s |

**What failed.** At first a box's own word counted for the whole second in which it stands aside. A box that had recovered then went as soon as another died, which cost 2.7 s. Its links must now still be failing.

Seed 314 stays out of the gate, where it would hold four cores for five minutes. `make soak` plays it.

## What is left

- A lossy box with too few bad links to stand aside can still get the sound end of one blamed. The simulator's seed 3104641 showed that once in 37,644 at 3a3afee. It cost a copy, and no long wait.
- A single cut link waits for its verdict. Sending around it, as [relays](relays.md) do in a large cluster, would cure that.
- A stuck lane on a live box waits half a second, [by choice](busy-or-dead.md#unseating-a-primary).
- A box that runs a tenth of the time loses no packets. It is usually unseated at once, but sometimes stays until its verdict. The likely cause is the doubled patience of shards that have lately changed their primary.
- **A death at full size was not made shorter.** In the simulator it costs 70 ms, of which the client's patience with its box is 60. On nine real boxes the shards were led again after 80 ms, in one run on a machine too busy to show more.
  By the code, a backup misses its primary after one beat and 28 ms. A reading that was under way has by then also had its usual wait, and has much of that again. At full size the usual wait is 50 ms,
  and 0.5.0's longest without any fault was 145 ms. So 100 ms needs a shorter usual wait first.
