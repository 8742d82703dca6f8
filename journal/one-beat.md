# One beat between distant zones

This follows [the-wait.md](the-wait.md), whose beat was made for one zone. [cost-of-an-input.md](cost-of-an-input.md) has the work on lanes' and gateways' own time.

## The problem

On 24 machines in three sites a box sent 15,500 packets a second, and the kernel with the tunnel took a quarter of every machine whatever the bytes. The steady p99 was 230 ms. The targets are 7,000 and 150.

A box of two lanes sent 126 packets in each beat of 9 ms: 46 from each lane to the other boxes' lanes, and about 17 more to its partners. Four things were wrong.

| Fault | How we knew |
|---|---|
| The beat's steps expect a commit within one beat, and a round trip of 10 ms does not fit. So an entry waited for the next step at each end, and a hop took three or four beats | Reasoned from the steps. The vote saw every commit late, and tried 13.5 ms once a minute |
| The lanes were not in step. Beats fell on the cluster's time, which each box takes from the median of its own neighbours, and those machines' clocks differ by more than a beat | Read in the code. It was not measured there |
| **BBR paced each burst over about a round trip** | `TCP_INFO` gave a pacing rate of 3.4 to 4 MB/s on log links, and nine lanes in ten had a late commit |
| Each of 240 clients sent every 2 ms, which is 5,000 packets a second into each box | Counted from the generator's settings |

## The beats on a reading's way

A *hop* is an entry's closing, its node's run, a round trip with a write, and half a round trip for the message that it lets out. With 10 ms between sites that measured 24 to 30 ms, of which the node and the compact form took 2 to 5.
A reading takes three hops, half a beat in its gateway, and its client's trips. So the beat's length matters little, as long as a hop is a whole number of beats and nothing waits for a step in between. What a longer beat costs is the node's longer run, and a longer wait for each commit that is late.

## The options for its length

These are of the national load on one machine of 32 cores, with 10 ms between three zones. *Wide* has 12 boxes of two lanes, 96 shards and 1.8 million events a second. *Small* has nine boxes of one lane and 36 shards.
Each cell has every run in which the machine lost under 2.5 cores to other tenants. They come from four sittings on different machines. With 3 to 5 cores lost, the beat of 31 ms gave a p50 of 172 and 180 ms, and that of 16 ms gave 147.

| Wide | p50, ms | p99, ms | Cores | Packets of a box | Bytes for an event |
|---|---|---|---|---|---|
| The short beat, with BBR, as before | 176, 410, 967, 967, 2,294 | 590 to 6,029 | 17 to 20 | 5,600 to 7,400 | 100 to 134 |
| The short beat, with Reno | 121 | 225 | 16.1 | 7,800 | 129 |
| A hop in four beats of 7.5 ms | 115, 119 | 160, 180 | 17.0, 17.6 | 8,400, 8,900 | 134, 138 |
| **In two of 15 ms** | 115, 115, 129 | 139, 139, 221 | 13.9, 14.2, 15.4 | 4,800 | 114 to 118 |
| In one of 31 ms | 127, 129 | 176, 188 | 12.0, 12.2 | 2,600 | 99, 101 |
| In one of 31 ms, with BBR | 209, 209, 242 | 279, 295, 524 | 13.7 to 15.0 | 2,600 to 2,800 | 102 to 110 |

| Small | p50, ms | p99, ms | Cores | Packets of a box | Bytes for an event |
|---|---|---|---|---|---|
| The short beat of 4.5 ms, with BBR or Reno | 76 to 82 | 92 to 184 | 8.2 to 9.0 | 4,400 to 4,600 | 119 to 126 |
| Beats of about 8 ms | 94, 94 | 109, 111 | 7.5, 7.7 | 2,300 | 99, 104 |
| One of 28 ms | 111, 113 | 152, 160 | 5.3, 5.4 | 700 | 85, 90 |

On 24 machines, one run each, and before the two changes below:

| | Before | Two beats of 15 ms | One of 30 ms |
|---|---|---|---|
| Calm p50; p99, ms | 129; 233 and 135; 229 | 129; 217 | 143; 360 |
| Packets on a box's device, a second | 15,600 | 10,600 | 8,000 |
| Bytes for an event: calm; in the storm's second | 169 to 179; 83 | 158; 85 | 132; 78 |
| Stolen, in the storm | 6 to 10% | 16% | 10 to 16% |

**We chose two beats while the cluster is calm, and one while most lanes have inputs waiting.** The first has the best p99 on the wide cluster. In a backlog the cheapest beat is the quickest.
A small cluster pays for that: its p50 rises by 20 ms or more, for a tenth of its cores or more. Its beat of about 13 ms was not timed. A cluster whose lanes take under 5,000 messages a second keeps the old beat, or none.

## Keeping in step

| Option | Verdict |
|---|---|
| The cluster's time | Each box has its own median, which also wobbles with each heartbeat's delay |
| Follow the partners' packets | Reasoned. Partners form a ring, which can settle with a twist in it |
| Follow one lane | Reasoned. It needs an election, and that lane may be the short one |
| **Every lane reports its beat's clock to all, and each takes the upper quartile** | Chosen. The reports were needed anyway. A delayed report shows a clock that is behind, so the median would be late. In the unit test, clocks an hour apart come within 1.5 ms |

## One packet to each box

Two boxes of two lanes sent each other four packets in a beat. Now a lane sends one to the lane of its own number, which hands on the rest over the box's own link, or since [in memory](bundles.md). The frames of both lanes also share their patterns.

