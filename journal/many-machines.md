# Version 0.6.0 on many machines

**Problem.** One machine of 32 cores and 78 GB of disk leaves these questions open. Each was written down before its machines were borrowed.

| Question | Why one machine cannot say | The fewest machines that can |
|---|---|---|
| Do memory and disk level off in 30 minutes of the full grid, with 20 kills and returns? | The load fills its disk in about 165 s. 0.5.0 grew from 26 to 32 GiB of memory, and from 40 to 69 of disk | The grid's 25 boxes, with four cores each since [two were too few](separate-machines.md#full-size-then), and five for the load |
| Does everything that was acknowledged outlive a power cut of two boxes, and of all, under load? | Killing a program keeps what it has not synced, and the syncs and files are new | Those of the rows above and below, for a few minutes more |
| Do 24 machines in three sites hold 41 million processes, and how long does an ordinary reading wait when a site dies in a storm? The targets are 1 s, and a steady p99 of 150 ms | The real rate is 7.3 million events a second, which needs about 75 cores. One machine has run an eighth of it | 24 of eight cores, since 16 must carry it all, and enough for the load |
| Do 400 machines still carry their load through a death, with no sound box taken down? | 400 boxes on one machine pass the audit, but fill its cores with a tenth of the load | First 100 of two cores, which already use the relays. Then 400, once, since the map, the judges and the odds of a slow machine grow with the fleet |

**In short.** No audit found anything lost, repeated or wrong, power cuts included. The disk levels off, and memory nearly does. 24 machines hold 41 million processes at the real rate, but a site's loss in a storm
then costs **3.5 to 5.7 s**, and once 32 s. Both targets were met only at a quarter of that rate. 400 machines carry their load, but **wait longer than with 0.5.1**, and sound boxes are still taken down.

## Method

