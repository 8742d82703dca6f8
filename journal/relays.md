# Relays in a large cluster

**Problem.** Among 400 boxes nearly every message is a packet of its own, because a beat has about 110 frames for 399 peers. A box pays for packets, not bytes.
On 400 separate machines 0.4.0 had a p99 of 1.1 s, and a process that hears from the whole fleet gives its box a packet for each message.

**Chosen.** Beyond 48 boxes, every frame that may go between any two lanes travels along a row of a grid and then a column (`replication/channels/relays.cpp`).
Traffic between a shard's members stays direct. At 400 boxes a lane then writes to 38 neighbours and its partners, whatever it hears.
400 machines now hold 2 million messages a second with a p99 of 0.14 to 0.22 s. The longest wait just after a silent loss was 0.27 to 0.47 s.

![Waits at 25, 100 and 400 machines](relays.svg)

## How it was measured

Each box had one node, the default shards, and a two-core virtual machine of its own. The machines were joined by tunnels that run on those same cores, and a few lost
half their time to other tenants. Speeds vary between runs, and processors by up to a factor of two. Each box had 750 processes and 5,000 messages a second.

The load came from 2, 5 or 20 four-core machines, each with `tandem bench --cluster FILE --no-near-consoles --no-after-trim`. Each had a file that named
only its own share of the boxes, 20 at most. With the whole file, every load machine would poll the first box for the map and ping all 400.

| Load | What it is |
|---|---|
| One | The grid, as one population (`--parts`). Its busiest meter takes 36,000 readings a second at 400 boxes, but through one gateway |
| Twenty | The grid, as twenty populations |
| Hot | `--load hot --rate 144000` from one machine, so that one process takes 36,000 messages a second from every box, and `--load pairs` from the other nineteen. A path is two commits longer than the grid's |

A loss froze a box's host, node and etcd halfway through the run, so its kernel still acknowledged packets. b0 was the coordinator, had a seat, and was a gateway.
Every run below passed its audits, and each is a single run. Waits are in ms. p50 and p99 are the median over the load machines, with the worst one's p99 in brackets.
*Longest* is of the whole run, and *in the loss* is from a second before it until three after. Packets are those received in a second. Take-overs are counted from the filling of the state on.

## Three ways at 400 boxes