Handing over in the sender would make one lane wait for the other's release (reasoned). Shared memory in place of the local link would save a few small packets that never reach the device, and would need a bound of its own.
A lane never goes back to the direct way, since its frames would overtake those that are being handed on, and the gap would cost a probe's 200 ms just when a failover has broken the beat.

On the wide cluster, in turn and three times each, it changed nothing: 13.9 to 14.2 cores against 13.3 to 14.4, and a p99 of 139 to 143 ms against 143 to 152. With 12 boxes, the local packets are as many as those that it saves.
Its gain is on the device. On 24 machines, together with the next change, a box's device sent **8,000 packets a second** in place of 10,600, and 6,700 in the storm's second. Sending took 18% of a machine in place of 21%.
That was one run, on slower machines, with a calm p99 of 287 ms. The device sent 44 MB a second, which is about 147 bytes for an event, and 89 in the storm. **So the targets of 7,000 packets, 150 ms, and 100 and 75 bytes are all still missed.**
The lanes' counters at first included what was handed on, and showed 40 bytes too many. They now count only what leaves the box.

### An answer that is lost on another lane's link

Two of three runs on 24 machines missed the second in the calm, where links stalled for 0.3 to 0.5 s and one input then waited 1.05 s. Our first guess was a request that a take-over had dropped. The cause was the shared packets.
A connection that is stuck for 0.2 s is replaced, and loses what it held. Each end then tells its own gateway to send again. But an answer from lane 1 to another box's lane 0 now crosses the link between the two lanes 1, so the gateway that awaited it was never told.
The simulator could not show that, since it broke all the links between two boxes together. It can now replace one.

We first built a new frame to tell those gateways. It was dropped, since the announcement of a primary says the same for just the right shards, and also mends a route if the word of a take-over was lost.
So a lane that loses a connection announces its primaries to every lane whose frames that carried.

Its own primaries also send their letters again, which otherwise waited for a probe.

`Hiccups.OfOneConnection*` fails without the announcement. Six real boxes on one machine had four connections reset in each run. While that machine was calm, the slowest acknowledgement took 1,095 ms before and 170 ms after, in one run each.
While it was crowded, the runs gave 1,132 and 1,126 ms before, and 359, 942 and 1,692 after, which shows nothing. The gain of sending letters again was not measured alone. The 24 machines' kernel cannot reset a connection, so this was not provoked there.

## Busy clients

A C++ client that polls without a pause, and has 32 inputs under way, now holds further ones for a sixth of its answers' time, and at most 8 ms. On the wide cluster, in turn and twice each, the generator took 3.4 and 3.5 cores in place of 3.8.
That includes fetching its calls ahead of their answers. The cluster's cores did not move, since a packet there costs little. The p50 was 115 and 119 ms against 115, and the p99 143 and 147 against 139.
A gateway could tell its clients the beat's phase, so that holding cost nothing. That needs a frame in four libraries, and was not built.

A later comparison on one quiet machine in one zone (`--boxes 6 --nodes 4 --processes 10260000 --storms 3 --seconds 12`) asked whether the beat had raised the p99, which one run had shown at 78 ms against 0.6.1's 55.
The short beat is unchanged since 0.6.1. It was the holding that cost about 10 ms in each of three turns, and saved no core. So a client now holds only while answers take over 30 ms, and for a third of the excess.

| In turn, three times | p99, ms | Cores |
|---|---|---|
| 0.6.1 | 197, 123, 96 | 17.4, 15.4, 16.8 |
| Holding for a sixth of the answers' time | 94, 70, 90 | 12.2, 11.1, 12.3 |
| No holding | 80, 59, 82 | 11.3, 11.2, 11.0 |
| No holding, and entries with LZ4 alone | 270, 119, 250 | 11.3, 11.9, 11.5 |

## Turns within a beat

Between the closing and the release, a lane took a turn whenever a packet had come and 0.4 ms had passed. Each turn is a sleep, a poll and two or three reads, and often a write to the journal.
With 1.2 ms between turns, the lanes of [the wide cluster](bundles.md#what-each-change-gained) took 4.6, 4.5 and 4.6 cores in place of 5.6, 5.7 and 6.3. The p99 was 143, 143 and 152 ms against 139, 143 and 147, which is one step of the histogram in two of three turns.
A lane now rests for a twelfth of the beat, and at most 2 ms.

That rule then ran in turn with the commit before, on a machine that lost 2 to 5 cores, and more of them in its own runs in two of the three turns. Lanes took 4.8, 5.4 and 5.4 cores in place of 5.0, 6.3 and 6.3.
The p50 was 229, 176 and 164 ms against 385, 143 and 125, so **it may lengthen the wait on robbed machines.** On 24 machines the next run had a calm p50 of 123 ms and a p99 of 168, where the one before had 115 and 172 or more. Other changes came with it.

## Wrong guesses

- *That the beat was the main cause of the wait.* On the wide cluster it was BBR. The first long beat was slower than the old one, because it made the bursts larger. An earlier trial had found no difference between BBR and Reno, on links with no delay.
- *That one beat for each hop would be as quick as several.* The node's run grows with the beat, and it lies in series with the commit.
- *That a small cluster can afford a short beat.* A rule of 300 µs for each lane gave the wide cluster 7.5 ms, with no gain in waits for a fifth more cores.

## What is left

- The grid and inputs of 16 KiB run in one zone, where none of this applies but the client's holding. Their answers come too soon for it to hold anything at a poll every 2 ms (reasoned).
- A cluster that relays keeps the short beat, since its lanes cannot all report to each other.
- Links ask for a resend after 20 ms, which also bounds TCP's delayed acknowledgement. So a beat of 30 ms halves the lanes' packets, but on the device it saved only a quarter.
