# What a box costs when it has little to do

**Problem.** A hundred idle boxes took 3.6 cores, a hundred boxes with 500 messages a second each took 21, and 400 boxes on one machine never began to fill their state.
Five boxes with 1,000 messages a second took 2.7 cores, where the target is one.

All figures are from a 32-core Intel Xeon virtual machine that was busy with other work, at load averages of 15 to 250. Processor times repeat to about a fifth. Waits do not
repeat at all, so few are given. Figures by thread are from `/proc/PID/task/TID/schedstat`, over 3 to 5 s, and each is one run. [400 boxes](four-hundred-on-one-machine.md) have a page of their own.

## The roofline

The profiles are flat. A thread that wakes to send or take one packet costs 20 to 90 µs, since every cache is cold and waking another core leaves the virtual machine. So the cost is the count of wake-ups and packets.

| 100 idle boxes, for each box and second | Before | Needed | After |
|---|---|---|---|
| Lane: wake-ups; processor time | 480; 25 ms | 40 sweeps, and 10 heartbeats from each partner | 110; 8 ms |
| Control thread | 108; 8 ms | 25 beats, and 150 heartbeats each way | 100; 9 ms |
| All other threads of the host | 40; 2 ms | | 45; 2 ms |
| The cluster's etcd, in cores | 0.10 | | 0.08 |
| All, in cores | 3.5 | | 2.0 |
| Memory of a node that holds next to nothing | 4.3 MiB | | 1.5 MiB |

The machine was far busier for the last column, and each wake-up then cost a third more.

400 boxes on 32 cores have 70 ms a second each. At 500 messages a second a box has about 5,000 frames a second to send, so they must travel four or more to a packet. That takes a beat of about 36 ms.

## Why 400 boxes never started

We expected heartbeats. The listener's thread showed something else: 1.3 cores of TLS handshakes among 100 boxes, long after they were up. A box that is asked for the status opens a link to every other,
and the launcher asked every box whether the cluster was healthy. Among 400 that is 80,000 links. The launcher now asks one box of a large cluster, and only pings the rest.

Status requests that are spread over all boxes, as by a load balancer, would still open all those links in time. Gathering through the coordinator would cure that, and was not built.

## Each change

| Change | What it gains |
|---|---|
| A relay is asked for an echo with its frames, and is otherwise heard every 4 s. Before, it got a heartbeat every 45 or 100 ms | By count, 180 packets a second for each of 100 idle boxes become about 10, and 380 among 400 become about 20. Under load it gains nothing, as the links are in use anyway |
| Only events of a lane's own primaries count as work. The probe of each idle shard, every 5 s, used to quicken every heartbeat for a second | 100 idle boxes swung between 2.6 and 5 cores, and stayed at 5 while somebody watched the status. They now stay between 1.3 and 2.5 |
| Sweeps, slow heartbeats, reports, the coordinator's looks and the links' checks fall on multiples of the clock. A quiet ping goes every 5 s, not every second | Not measured alone. By count about 80 wake-ups a second in a lane. It should have saved 40 in the control thread, which lost only 8 |
| Quiet reports are 5 ms apart for each box, not 2 | By count, a coordinator of 400 boxes takes 200 a second, not 500. `Shapes.FourHundredBoxes` called for it, once other boxes had so much less to do |
| etcd runs with a timer slack of 1 ms. Go's monitor thread had polled every 20 µs after each heartbeat | 5,200 wake-ups a second became 2,400, and 0.11 cores 0.09 |
| A node copies its module's file in the kernel, and reads only the symbols from it. Before, the whole file passed through the heap three times | The 2.8 MiB of the last row above, for a file of 1 MB. The gain grows with the file |
| **A lane of a large cluster doubles its beat while it waits for a core** | See below |
| A lane of a large cluster keeps a reserve of heap, and a core of its own, only while it passes on many letters | 24 MiB for each host |

For relays we first planned a quick heartbeat for a quarter of a second after each use. That needs no new rule for lateness, but a lone frame then costs eleven packets, where an echo costs one.

## Stretching the beat

Each of the 100 loaded lanes woke 3,000 times a second, for a frame or two. The pace never slowed them: each cycle caused few wake-ups, and each lane used only an eighth of a core. Only the machine as a whole was short.
What shows that is the time for which the lane is ready to run and has no core. Above 30% the lane joins the beat, and then doubles it. Two seconds below 10% undo one step.