These are of `95eee74` with the change of `6ef1e11`, and a scratch switch that chose the way and gave each wake-up 200 µs of rest (see [the pace](#the-pace)).
*On request* is `0740014`, which `b5266fa` removes: links are direct, except to and from a box that takes over 30,000 frames a second and says so in its own frames.

| Way | Load | Seconds | Held, M/s | p50 | p99 | Longest | In the loss | Packets: median box, busiest | Take-overs | Sound boxes taken down |
|---|---|---|---|---|---|---|---|---|---|---|
| Direct | One | 10 | 2.00 | 156 | 295 (475) | 722 | | 9,300, 12,200 | 36 | 0 |
| **Grid** | One, b0 lost | 20 | 2.00 | 102 | 143 (152) | 292 | 292 | 5,700, 6,700 | 5 | 0 |
| **Grid** | Twenty | 10 | 2.00 | 102 | 139 (147) | 248 | | 5,900, 6,900 | 19 | 0 |
| Direct | Hot | 10 | **1.92** | 705 | **1,212** (1,245) | 2,301 | | 12,200, 16,100 | 111 | 3 |
| On request | Hot | 10 | **1.89** | 705 | **1,245** (1,376) | 2,235 | | 12,600, 17,300 | 108 | 3 |
| **Grid** | Hot, b207 lost | 16 | 2.00 | 160 | 221 (258) | 428 | 364 | 5,800, 6,900 | 10 | 0 |
| The bare grid | | 8, twice | 2.00 | 79 | 133, 125 | | | 4,700 sent | | |

The bare grid is a prototype with the same routes, commit rule and skew, but no handlers, encryption, gateways or failover. Five of its machines had four cores.

**Relaying on request lost.** With direct links every box had 12,000 packets a second, and the whole fleet was overloaded, not one box. Whether the busy box asked in that run was
not recorded; it could have cured only its own share. On a real network card it might do better, since it spares most messages a hop. Datagrams were not built: in the prototype they saved a quarter of
the packets, and did not bound the busiest box's.

## The result, at `b5266fa`

| Boxes | Load | Seconds | Held, M/s | p50 | p99 | Longest | In the loss | Packets: median box, busiest | Cores of a box; of its machine | Take-overs | Sound boxes taken down |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 25, direct | One, b0 lost | 16 | 0.125 | 57 | 85 (86) | 147 | 147 | 5,100, 7,100 | 0.28; 1.06 | 2 | 0 |
| 100 | One, b0 lost | 16 | 0.50 | 84 | 119 (123) | 381 | 381 | 3,800, 4,500 | 0.23; 0.86 | 5 | 0 |
| 400 | One, b0 lost | 60 | 2.00 | 109 | 172 (209) | **563** | 312 | 5,700, 7,300 | 0.28; 1.09 | 65 | **4 times** |
| 400 | Twenty, b333 lost, b0 still away | 16 | 2.00 | | 147 (176) | 411 | 271 | 5,800, 6,800 | 0.28; 1.11 | 13 | **3 times** |
| 400 | Hot, b21 lost | 20 | 2.00 | 156 | 221 (242) | **611** | 474 | 5,800, 7,100 | 0.29; 1.10 | 19 | 0 |

So a message costs its box 56, 46 and 56 µs of processor time at 25, 100 and 400 boxes. With one population the p99 is 1.3 times the bare grid's.

In the third and fourth rows the benchmark took a sound box's fall for the announced fault, so their p99 is of the whole run. The third's p50 is of what it took for
steady time, in which its p99 was 205 (254). The boxes that fell were always b7 and b223, whose machines lost 45 to 58% of their time to other tenants. Each was back within 4.5 s, which is less
than the wait before a spare is replaced. The bytes copied were not read. **Both waits over 0.5 s came with no fault.**

## A relay that dies

A lane watches its neighbours as it does its partners, with a heartbeat every 45 ms. It avoids a late one for a second, by going along its column first.
A neighbour that is silent for four times as long is reached through a third box, which hides a cut. If most neighbours seem late, the lane suspects itself and keeps its ways.

Each hop keeps the frames of about the last half second, and sends them again when their way changes. The receiver drops repeats by a number. The other design was to have the channels
and the gateway send again, as they do for a new primary. That cannot bring back a lost answer, confirmation or announcement without a further frame for each, and a wrong suspicion would
renew every subscription (reasoned). With the change of way kept but the sending again switched off, the simulator's stories waited 0.85 to 1.8 s where they now wait under 0.25 or 0.5.

Two simulator seeds in five use relays on their small clusters. Those with a heavy load do not: two of about 5,000 seeds then missed their bound on a wait, as did two direct ones. All four had one shard,
750-byte windows and the slowest disks. The one that was traced had a backlog, and was not stuck.

## The pace

A lane rested 80 µs for each wake-up, and kept the beat from 25 wake-ups in a cycle. Lanes with 18 to 24 peers settled just below that, and sent nearly a packet for each message.
These runs have one population, and the code of the comparison above.

| Boxes | Variant | p50 | p99 | Packets, median box | Cores of a box |
|---|---|---|---|---|---|
| 25, direct | 80 µs | 59 | 114 | 8,300 | 0.35 |
| 25, direct | 200 µs, b0 lost | 60 | 88 | 4,400 | 0.23 |
| 100, grid | 80 µs | 90 | 156 | 8,700 | 0.33 |
| 100, grid | 200 µs | 86 | 119 | 3,800 | 0.24 |
| 100, grid | 200 µs, with columns written 6 ms after rows, b0 lost | 88 | 121 | 3,800 | 0.26 |
| 100, direct | 200 µs | 92 | 152 | 7,200 | 0.28 |
| 100 | The bare grid, twice | 70 | 99, 94 | 2,800 sent | 0.13 |

`3554f61` counts each wake-up beyond the eighth three times, which leaves a small cluster's pace as it was. At 25 boxes some lanes still miss the beat, as that size's busiest box shows.

**Wrong guesses.** Writing to columns later in the beat than to rows should have let a frame make both hops in one beat. It gained nothing, and was not kept.
The extra hop was expected to make 100 boxes slower than direct links, and it made them faster. The limit of 48 boxes was not tuned, and boxes of many nodes were not measured with relays.

## The coordinators

Each of the three took four reports a second from every box, and a failover began by asking all 400 for another, again every 40 ms. Every take-over also made a map for every box to save.
Now a box with no news reports every 2 ms times the number of boxes, between 0.25 and 2 s. The roll is a sample of 49. Maps other than a failover's are half a millisecond apart for each box, up to 0.25 s.

These were not measured one by one. With all three, the first coordinator took 6,700 to 7,100 packets a second in the three runs at 400 boxes where it was the busiest box, against a median of 5,700 to 5,800.
That includes its etcd seat, and one load machine's polling of the map. In the simulator it has 16% more packets than an idle box.

## Not done

- A box that is asked for the status still asks every other, over a link to each.
- Maps are still sent whole.
- 4,000 boxes were not simulated. 400 take 40 s of one core for about 4 s, much of it in decoding maps, and that grows with the square of the size.
- In four of seven foundings at 400 boxes, b1's first etcd ended, and in the two that were read it had not reached its peers. Each cluster formed all the same.
