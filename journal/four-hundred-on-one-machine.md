# Four hundred boxes on one machine

This follows [fixed-costs.md](fixed-costs.md).

**Problem.** The target is no wait over 1 s, and no sound box taken down, in

    tandem bench --boxes 400 --nodes 1 --processes 100000 --state-bytes 1024 --rate 200000 --consoles 1000 --clients 25 --fault kill

**It is missed.** The cluster forms and fills its state, which 0.5.1 did not, and then falls behind from the first second. No audit found a wrong answer.

## The runs

All ran on 32-core EPYC virtual machines with one disk. The trial is a7881c0, with added logging and switches. A run that was given up has no audit.

| Code | Cores stolen | Longest wait, s | Cores | Slowest sync, s |
|---|---|---|---|---|
| 8e7a26b, idle | 0 | | 10.7 | 0.02 |
| 8e7a26b | 3.4 | Given up at 65 | About 28 | |
| The trial's first three changes, three runs | 14; 14; 7 | One never formed. Two took 99 and 65 s to form, and were given up | | |
| The same, with the beat held at 72 ms | 2.2 | 20 | 26.4 | 0.57 |
| The whole trial, three runs | 2.3; 1.9; 0.9 | Given up at 48; at 41; 14 | 26.5 in the last | 0.94 |
| With the beat held at 72 ms | 2.3 | 30 | 26.6 | 0.92 |
| With the old bounds for that beat | 2.0 | 33 | 27.3 | 0.90 |
| With bounds of 30 and 5% | 0.3 | 8.5 | 24.8 | 0.98 |
| With no kill, and a profile | 0.4 | 13 | 27.6 | 0.95 |

Sound boxes were taken down under the load in at least two runs. In most runs, the idle one included, one or more fell while the cluster formed, and those were usually the coordinators.

## The profile and the limit

These are cores, with thousands of wake-ups a second in brackets, over 2 s of one run each.

| Threads | Idle | Loaded | Loaded, in the trial |
|---|---|---|---|
| Lanes | 5.6 (83) | 13.3 (65) | 14.3 (93) |
| Control | 4.3 (35) | 6.6 (48) | 6.1 (45) |
| Gateways | 0.2 (5) | 2.7 (55) | 3.0 (61) |
| Nodes | Under 0.1 | 1.7 (10) | 1.6 (12) |
| Journals, errands and the history | 1.1 (23) | 2.1 (31) | 2.2 (31) |

The nodes, which do the users' work, have 6%. The kernel has half to two thirds of the lanes' and the control threads' time, and its hottest function is the one that wakes another thread. No function of ours has 3% of a loaded lane.

A box has 80 ms of processor time a second. With a beat of 72 ms, each of 100 boxes took 36 ms and sent 420 packets a second, and three kills there cost 657 to 727 ms, with a p50 of 279. So the least for 400 is about 15 cores, and a longer beat would itself break the second.
Among 400 a lane sent about 580 packets, and a box took 66 to 69 ms. That beat also needs 11,000 syncs a second of the one disk, and the journals' threads woke for an eighth of that.

**Once commits are late, the cluster adds to its own load.** Primaries handed their shards away 1,000 to 3,200 times in a run, as they do when their disk or node is slow. That makes five maps a second, each of which 400 boxes must decode and sync.
We did not find out whether the cores or the disk give out first. A run with the data in memory would tell.

## What was tried

| Change | What it gained alone | |
|---|---|---|
| The control thread no longer sorts and counts all boxes in each turn | Those functions had 6 to 8% of its samples, and have left the top of its profile | Kept |
| A stretched beat sends to the row in one step and to the column in the other, not to both in both | By count, up to half of the packets to relays. No gain showed in the lanes' time | Taken back |
| Spares get no batches in such a beat | By count, one write in each beat | Taken back |
| The patience with a primary, the hurry after its loss and the channels' probes grow with the beat | Not measured alone | Taken back |
| So do the bounds on a node's lateness. An input counts as late after 50 ms, of which a beat of 72 takes 31 | On 100 boxes, once each: a p99 of 336 ms against 377 | Taken back |
| A box that lacks its neighbours tries one new box a second, not 25. A slow start had opened 195,000 sockets, with 8 cores in handshakes | 86,000 and 97,000 sockets after a usual start, against 78,000 and 100,000 | Taken back |
| Later steps in the beat, and bounds of 40 and 10% for its last level | Nothing on 100 boxes | Taken back |

Five of the whole trial's seven runs reached their audit, and the one run without it did not, on a noisier host. That is too little to pay for slower failovers on any box that is short of cores.
Fourteen runs of 100 boxes on four or six cores were meant to rank the changes. Other work had those cores too, so they rank nothing. Three of the trial waited 1.0 to 2.1 s. In the rest, either version fell behind or barely formed.

## Wrong guesses

- *That eight cores for 100 boxes stand for 32 cores for 400.* Among 400 a box has twice the neighbours and four times the map, and the disk does not grow.
- *That the bound on inputs held back the busiest meter, and so caused the backlog.* Without it the waits grew as quickly.

## What to try next

- A primary should not hand its shard away while its partners' disks and nodes are as slow as its own.
- A map should travel and be saved as its difference from the last.