A longer *cycle* would not do, since that still wakes in every beat. The beat stretches only as far as 375 µs for each lane of the cluster, so clusters below 48 lanes never stretch it. The last step, to 72 ms, takes 60%.

These have `--boxes 100 --nodes 1 --processes 25000 --state-bytes 1024 --rate 50000 --consoles 250 --clients 6`. Eight cores for 100 boxes stand for 32 cores for 400.

| Design | Cores allowed | Cores used | p50, ms | Slowest sync, ms |
|---|---|---|---|---|
| Before | 32 | 21 while the machine had them, then 10 to 16 | 61 | 18 |
| Stretched, through a kill whose longest wait was 694 ms | 8 | 4.6 | 295 | |
| Stretched to 36 ms | 8 | 4.8 | 270 | 63 |
| The same, **not held**: 9,500 messages a second, two needless failovers and a wait of 26 s | 8 | 4.4 | 803 | 2,581 |
| With a step at the end of the beat in which relays pass frames on | 8 | 5.1 | 180 | 41 |
| The same | 8 | 5.0 | 451 | 171 |
| With two spares and the single sync too, through a kill whose longest wait was 526 ms | 8 | 4.4 | 172 | 13 |
| The same with no kill and half a second of warm-up, at a load average of 250: **a wait of 5.9 s** | 8 | | | |

The step for relays was kept on the strength of the two calmest runs, and because it should save one beat in each of a reading's hops. It had gained nothing at 9 ms ([relays.md](relays.md)).

## Where a death's time goes

Seven boxes of ten nodes carried 280,000 messages a second on a beat of 5 ms, and each lane printed when it reached each step. Times are in ms from the dead lane's last packet: means over its shards, in three runs each.

| Variant | Claim | Won | Node leads | Term commits | First output |
|---|---|---|---|---|---|
| The beat is announced as the gap between packets. It was 15 ms, which put the claim at 50 | 40, 36, 44 | 43, 38, 47 | 48, 46, 53 | 58, 51, 62 | 68, 62, 72 |
| Backups also replay as soon as their primary is late (dropped) | 40, 42, 45 | 45, 45, 48 | 49, 50, 58 | 56, 62, 66 | 64, 68, 74 |
| That, with a patience of 25 ms in place of 35 | 32, 34, 30 | 34, 38, 32 | 40, 79, 38 | 46, 58, 44 | 55, 97, 57 |

**Wrong guess:** that the new primary's replay was a large part. It takes about 5 ms, beside the term's first commit, and beginning it early showed no gain. Two commits follow the claim, the second for the
transcripts of the inherited entries, and on this disk each took 5 to 10 ms.

The runs at 25 ms had no needless take-over, on a machine at a load of 90, and one run at 35 ms had two. We chose 28 ms. A box then has 21 ms to answer its ping, which still covers a round trip between sites that are 10 ms apart.
Less would gain nothing: clients and consoles leave a dead gateway after 50 ms, and their inputs then still have the whole usual way to go.

## Five quiet boxes

These ran `--processes 100 --rate 1000` in turn, three times, at a load average of 80 to 100. A busy machine batches by itself, so a calm one takes more for each version.

| Version | Cores | p50, ms | Lanes' wake-ups a second |
|---|---|---|---|
| The start of this work | 1.61, 1.59, 1.28 | 8.7, 7.9, 28.7 | 19,600, 21,700, 14,400 |
| With these changes, and the single sync, which has most of the gain | 1.05, 0.77, 0.98 | 2.8, 15.4, 5.9 | 16,100, 11,900, 18,300 |
| A `Confirmed` event also waits a round for an entry to ride with (7534ec8; dropped, as no gain showed) | 1.17, 1.03, 0.91 | 2.8, 4.0, 7.7 | 16,100, 16,300, 19,000 |

Lanes have 0.6 core of it, half of that in the kernel. Each entry takes three packets to members, three acknowledgements, four syncs, a parcel and its confirmation, and nearly each of those wakes a lane.
Two ways to fewer were only reasoned about. Confirmations could wait for the next packet, which saves an eighth of the packets. Both spares could get their entries in batches, which saves a quarter, but every commit would then wait for the slowest of three disks.

## What is left

- The control thread is now the larger part of an idle box. Only fewer heartbeats would shrink it, and those would slow the verdict on a box.
- An idle host has 55 MiB, of which about 40 are the first huge page of each thread's heap. Fewer heaps would let a minor thread hold a lane's lock, and glibc has no setting for one thread.
