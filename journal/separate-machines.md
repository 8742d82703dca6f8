# On separate machines

**Problem.** One machine has no real network, and cannot lose power under one box. What do those change?

**In short.** There were two rounds, and only the first had real machines.

- [At `b661da3`](#first-round-real-machines) no run gave a wrong answer, and power loss lost nothing. Full size held 2 million
  messages a second while nothing failed. **Through a box's loss it missed the 1 s target in every run, and the 5 s promise in
  three of four**, counting acknowledgements. Small boxes scaled from 25 to 100. The one try of 400, on too few machines, failed.
- [The second round](#second-round-a-delayed-network-on-one-machine) emulated only the network's delay. It found that repair is
  bound by round trips, that one loss in nine still held acknowledgements for 5.3 s, and that a slow network is no reason for a
  longer beat. **Whether the first round's failures are cured is not measured.**

## First round: real machines

These figures are of `b661da3`, from one short run each, and no journal had been trimmed. The machines were AMD EPYC virtual
machines with 4 GiB a core, Linux 7.3 and ext4 on a loop device. Their network is a tunnel, with a round trip of 3 ms at
best, which uses their own cores. Speeds vary between runs, and processors by up to a factor of two between machines.
Eight of the fifty that were asked for did not start, which explains the odd shapes. Clusters were made with
`tandem init --nodes N --lanes L --box ...` and `tandem host`. A **loss** cuts the machine off, and its power 4 s later.

### True power loss

Seven one-core machines of two nodes, and an eighth that ran `tests/faults/run.py load --pace 0.6 --seed 1 --seconds 170`.
Losing power drops unsynced writes. Every box came back on its old disk.

| Fault, in order | Longest wait, s |
|---|---|
| The coordinator loses power | 1.17 |
| Loss of its successor | 1.26 |
| Loss of two boxes at once | 1.65 |
| A one-way cut for 8 s | 1.54 |
| A pause of 15 s | 1.28 |
| All seven lose power, twice | 3.27 and 3.56, from the restart |

The record has 27,073 acknowledged inputs, 110,645 steps and 3,975 reads, and **passes all 12 rules**. The two blackouts
are excused only until the hosts were started again, about 4.5 s each; unexcused, their waits of up to 7.9 s break the
rule on pauses and no other. The waits include the HTTP drivers' timeout of 1 s.

### Full size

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

### Boxes of one node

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
unacknowledged. So 400 boxes under load are **not shown to work**, and an overloaded cluster makes its own trouble worse.
[four-thousand-boxes.md](four-thousand-boxes.md) goes on from here.

## What was changed in answer

| Failure | Change | Evidence since |
|---|---|---|
| Working lanes were condemned, in a chain | `a7340f7`, `cd9b9f7`, `521d2da`: slowness condemns only where a failover can cure it ([detection.md](detection.md)) | No needless failover in the nine losses below, but nothing there was short of memory or processors |
| Lanes ran for up to 2.1 s on end after a loss | `f0fca39`: snapshots pass through shared bins, in the slack of the beat ([copying-state.md](copying-state.md)) | In the one loss that was counted, a single turn took over 30 ms: 41 |
| Hosts grew by 500 to 700 MiB, at 3 s a GiB | `40a7400`, `c2f875c`, `226c909`: reused buffers and a reserve of touched heap | In that loss a host's heap grew by at most 82 MiB, its bins by 52 and its nodes by 132. At 3 s a GiB that would be 0.8 s, shared among threads (reasoned) |
| 400 overloaded boxes took each other out | `521d2da`, `7b1ecc3` | None from real hosts in this round |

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

On fresh separate machines: full size through several losses, beside the skeleton; the free cycle against the beat; and 400 boxes
with a core each. Until then the first round's failures are the latest evidence from real machines.