The machines were virtual, with 4 GiB for each core, and shared their hosts with other tenants. Tunnels joined them, with a round trip of 2 ms at best. Those run on the machines' own cores, and took
up to two of eight. Speeds vary between runs, and processors by up to a factor of two between machines. Every run had a new cluster and a new seed, and followed [the recipe](../docs/benchmark.md#zones).

A *death* freezes a box's host, nodes and etcd, and kills them 3 to 5 s later. A *power cut* also drops what was not synced. Each box's memory, disk and processor time were read every 2 s.
A p50 or p99 is the median over the load's parts, and a longest wait the worst of them.

Rehearsing the recipe showed three faults in the benchmark, which are mended. Its parts could begin measuring in different slots, and did not say when a storm would come.
It counted a blackout's restarts as needless failovers. And it took a failover during the fill for the announced fault.

## Thirty minutes with twenty kills

At 8e7a26b, 25 machines of four cores each ran a box of 40 nodes and one lane. Five more ran `--full --kills 20 --seconds 1800 --no-after-trim --warm-up 60`, which held 2.00 million messages a second and passed its audit.
A box died every 90 s, and returned on its disk after 6 s or, in eleven cases, after 25 s, when its spares had been replaced. Sizes are in GiB, for the whole cluster, a minute after a death.

| Minute | Kills | Hosts | Nodes | Shared memory and etcd | Disk | p50; p99 of a usual 100 ms |
|---|---|---|---|---|---|---|
| 0 | 0 | 4.0 | 17.4 | 1.1 | 37 | |
| 3 | 2 | 5.8 | 18.5 | 1.1 | 81 | 74; 113 |
| 6 | 4 | 6.4 | 19.7 | 1.2 | 82 | 70; 100 |
| 12 | 8 | 7.0 | 20.6 | 1.3 | 83 | 84; 127 |
| 18 | 12 | 7.1 | 21.4 | 1.5 | 85 | 92; 139 |
| 24 | 16 | 6.8 | 21.8 | 1.5 | 85 | 92; 135 |
| 30 | 20 | 6.7 | 22.3 | 1.4 | 84 | 92; 129 |

**The disk and the hosts level off. The nodes had slowed, but not stopped.** At the end most nodes with one shard of about 20 MiB had 23 to 40 MiB, and a few 55. That looks like heaps which keep their
largest size, since a node trims only when it drops a shard (reasoned). No box ever had over 2.4 GiB of memory or 4.3 of disk. The disk is 17 times the state, of which up to 25 GiB are files kept for replays.

The deaths cost 455, 550, 578, 543, 682, 299, 488, 514, 674, 285, 261, 590, 312, 634, **2,012**, 685, 289, 577, 419 and 362 ms. Those are mostly the machines' waits: at any time the worst was losing one or two
of its four cores, and waits of 0.4 to 1.4 s came between the deaths too. Two sound boxes were taken down, once and four times, while their machines lost 1.8 to 2.7 cores.

**The 2.0 s is not explained.** The death itself cost 0.4 s. Then, 1.5 s after it, about one input in a hundred stood still for 2 s, from every part of the load. No box logged anything,
and no machine stood out. Primaries go to their new homes at about that time.

## Forty-one million processes in three sites

24 machines of eight cores lay in three sites, 5 ms apart. Ten of six cores ran `--load national --full --zones 3 --fault zone --storms 1`, with no added delay. The fill took about 15 s.
A storm is four million inputs in a second, and the first site's eight boxes died 0.3 s into it, the coordinator among them. **Every audit passed.** Waits are of ordinary readings, in ms.

| Commit | Messages a second | Nodes, lanes, shards | Steady p50; p99 | Longest in the storm | Longest in the rebuilding | Sound boxes taken down |
|---|---|---|---|---|---|---|
| 890b690 | 4 million, the real rate | 6, 3, 216 | About 185; 350 | **31,700** | **31,500** | 4 |
| 890b690 | 2 million | 8, 2, 192 | 112; **209** | **3,254** | 713 | 1, in the fill |
| 630907d, with two machines replaced | 2 million | 8, 2, 192 | 92; 135 | **2,266** | 627 | 1, in the fill |
| The same, with tracing and three storms | 2 million | 8, 2, 192 | 94; 131 | **1,692** | **3,945**, in the third storm | 0 |

**The real rate was carried by three sites, but not by two.** Before the loss a machine was busy on 4.6 of its cores, of which 3.1 were the box's. After it the survivors used 5 to 6.7. The storm's backlog had fallen to under a third
when the rebuilding began, 10 s after the loss. Then it grew again, and stayed until the load stopped. Two machines were losing three or four cores to other tenants all the time, and those were replaced after the second run.

**Wrong guess:** that a host's main thread was spinning, since `top -H` showed it at 100%. That line is the whole process.

### At 5022177

These ran in this order on another 24 machines, of which none was replaced, with eight nodes and two lanes. The load's machines had four cores. Every audit passed, and no sound box was taken down under the load.
In three runs one was during the fill. In a *cut*, the site's links failed 0.2 to 0.6 s into the storm, and its programs were then ended.

| Messages a second | Bytes of a meter | Shards | Round trip | Seconds | Loss | Steady p50; p99 | Longest in the storm | Longest in the rebuilding |
|---|---|---|---|---|---|---|---|---|
| 2 million | 300 | 192 | 5 | 70 | Death | 111; **197** | **2,730** | 900 |
| The same, with `input_lag` at 200 ms | | | | | | 105; **180** | **2,511** | 744 |
| 2 million | 300 | 192 | 5 | 70 | Death | 108; **182** | **2,336** | 993 |
| 2 million | 300 | 192 | 5 | 70 | Death | 106; **168** | **2,521** | 615 |
| 4 million | 130 | 192 | 5 | 70 | Death | 104; **168** | **3,456** | **2,397** |
| 1 million | 600 | 336 | 10 | 150 | Cut | 109; 147 | 890 | 620 |
| 4 million | 600 | 336 | 10 | 100 | Cut | 125; **213** | **5,650** | **1,402** |
| 1 million | 600 | 336 | 10 | 100 | Cut | 106; 143 | 611 | 512 |

Here two sites did carry the real rate. The boxes used about 50 cores for it, where three lanes on the first machines had used 75. The commit, the lanes and the machines all differed, so none can be given the credit.

Meters of 600 bytes make 25 GB of state. At the real rate the fullest disk then had 16 of its 24 GiB in use, which is the two thirds that [the manual](../docs/sites.md) allows, and the largest box 13 GiB of memory.
A state of over 512 bytes is not packed while there is room, so those meters need no waking. That may be part of why the runs at a million are so much better.
No run waited for the fourth members to be copied, or for the site to return.

### Looking for why a storm takes seconds

At half the rate, the machines were about half idle over the six seconds around the storm. The first of the traced run's storms met no fault, and cost 1,038 ms. The tracing wrote each primary's [admission](credits.md) every 100 ms. This is one of the last shards to catch up in the second storm, which began at 0.
Its share of the load was 870 inputs in 100 ms, and 2,950 in the storm.

| Time, s | Allowance | Inputs held | Inputs run | Slowest entry, ms | Credit of a gateway |
|---|---|---|---|---|---|
| 0.3, the death | 1,024 | 0 | 3,626 | 17 | 32,768 |
| 0.6 | 394 | 3,595 | 2,899 | 77 | 32,768 |
| 1.1 | 113 | 13,500 | 301 | 66 | 2,368 |
| 1.3 | 103 | 15,687 | 274 | 76 | 592 |
| 1.5 | 303 | 5,158, after 11,506 were handed back | 1,075 | 49 | 148 |
| 1.9 | 137 | 1,712 | 364 | 66 | 32 |
| 2.2 | 728 | 522 | 2,590 | 14 | 53 |
| 2.5 | 2,637 | 0 | 8,647 | 32 | 173 |

Any entry that takes over 50 ms halves the allowance. But 300 inputs do not take 66 ms, so this shard's node was late for another reason, and logging fewer could not cure that. The shard ran at a thirtieth of the
rate at which it later drained. What the node was doing was not traced. It may have been the other shards, its backups' replays or the machine. No door was shut and no lane counted as overworked.

**Wrong guess, by one run:** that the 50 ms were therefore the cause. With 200 ms the wait was 2.5 s, between 2.7 and 2.3 s without. So a few nodes may really be full while their box is not.
Primaries [keep to a third of the nodes](../src/replication/seating.hpp), and those that a loss promotes share theirs with backups. Each node's time within the storm's second is the thing to measure next.

While a site is away, each host also grew from 0.2 to 1.8 GiB, or to 2.6 at the real rate, and levelled off there within about 30 s.

## Power cuts

The same machines ran half of the processes at 630907d, with a million messages a second, since the disk that can lose unsynced writes has 8 GiB. **The audit was exact,** over 158 million measured inputs.

| Fault | Longest wait |
|---|---|
| Two boxes in two sites, one of them the coordinator, are cut off and lose power. They return after 7 s | 297 ms |
| All 24 lose power, and are started again at once | 8.3 s |
| The same, 70 s later | 10.5 s |

So was the audit of the same load at 5022177:

| Fault | Longest wait |
|---|---|
| The same two boxes | 326 ms |
| All 24 | 9.2 s |
| A site is cut off and loses power; it returns after 7 s | 306 ms; 648 ms |
| All 24, and again 8 s later while they recover | 18.9 s, over both |

At 630907d nearly every box warned after each cut that `history.last` was damaged. That file is not synced, by design, and was empty. An empty one no longer brings a warning.

## The fleet

Each box had one node, 750 processes, 5,000 messages a second and a machine of two cores, [as before](relays.md#how-it-was-measured). A machine for every twenty drove one population for 85 s.
The coordinator died after 30 s and another box after 60, and each returned 20 s later. Every run held its rate and passed its audit. The rows of one size ran in turn on the same machines.

| Boxes | Commit | p50; p99 before the first death | p99 of the whole run | Longest wait in each death | Longest of all | Cores of a box | Times that a sound box was taken down under load |
|---|---|---|---|---|---|---|---|
| 100 | e22f525 | 104; 172 | 180 | 259 | 517 | 0.24 | 0 |
| 100 | 0.5.1, with one spare | 96; 139 | 143 | 364; 318 | 364 | 0.26 | 0 |
| 100 | e22f525 | 96; 147 | 164 | 236; 308 | 334 | 0.24 | 0 |
| 400 | 5022177 | 145; **256** | 248 | **484**; **1,769** | 1,769 | 0.22 | **3** |
| 400 | 0.5.1, with one spare | 112; 184 | 184 | 411; 531 | 775 | 0.30 | 3 |

In the first row a mistake in the script spared the coordinator.

**At 400 boxes 0.6.0 takes a quarter fewer cores than 0.5.1, and waits longer.** That is one run of each, and 0.6.0 went first, on machines that had run nothing before. The first of the runs with 100 was the slowest too.
The cause was not found. Three other stalls of 1.1 s came with no death, and the 1.8 s began just before its death, a few seconds after a sound box had been taken down.
About ten machines were losing over half of their time, and the two that fell lost 40% and 57%. Backups took over 408 times against 193, and went on doing so about twice a second once the load had ended.

- **While the cluster formed,** eight sound boxes were taken down for a moment, and eight new seats failed to reach etcd. The status said of those that they "cannot run etcd", which was untrue, and other boxes took the seats.
  With 0.5.1 one seat failed, and boxes were taken down five times before the load. These tunnels delay the first packets to each peer, by up to seconds.
- **One status was false.** The former coordinator, 35 s after its restart, said that all 400 shards had stopped, just after they had all answered the audit. Asked again 30 s later, it said that the cluster was healthy.
  It may have had to dial most boxes, and not heard them within its third of a second (reasoned). 0.5.1 called the cluster healthy at the same point.
