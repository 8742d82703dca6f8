# On separate machines

**Problem.** One machine has no real network, and cannot lose power under one box. What do those change?

**In short.** No run gave a wrong answer, and power loss lost nothing. Full size holds 2 million messages a second while
nothing fails. **Through a box's loss it misses the 1 s target in every run, and the 5 s promise in three of four**,
counting acknowledgements. Small boxes scale from 25 to 100. The one try of 400, on too few machines, failed.

All figures are of `b661da3`, from one short run each, and no journal had been trimmed. The machines were AMD EPYC virtual
machines with 4 GiB a core, Linux 7.3 and ext4 on a loop device. Their network is a tunnel, with a round trip of 3 ms at
best, which uses their own cores. Speeds vary between runs, and processors by up to a factor of two between machines.
Eight of the fifty that were asked for did not start, which explains the odd shapes. Clusters were made with
`tandem init --nodes N --lanes L --box ...` and `tandem host`. A **loss** cuts the machine off, and its power 4 s later.

## True power loss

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

## Full size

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

### Why sound boxes were taken down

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

**Not tried:** keeping a reserve of touched memory; bounding the bytes that a lane takes in one turn; and letting no box be
taken down for mere slowness while a repair is under way, which would end the chain whatever its cause.

## Boxes of one node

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

## Not repeated since

Three later changes aim at the chain of `stuck lane` failovers: `a7340f7` waits longer for a box that is busy starting or
copying, `f5c7fab` compresses the journal and keeps first writes off the lane's thread, and `40a7400` reuses a snapshot's
memory. The loss at 2 M/s was to be repeated with them, but no machines could be had in two tries, of 26 and then 21.
**Whether they keep the 5 s promise on separate machines is not measured**, so the failures above are the latest evidence.
The run to repeat first is B with a loss, on fresh machines and a freshly started cluster.
