# On separate machines

**Problem.** One machine has no real network, and cannot lose power under one box. What do those change?

**In short.** No run in any round gave a wrong answer, and no audit found an acknowledged input lost.

["Any three of four"](#any-three-of-four-on-seven-machines) kept all twelve rules in seven records of eight. The eighth, with no spares, waited 5.44 s from the restart after a blackout,
where no limit is promised. Apart from blackouts the longest wait was 4.57 s.

Version 0.4.0 [kept all twelve rules on seven machines](#version-040-on-seven-machines), through true losses of power, capped disks
and packet loss, and took out no sound box. Its longest wait was 2.16 s, or 3.41 s from the restart after a blackout. Two runs of an earlier
commit reached 3.22 and 4.74 s. The larger runs were not repeated for it or for 0.3.0. In their latest round, for 0.2.0:

- [Full size](#full-size) held 2 million messages a second on 25 machines. **Six silent losses cost at most 0.65 s of waiting and
  2.6 s for an acknowledgement, with no needless failover.** That needs several load machines: from one, waits reached 24 s.
- **Two promises were broken, and both were mended and run again.** [One slow disk](#a-slow-disk-broke-the-5-s) made clients wait
  11 s, and [a full-size blackout](#a-full-size-blackout-never-ended) ended in a livelock. Such a blackout now takes two minutes.
- [Boxes of one node](#boxes-of-one-node) met the 1 s target at 25 and 100. **400 did not carry their full load within 5 s.**

The [first round](#first-round-what-failed-before) broke the 5 s promise in three losses of four. The
[second](#second-round-a-delayed-network-on-one-machine) had only an emulated network.

The machines were AMD EPYC virtual machines with 4 GiB a core, Linux 7.3 (6.18 on at least one) and ext4 on a loop device. Their
network is a tunnel, with a round trip of 3 ms at best, which uses their own cores and has one thread on each. Speeds vary between
runs, and processors by up to a factor of two between machines. Clusters were made with `tandem init --nodes N --lanes 1 --box ...`
and `tandem host`. Losing power drops unsynced writes. A **loss** cuts the machine off, and its power about 4 s later. Each figure is
from one run.

## Any three of four on seven machines

Seven two-core machines each ran a box of two clusters, one with `--spares 1` and one with `--spares 0`, so that both met the same faults. A four-core machine ran
`run.py load --pace 0.6` for each. From the second round on it added `--heavy`: 128 MB of state, a process that uses a quarter of a core, twenty throws every few seconds and 160 exits a second.
When sampled under load, the busiest machines used 86 to 97% of their cores, so these waits are not the protocol's best. Here a loss cuts the power within a second of the links.

**No record had a wrong answer, and every audit of the heavy load was exact.** Each cell has the longest wait in seconds with a spare, and then with none. That includes the HTTP
drivers' timeout of 1 s. The C++ client's longest acknowledgement follows in brackets.

| Fault | `d5ad2fc`, seed 5001, 400 s | `d59add8`, 5002, 260 s | `0b5b74e`, 5003, 330 s | `95eee74`, 5004, 200 s |
|---|---|---|---|---|
| None, while the load starts and its state is made | 0.09 (0.03); 0.08 (0.03) | 1.21 (0.32); 0.64 (0.64) | 0.77 (0.57); 0.57 (0.36) | **2.48** (1.88); 1.00 (1.00) |
| One box loses power; in the third round another does 4 s later | 1.06 (0.05); 1.00 (0.19) | | 1.10 (0.17); 1.14 (0.57) | |
| Loss of the first box; in the third round another's disk is capped at 10 operations a second, and in the fourth another loses 30% | | 1.17 (0.23); 1.28 (1.28) | 1.55 (0.70); 2.16 (1.94) | **3.68** (3.49); 2.53 (1.21) |
| Loss of two at once; one or both return empty | 1.15 (0.31); 1.15 (0.35) | 2.45 (0.77); 2.34 (1.85) | | **4.57** (2.35); 2.66 (1.70) |
| One loses power, and two more 3.5 s later, which return empty | 1.07 (0.31); 1.09 (0.17) | | | |
| A pause of 12 to 15 s. In the first round another box loses 20%, and in the fourth another's disk is capped at 10 | 1.09 (0.45); 1.13 (0.19) | 1.56 (0.16); 1.98 (1.29) | 1.16 (0.22); 1.15 (0.18) | 2.12 (1.42); 1.62 (1.07) |
| Two boxes pause for 8 s | | | 1.68 (1.22); 2.57 (1.57) | |
| Two are cut off for 10 s, but clients reach them | 1.24 (1.00); 1.27 (0.36) | 1.53 (1.01); 2.58 (1.32) | 2.07 (0.52); 2.23 (1.20) | 1.71 (1.67); 1.72 (1.08) |
| A one-way cut, while another box pauses, or in the third round loses power | 1.16 (0.30); 2.11 (0.40) | | 1.71 (1.30); 1.36 (0.58) | |
| A disk is capped at 20, and another box loses power | 1.07 (0.36); 1.68 (1.32) | 1.46 (1.46); 1.22 (0.95) | | |
| A box sends late and loses 20 to 30%; in the first round another's disk is capped at 10 | 1.15 (0.42); 1.11 (0.42) | | 0.44 (0.08); 1.08 (0.70) | |
| Every box loses 3% | 2.10 (0.09); 1.23 (0.17) | | | |
| All seven lose power, in the third round twice in a row; from the last start, until which they are excused | 0.93; 1.24 | 2.28; 1.70 | 2.35; 2.53 | 2.18; 1.82 |
| The same, and two return with empty disks | 0.87; 1.27 | 3.33; 4.32 | 3.09; **5.44** | 2.50; 3.74 |
| Acknowledged inputs | 71,357; 70,408 | 44,161; 42,888 | 54,528; 52,886 | 31,173; 31,239 |

**The 5.44 s broke `pauses_are_short`**, as these runs are judged. The scenarios on one machine excuse a blackout until the status is healthy, and would have let it pass.

**The last round was the slowest with a spare, and that is not explained.** Its 3.68 s ended 7 s after both faults had, and the status then showed one shard as stopped.
Clients also waited 2.48 s before any fault. It is one run, on machines whose speed drifts, so it cannot say whether a commit or the machines were the cause.

**A capped disk is still let back in too soon.** In the first round, one capped at 20 was taken out four times in 22 s.

## Version 0.4.0 on seven machines

The shape is [that of 0.3.0](#version-030-on-seven-machines), with two cores for the load. **All three records passed all 12 rules**, and no sound box
was taken out. The first column is of the code as released. The others came before [a cure of the seats](etcd-seats.md#a-silent-seat-is-kept-but-only-briefly),
and the last was added because a lossy box had stayed in. The table gives the longest wait in seconds.

| Fault | `2746f83`, seed 672789292, 550 s | `dd83edb`, seed 442640512, 570 s | `dd83edb`, seed 254463057, 190 s |
|---|---|---|---|
| The coordinator loses power | 1.02 | 1.03 | |
| Loss of two boxes at once; one returns with an empty disk | 2.16 | 2.35 | |
| A one-way cut for 8 s | 1.15 | 1.09 | |
| A pause of 15 s | 1.74 | 1.26 | |
| Two boxes are cut off for 10 s, but clients reach them | 1.54 | 2.48 | |
| A disk is capped at 10 operations a second, for 20 s | 0.67 | 1.08 | |
| A disk is capped at 30 for 35 s, and another box loses power | 1.39 | 3.22 | |
| Every box loses 3% of what it sends, for 30 s | 1.13 | 1.08 | |
| One box loses packets and another its power, as below | 1.12, 1.22 | 1.13, 1.07 | 2.09, 1.14 |
| All seven lose power; from the last host's start, until which they are excused | 3.41 | **4.74** | 2.90, 2.19 |
| The same, and two return with empty disks | 3.04 | 2.12 | |
| Acknowledged inputs, steps, reads | 88,585, 364,623, 13,293 | 97,727, 399,431, 14,459 | 32,224, 131,429, 4,748 |

**The 4.74 s is close.** That record was first judged with the excuse ending at the order to restart, 0.35 s sooner, and then broke
`pauses_are_short` at 5.09 s. No limit is promised after a blackout. The new etcd's first swaps took up to 1.6 s, on a machine of one core.

**A lossy box goes only once it holds another up**, [as intended](lossy-boxes.md#the-rule), so one stayed in. The five that were taken out
stayed out until about 3 s after the loss had ended. With 3% lost at every box, none was taken out.

| Commit | Loss, for 40 to 45 s | The other box | The lossy box was taken out |
|---|---|---|---|
| `2746f83` | 20% each way | Is lost at the same moment | Within 1.6 s |
| | 20% of what it sends | Loses power 2 s later | After 1.3 s |
| `dd83edb` | 20% of what it sends | Is lost at the same moment | **Never** |
| | The same | Loses power 10 s later | After 10.2 s, together with the other |
| | 20% each way | Is lost at the same moment | Within 1.7 s |
| | 30% of what it sends | Loses power 1 s later | After 1.4 s |

In the two long runs, a client created and revoked tokens up to the moment of each blackout. Every box kept the outcome of all 260 confirmed changes,
also when the box that had answered was one of the two wiped.

Two faults of 0.3.0 **are still open**:

- In both long runs the paused box's seat took 10 s to replace, after a learner had been invited 0.2 or 0.3 s before that seat was removed.
- At `dd83edb` each capped disk was let back in too soon, and taken out four times. At `2746f83`, on other machines, neither was taken out at all,
  and the median acknowledgement rose from 0.02 s to 0.37 and 0.19 s.

## Version 0.3.0 on seven machines

Seven one-core machines of two nodes, and an eighth that ran `tests/faults/run.py load --pace 0.6`. **Both records passed all 12 rules**, and
no sound box was taken out. The table gives the longest wait in seconds, which includes the HTTP drivers' timeout of 1 s. A rehearsal at
`74f1e59`, without the last two faults of the first column, passed too, at 3.45 s.

| Fault | `73557e2`, seed 3032, 450 s | `033d21c`, seed 20981, 620 s |
|---|---|---|
| The coordinator loses power | 1.29 | 1.10 |
| Loss of a box; of two at once | 1.75; 2.35 | 1.29; 2.18 |
| A one-way cut for 8 s | 1.68 | 1.05 |
| A pause of 15 s | 1.52 | 1.32 |
| Two boxes are cut off for 10 s, but clients reach them | 1.06 | 1.47 |
| A disk is capped at 10 operations a second, for 20 s | 1.10 | 1.50 |
| A disk is capped at 100, and another box loses power | 1.45 | |
| A lost box returns with an empty disk; in the first run another loses 20% of what it sends | 1.12 | 1.09 |
| All seven lose power; from the restart, until which they are excused | 3.52, 2.05 | 2.75 |
| The same, and two return with empty disks | | 1.74, 2.20 |
| The same, and one disk stays capped at 20; excused until the status is healthy | | **25.8, 21.7** |
| Loss of the first box | 1.15 | |
| A disk is capped at 30 for 35 to 40 s, and another box loses power | 2.33 | 1.56 |
| A box sends 100 ms late and loses 5%, and another loses power | 1.82 | |
| Acknowledged inputs, steps, reads | 69,299, 285,121, 10,503 | 99,819, 409,339, 14,688 |

**Confirmed changes held through five blackouts** at `033d21c`. A client created and revoked tokens without a break until the power went, so
the last was confirmed within about 0.1 s of the cut. Afterwards every box listed the tokens that were created and none of those revoked, of
444 changes in all, and refused the last five revoked secrets. In four of the blackouts two disks were also wiped, among them that of the box
which had answered. The last two came after the load, with every disk capped at 30. A change took 40 ms at the median, and 100 ms under the cap.

**With one disk slow for good, the cluster resumed by itself, but at that disk's pace.** The first time its box stayed in for 24 s, and was
taken out as the last shard became whole. The second time another program kept syncing to that disk. The host then took 20 s to start and
answer, and the rest took under 2 s. [One machine](real-faults.md#two-new-scenarios) shows the same.

**A capped disk is still let back in too soon.** In the first run those capped at 10 and at 30 were each taken out four times. In the second,
10 was taken out four times, 20 three times, and 30 never. A box that is down must now [show quick syncs](patience.md#slow-disks) first, but
a cap on operations lets an idle disk's few syncs through at full speed (reasoned). In the first run's last two faults,
[slow copies were rerouted](slow-copies.md) away from the sick box.

**A paused box can delay its seat's replacement by 10 s.** In the second run a learner was invited 0.2 s before the paused seat was removed,
and ended with status 1 ten seconds later. The next one joined. Meanwhile etcd had four seats, and the status was not healthy.

## The promises, through true power loss

For 0.2.0, the same shape ran with `--seed 1`. The table gives the
longest wait in seconds, which includes the HTTP drivers' timeout of 1 s. The second run also had a draft of `9f6b268`'s change to
`transfer.cpp`, and its faults came in another order.

| Fault | `5bc57ad`, 350 s | `2159434`, 195 s |
|---|---|---|
| The coordinator loses power | 1.07 | 1.06 |
| Loss of a box | 1.09 | 1.08 |
| Loss of two boxes at once | 2.21 | 1.25 |
| A one-way cut for 8 s | 2.11 | 1.20 |
| A pause of 15 s | 1.29 | 1.26 |
| Two boxes are cut off for 10 s, but clients reach them | 1.76 | |
| A disk is capped at 10 operations a second, for 20 s | **11.44** | 0.77 |
| The same at 20 | | 0.81 |
| A machine is destroyed, and an empty one takes its place | 1.09 | |
| All seven lose power, twice; from the restart | 1.07, 1.35 | 3.82, 2.67 |
| Loss of the coordinator | 1.08 | |
| Acknowledged inputs, steps, reads | 59,221, 241,851, 8,650 | 31,561, 128,898, 4,706 |
| `run.py check` | **Broke `pauses_are_short`**; passed the other 11 | **Passed all 12 rules** |

The blackouts are excused only until the hosts were started again, 4.3 to 5.5 s each. Only the first run has a cut for
`minority_is_silent` to judge. Neither took out a box that had not been harmed.

### A slow disk broke the 5 s

The box was taken out after 0.46 s, as intended, and let back in 2.9 s later: with no shards it wrote next to nothing, and so looked
well. Four shards began to move to it, and a commit waits for every member, a joiner too. Its syncs of the map took 0.7 to 1 s, under
the 2 s that [a copying box is allowed](patience.md), so it stayed for the other 17 s, and each hop through those shards took up to 3 s.

`5e1a835` gives no such excuse to a disk that has just failed. The box still returns with its disk slow, and was taken out five times
in 20 s, later each time. Making it pass a test of synced writes first would spare those (reasoned).

## Full size

25 four-core machines of 40 nodes and one lane, with `--cpus 0,1,2,3`. Five more each ran a fifth of `--full`: `tandem bench --cluster
FILE --processes 60000 --rate 400000 --commands 200 --devices 200 --no-after-trim --fault kill --kills N`. That makes five grids with a
busiest meter each, not one. Together they held 2.00 M messages a second with 12,000 streams, and passed their audits. Lost boxes were
started again after 12 s. Times are in milliseconds, the worst of the five; repair counts from the failover.

| Commit | Loss | Longest wait | Longest acknowledgement | Repair | Needless failovers |
|---|---|---|---|---|---|
| `5bc57ad`, 235 s | A box, on machines that had run nothing before | 650 | 2,523 | 2,323 | 0 |
| | The coordinator's | 439 | 2,415 | 2,088 | 0 |
| | One of etcd's first seats | 538 | 2,155 | 1,908 | 0 |
| | Another box | 494 | 2,506 | 2,301 | 0 |
| `9f6b268`, 100 s | The coordinator's | 631 | 2,617 | 2,247 | 0 |
| | Another box | 650 | 2,479 | 2,251 | 0 |

In the 30 s before the first loss, p50 was 65 to 68 and p99 88 to 92. In the second run, 25 minutes later, they were 84 to 90 and 127
to 131. That is the machines' drift: just afterwards a build from before `9f6b268`'s change to the links had a p99 of 131 to 139, and `9f6b268`
121 to 135. The bare skeleton from
[host-logs-and-gates.md](host-logs-and-gates.md) (`gate`, synced, 2.5 M entries a second, 2 ms batches) had p50 61 and p99 109 on its
median box, on the same machines in between. So Tandem's p99 is 0.8 to 1.2 times the skeleton's, against a target of 1.5.

A box used 0.47 cores for its host and 0.26 for its nodes, and sent 20 MB/s; with the tunnel and the kernel its machine used 1.8. A
host had 137 MiB while steady. Over the four losses the median host peaked at 386 MiB, and the largest at 2.3 GiB.

### From one load machine it failed

The first try, on 25 other new machines at `5bc57ad`, ran all of `--full --seconds 250 --kills 4` from one eight-core machine. It
carried 1.99 M/s and passed its audit, but **waits reached 9.8 s before any fault, and 24 s later on**, with acknowledgements at
16.6 s. One sound box was taken out as `silent` for half a second, just as a cut ended. Repairs took 1.7 to 2.1 s.

**Wrong guess:** fresh memory again. But the boxes' machines used 1.4 of their four cores, and every stall came with retransmissions
on all of them at once. The load machine's tunnel thread was at 100%, and dropped 156,000 packets. The benchmark leaves a box whose
heartbeat is 150 ms late and moves all its streams, which makes more packets: streams moved 205,000 times, against 1,900 with the load
split. So the limit was the load machine's, but **a client on a saturated link makes its own trouble worse**, which
[has since been cured](slow-links.md).

### A full-size blackout never ended

All 25 machines lost power after 70 s of full load, and their hosts were started 3 s later. The clients went on offering load for
another minute, up to 10 million unacknowledged inputs in all.

| Build | Until every shard had three copies | Clients | Needless failovers | Peak of a host, median and most |
|---|---|---|---|---|
| `5bc57ad` | **Never**: 203 shards stood still from 135 to 200 s; 157 were left at 280 s, after a debugger's pause had caused a failover | All five gave up after 30 s without progress | 0 | 4.5 and 7.7 GiB |
| `2159434`, with a trial limit on shipping | 101 s | Three gave up, 30 s behind the load; two passed their audits | 3 | 4.2 and 8.6 GiB |
| `9f6b268` | **119 s** | With `--patience 150` all five passed; longest acknowledgement 121 s | 1 | 4.4 and 9.4 GiB |

In the first, the map was back in 0.8 s, but one lane stayed at 96% of a core long after the load had gone, with idle sockets and
nothing in its log. Every sample of its stack was in `Replicator::ship`, and it mapped and freed buffers of 132 and 269 MB on each turn.
Recovery leaves all of a shard's journal since its snapshot uncommitted, and the 4 MiB window is for each shard. Sixteen such shards with
one partner make a packet of over 64 MiB, which the link dropped. Their probes were answered together, so all were sent again together.
The simulator's links have no such limit, and the seven machines' shards were too small to meet it.

**Wrong guess:** that slow lanes had shrunk the copies' chunks to nothing. No bytes were being copied at all.

`9f6b268` sends a large outbox early, and ships nothing to a congested link. **Recovery is still slow and large:** no shard was whole for
28 s, the last stopped one ran after about 80 s, and hosts grew thirtyfold. A box with 4 GiB would not have survived it (reasoned). The needless
failovers all say `silent`, and are not explained; during the last, other machines were being added to the network.

## Boxes of one node

`tandem bench --cluster FILE --fault kill`, with 750 processes and 5,000 messages a second for each box, on four-core machines. The lost
box was the coordinator, and had its machine to itself. The 400 had five load machines, and the rows give their range or their worst.
Every run passed its audits. Cores are for one box's host and node. The first row has the second build of the seven machines, and the
rest `9f6b268`.

| Boxes | Machines | Seconds | Held | p50 | p99 | Longest wait in the loss | Longest acknowledgement | Repair | Needless | Cores loaded | Empty |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 25 | 25 | 32 | 126,250/s | 34 | 51 | 311 | 470 | 70 | 0 | 0.43 | 0.025 |
| 100 | 25 | 40 | 502,000/s | 147 | 221 | 509 | 1,030 | 560 | 0 | 0.27 | 0.024 |
| 400 | 135 | 60 | **1.89 of 2 M/s** | 560 to 880 | **4,200 to 31,500** | **28,584** | **43,073** | About 20,000 | 1 | 0.27 | 0.024 |
| 400, a quarter of the load | 135 | 45 | 500,500/s | 107 to 164 | 279 to 500 | 786 | 1,150 in the loss | 328 | 0 | 0.24 | |

**400 boxes failed at full load, before the loss**, with waits of up to 40 s. The cause is packets, not bytes or the hosts' own work. Each box
talks to every other, so batching finds next to nothing to batch: a box sent 9,500 packets a second, of 165 bytes on average. The tunnels'
threads used 0.7 to 0.9 of a core, before time stolen from them, and on the machine that was sampled the round trip was 65 ms, with a p99
of 350. A quarter of the load still took 6,400 packets a second, at a round trip of 15 ms. Whether a real network card would carry the full
load is not measured. [four-thousand-boxes.md](four-thousand-boxes.md) goes on from here.

What has changed is that overload no longer feeds itself: one needless failover against 184, and the backlog drained within 7 s of the load's end.

Even at a quarter, **one load machine saw a wait of 11.3 s with no fault**. Its tunnel was saturated, and it retransmitted 260 segments a
second where the others did at most 20. Their longest wait was 938 ms.

## First round: what failed before

These figures are of `b661da3`, on machines of the same kind, and no journal had been trimmed. Eight of the fifty that were asked for did
not start, which explains the odd shapes. Seven machines passed all 12 rules, through the faults above but for the slow disk, the minority
and the empty box, with waits of 1.17 to 1.65 s, and 3.27 and 3.56 s after two blackouts.

### Full size, then

`tandem bench --cluster FILE --full --seconds S --patience 15`, from an eight-core machine; with `--fault kill` where the
coordinator's box was lost. Every run passed its checks. Times are in milliseconds.

- **A:** 25 machines of 40 nodes and one lane. 22 had two cores and three had four.
- **B:** 20 four-core machines of 50 nodes and two lanes.

| | Offered | S | Fault | Held | p50 | p99 | Longest wait | Longest acknowledgement | Repair | Needless failovers |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 2 M/s | 15 | None | 2.00 M/s | 160 | 344 | 786 | 769 | | 0 |
| A | 2 M/s | 35 | Loss | **1.32 M/s** | | | **26,587** | **42,603** | | **12** |
| A | 1 M/s | 20 | Loss | 1.00 M/s | 123 | 442 | 1,605 | **7,114** | 6,644 | 0 |
| B | 2 M/s | 35 | Loss | 1.98 M/s | 104 | 201 | 3,478 | **16,011** | 16,392 | **3** |
| B | 2 M/s | 22 | Loss | 1.91 M/s | 100 | 143 | 3,445 | 4,644 | 4,252 | 0 |

In the second row a box was taken down while the state was being filled. The benchmark took that for the announced fault,
so its steady and repair figures mean nothing. In the fourth the logs show five needless failovers, not three.

The bare skeleton from [host-logs-and-gates.md](host-logs-and-gates.md) (`gate`, synced, 2.5 M entries a second, 2 ms
batches) had, on its median box, p50 162 and p99 258 on A, and 65 and 92 on B. So Tandem's steady p99 is 1.3 times the
skeleton's on A, within the target of 1.5, and 2.2 and 1.6 times on B, outside it.

At 2 M/s a box of A used 0.38 cores for its host and 0.38 for its nodes, and sent 21 MB/s; with the tunnel and the kernel
its machine used 1.5 cores. A box of B used 0.66 and 0.56, and its machine 2.5.

#### Why sound boxes were taken down

Detection was not the trouble: the lost box was out of the map within 0.7 s of the order to cut it off, and giving that
order takes about 0.6 s. Every needless failover that was read in the logs says `stuck lane`, and they come one after
another during repair. Each starts more copying, on machines that are already busy. Hosts grew from under 200 MiB to 700
or 900 on average, and traffic doubled.

**Wrong guess:** that lanes were waiting in `io_submit` behind snapshots, since this file system has a journal. In the last
row each lane's state was sampled every 30 ms. The longest stretches were not waits for the disk: just after the loss,
lanes on five boxes were *running* at every sample for 0.8 to 2.1 s.

The likeliest cause, not proved, is fresh memory. These machines get a page from their hypervisor when it is first touched:
filling 3 GiB took 10.1 s the first time and 1.5 s the second. A lane that takes in 200 MB of copies and backlog would
then stall for the 600 ms that condemn it. That fits the last row, which ran on machines that the row before had warmed.

**Not tried then:** keeping a reserve of touched memory; bounding the bytes that a lane takes in one turn; and letting no box be
taken down for mere slowness while a repair is under way, which would end the chain whatever its cause.

### Boxes of one node, then

`tandem bench --cluster FILE --fault kill --patience 15`, with `--processes` at 750 and `--rate` at 5,000 for each box. The
lost box had its machine to itself. Cores are for one box's host and node; etcd adds about 0.35 for the whole cluster.

| Boxes | Machines (cores) | Seconds | Held | p50 | p99 | Longest wait | Longest acknowledgement | Repair | Needless | Cores loaded | Empty |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 25 | 22 (44) | 25 | 126,250/s | 92 | 242 | 755 | 1,040 | 779 | 0 | 0.27 | 0.022 |
| 100 | 42 (124) | 22 | 502,000/s | 152 | 295 | 980 | 1,311 | 952 | 0 | 0.27 | 0.020 |
| 400 | 42 (124) | 18 | **Failed** | | | | | | **184** | | 0.019 |

The cost of an empty box is flat from 25 to 400. Under load the tunnel and the kernel added another 0.55 to 0.85 cores for
each box, so 400 boxes would want over 300 cores. They were therefore offered only a fifth of their load (`--rate 400000
--state-bytes 1024 --consoles 3000`), and **did not carry even that**. The cluster formed and was healthy within 25 s,
despite two failovers on the way. Filling its state, which makes every box dial every other, took a minute with the busiest
machines at 3.5 of four cores. Dials timed out, and the logs show 137 failovers for `unreachable` and 48 for `silent`, of
which one box was frozen on purpose. Waits passed 27 s, and the run ended for lack of progress with 46,352 inputs
unacknowledged. The overloaded cluster made its own trouble worse.

## What was changed in answer

The latest round shows these together, and cannot say which mattered most.

| Failure | Change | Evidence from the second round |
|---|---|---|
| Working lanes were condemned, in a chain | `a7340f7`, `cd9b9f7`, `521d2da`: slowness condemns only where a failover can cure it ([detection.md](detection.md)) | No needless failover in the nine losses below, but nothing there was short of memory or processors |
| Lanes ran for up to 2.1 s on end after a loss | `f0fca39`: snapshots pass through shared bins, in the slack of the beat ([copying-state.md](copying-state.md)) | In the one loss that was counted, a single turn took over 30 ms: 41 |
| Hosts grew by 500 to 700 MiB, at 3 s a GiB | `40a7400`, `c2f875c`, `226c909`: reused buffers and a reserve of touched heap | In that loss a host's heap grew by at most 82 MiB, its bins by 52 and its nodes by 132. At 3 s a GiB that would be 0.8 s, shared among threads (reasoned) |
| 400 overloaded boxes took each other out | `521d2da`, `7b1ecc3` | None |

## Second round: a delayed network on one machine

No separate machines could be had: requests for 26 and then 21 failed just after the first round, and for 26 and then 11 in the
second. In their place each box got a network namespace on one 32-core AMD EPYC virtual machine, and a relay between TUN devices
held every packet for a fixed time plus a random one. The MTU was 60,000 bytes, as on the real machines. **This has their delay and
nothing else of theirs:** the boxes share one clock and one disk, packets cost a box little, and memory is not fresh.

There were ten boxes of 40 nodes and one lane, with two cores each (`--cpus`), under `tandem bench --cluster FILE --processes 120000
--rate 800000`, so each had the load that it has at full size. The hosts carried tracing that is not in the repository. Each row is
one short run, no journal had been trimmed, and every run passed its checks.

### The beat

**Wrong guess:** that the [9 ms beat](wake-ups-and-the-beat.md) would miss every time over a round trip of 3 ms, and that a longer
one which fits the round trip would be quicker. Settings took turns within one run, for about 2.3 s each, with `--state-bytes 1024`.
The waits are in milliseconds, and are the medians of each 100 ms's p50 and p99. *Late* is how many of a lane's 80 shards were
still uncommitted at the release step, on average.

| Cycle | Round trip 3 to 5 ms, `3d1a130`: p50, p99 | Late | 6 to 18 ms, `7b1ecc3`: p50, p99 | Late |
|---|---|---|---|---|
| Beat of 6 ms | 56, 68 | 77 | | |
| **Beat of 9 ms, as built** | 66, 80 | 3 | 123, 143 | 80 |
| The same, journal step at 3.5 ms instead of 1.8 | 66, 80 | 6 | | |
| Beat of 12 ms | 84, 100 | 1 | 143, 172 | 80 |
| Beat of 15 ms | 102, 123 | 0 | | |
| Beat of 18 ms | | | 156, 197 | 73 |
| Beat of 24 ms | | | 172, 209 | 25 |
| No beat, a cycle every 2 ms | **45, 52** | | **98, 115** | |
| No beat, every 4 ms | 63, 76 | | 115, 131 | |
| No beat, every 9 ms | | | 164, 188 | |

Missing a short beat costs less than waiting for a long one, so **the beat should never be lengthened to suit the network**. Where a
lane has a core to itself, a free cycle of 2 ms is better still, and kept the lane busy for 20 to 30% of the time against 20%. It
also writes to each link more often, which a tunnel would charge for: that is the part to measure on real machines. The skeleton was
not run here.

On the slower network the cluster's clock wobbled by over 1 ms, since it is read from heartbeats as they arrive. With the beats of
12 to 24 ms, a lane then entered again the beat that it had just finished in over a tenth of its cycles.

### Losses

With full state, the coordinator's box had its link taken down, and was killed about 4 s later. A tenth of the cluster is a larger
loss than a twenty-fifth: most survivors fetched about 95 MiB. Times are in milliseconds, and repair counts from the failover.
The first copy was asked for about 0.2 s after the cut.

| Commit | Round trip | Change | Longest wait | Longest acknowledgement | Repair |
|---|---|---|---|---|---|
| `7b1ecc3` | 3 to 5 | | 1,145 | **5,338** | 4,962 |
| `7b1ecc3` | 3 to 5 | | 1,461 | 3,076 | 2,709 |
| `7b1ecc3` | 3 to 5 | | 1,182 | 2,912 | 2,558 |
| `7b1ecc3` | No delay | | 1,057 | 2,013 | 1,678 |
| `7b1ecc3` | 3 to 5 | No beat, a cycle every 2 ms | 1,234 | 2,199 | 1,838 |
| `7b1ecc3` | 3 to 5 | `chunk_bytes` 4 MiB, `copies_at_once` 8 | 1,148 | 2,029 | 1,655 |
| `4f226b7` | 3 to 5 | | 550 | 3,121 | 2,750 |
| `4f226b7` | 3 to 5 | | 573 | 3,585 | 3,172 |

The ninth loss was among 25 boxes of one node, at `7b1ecc3` and 3 to 5 ms: 126,250 messages a second, p99 50, longest wait 300,
acknowledgement 583, repair 225. A box used 0.42 cores loaded and 0.012 empty. 100 and 400 loaded boxes do not fit beside the relay.

- **The longest wait was not the network's doing**, since it passed 1 s with no delay too. It halved with three commits, of which
  `d07295b` is the likely cure: a dead box's consoles had all gone to its two partners.
- **Repair is bound by round trips, and [acknowledgements wait for it](repair-holds-acknowledgements.md).** A lane has 1 MiB of
  chunks on order, and asks for the next only when one arrives. The answer takes one beat with no delay, and two or three with it, so
  a lane fetches 30 to 45 MiB a second however idle it is. Ordering four times as much won the difference back, though a few chunks
  then outlasted the 200 ms after which they are asked for again. Several small requests in flight should do better (reasoned).
- **The 5.3 s is not explained.** All other lanes had finished at 3.2 s, and one pair went on at a shard every 0.3 s. That is about one
  TCP segment for each beat, which suggests a window that never grew, but the shared disk was also stalling for part of that time.
  It did not recur in the seven later losses of that shape.

## Still to measure

400 boxes at full load on a network without tunnels; the free cycle against the beat on real machines; and a full-size blackout
with no load waiting, or with less memory than 16 GiB a box.
