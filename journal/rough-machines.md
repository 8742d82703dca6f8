# A benchmark with the trouble of real machines

## The problem

On one machine, 0.6.1 loses a box in a storm among 41 million processes with a wait of about 4 s. On 24 virtual machines, the loss of a site made readings wait from 20 to over 45 s, and the cluster sometimes broke down before the storm.
The benchmark hid three things. Its links had no capacity. A busy box could borrow any idle core. And no box ever stood still, so nothing provoked the cluster's own costly reactions. Borrowed machines are too dear for every change.

## How to make each

| Trouble | Chosen | Not chosen |
|---|---|---|
| A narrow link | The kernel's `tbf` on each box's device, whose `overhead` charges each packet | Shaping in the delay line's thread. It sees only the traffic between zones, and would take cores from the generator |
| Few cores | Each box has its own, and the generator the rest | A control group's quota. It stops the whole box for the rest of each period, and leaves state on the machine if the run is killed |
| A short box | A real-time thread on each of its cores, which spins for 1 to 5 ms at a time | Stopping the box for a part of each few milliseconds. The lost time would have shown as idle |
| A stall | SIGSTOP to the box's programs | Real-time threads that take all its cores. For 300 ms those would also hold up the kernel's threads on those cores, and with them other boxes' disks |

Only the chosen ones were built. The simulator has the same four (`src/tools/sim/roughness.hpp`), but its lanes and gateways still take no time.

## The settings of `rough`

They are the real cluster at a fifth of its size, so that a survivor's core has as much to do in the storm's second. None was moved after the first run, and they are now frozen.

| | 24 machines | `rough` | Why |
|---|---|---|---|
| Boxes, and those that live | 24; 16 | 9; 6 | The fewest with three in each site |
| Cores of a box | 5.7, beside the tunnel's | 3 | It leaves five of 32 for the generator and the delay lines |
| Processes | 41,040,000 | 8,208,000 | The survivors have 18 cores, where the real ones had 91 |
| Shards | 192 | 36 | About as many meters in each, so that a load takes as long |
| What a box can send, MB/s | 150 | 80 | As much for each core |
| A packet's cost | Two cores for 12,000 to 16,000 a second | 20 µs of the link | A guess. The cores are already left out above |
| Round trip between sites, ms | 10 | 10 | |
| Short boxes | A few, and once nine, which lost 1 to 4 of 8 cores and changed within minutes | Two, which lose an eighth to a half and change every 20 s | |
| Stalls of 30 to 300 ms | Not measured. About 120 take-overs in 26 s suggest one in 40 s for each box | One in 20 s | Nine boxes should see about as many in a run as 24 did, and get three quarters as many |

Three harsher settings were ready in case 0.6.1 should cope. They were not needed.

## The table

`rough` ran six times on a quiet 32-core EPYC, with 0.6.1 and the counters of [counting-work.md](counting-work.md). Each run was stopped after 75 s, about 46 s after the storm, so none has an audit.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Longest wait, s: over | 58 | 51 | 62 | 46 | 48 | 48 |
| In the 7 s before the storm: p50; p99, ms | 2,949; 38,797 | 2,359; 26,214 | 22,544; 52,073 | 279; 1,016 | 233; 2,359 | 176; 5,898 |
| Sound boxes taken down, the fill included | 15 | 27 | 22 | 20 | 23 | 20 |
| Copies loaded again after a cut of their log, in the 17 s before the storm | 21 | 33 | 28 | 10 | 16 | 17 |
| Spares woken in that time | 23 | 36 | 31 | 18 | 31 | 42 |
| Primaries taken over; handed over, in that time | 12; 28 | 27; 47 | 28; 14 | 15; 28 | 36; 16 | 20; 36 |

Here is the sixth beside the one traced run of 0.6.1 at full size on 24 machines. Times count from the storm's start, and a phase gives the times by which half, 90% and all of the survivors had finished.

| | 24 machines | `rough` |
|---|---|---|
| **Longest wait of an ordinary reading, s** | **Over 45** | **Over 48** |
| The limit, s | 0.2, from a bare program | 0.16: five round trips, three writes, three beats and 80 ms for a take-over |
| Before the storm: p50; p99, ms | Already 25 s behind | 176; 5,898 |
| Primaries taken over, s | 0.5; 0.7; 0.7 | 0.6; 1.0; 1.0 |
| Inputs no longer wait at primaries, s | 54; not in 70 | 3.4; 9.6; 9.6, but they waited again until the end |
| Inputs no longer wait at gateways, s | Not in 70 | 38; not in 46 |
| Commits take under 150 ms, s | Not timed | 3.4; 17; 17, and again until the end |
| Letters are confirmed within 0.5 s | Not timed | 9.6; 24; 24, and again until the end |
| Backups within 0.5 s of their logs, s | 7.4; 22; 54 | 0; 17; 17, and again until the end |
| Spares awake, s | Not in 70 | Not in 46 |
| Up to the 90%: computing | 55%. Of the nodes' time, 45% loads copies | 68%. Of the nodes' time, 41% loads copies |
| Sending | 20%, with the tunnels | 7% |
| Working for the disk | 3% | 4% |
| Stolen | 9% | 11% |
| Idle | 13% | 11% |
| A box reads from its disk, MB/s | 178 | 216 |
| A box's device: MB/s; packets a second | 57; 7,700 | 39; 5,200 |
| A primary's µs for an event | 2.5 to 4.8 | 2.2 to 3.1, on four boxes |
| Sound boxes taken down | 21 | 20 |
| Why the last were last | All were behind | All were behind. The last three lost no core, and each was taken down two to four times |
| The oldest input at a gateway; at a primary; the oldest commit; letter; stream, s | Not timed | 10.2; 8.8; 13.9; 21.4; 20.0 |

## What the roughness does by itself

These are single runs on another such machine, each with a seed of its own. "Smooth" has the same boxes, cores and round trips, but wide links, no short boxes and no stalls. "Newer" is 0.7.0 as it stood when the row was added.

| | 0.6.1, smooth | 0.6.1, half the rate | The same again | Newer, half the rate | Newer |
|---|---|---|---|---|---|
| Longest wait, s | **0.88** | 11.4 | Over 18, and stopped | 1.39 | **0.87** |
| Before the storm: p50; p99, ms | 84; 217 | 88; 201 | 90; 442 | 80; 184 | 84; 352 |
| Sound boxes taken down | 0 | 6 | 15 | 1 | 1 |
| Loads after a cut of the log: before the storm; after it | 0; 0 | 16; 20 | 0; 95 | 0; 0 | 0; 0 |
| Cores stolen from the survivors in the storm's second | 0% | 1% | 0% | 16% | 5% |
| Bytes for an event: calm; in the storm's second | 255; 138 | 263; 182 | 360; 151 | 200; 84 | 132; 76 |
| The generator was late by at most, ms | 35 | 24 | 19 | 14 | 17 |

So the cores alone are enough for 0.6.1, and all of its collapse comes from the three troubles. We had expected the lack of cores to be a large part. The three were not tried one by one.
At half the rate, 0.6.1 waited 11 and over 18 s here, and from 4 to 16 s on 24 machines. The generator keeps up with the whole storm when the cluster does.

## Where they differ

- **`rough` is harsher on 0.6.1.** On 24 machines, two unpatched runs of 0.6.1 were calm before the storm, with a p99 of 0.4 and 1.9 s, and had longest waits of 20 and 27 s, though their load ended 20 s after it. Here three of six were seconds behind before the storm. One short box is a ninth of this cluster, and more than half of all shards have a copy on it.
- **Sending is cheap in cores.** There is no tunnel, so a change that saves packets gains only link time here, and will gain more on such machines. A box also has 8 peers and not 23.
- **Nine boxes share one disk and one page cache.** Its syncs took up to 285 ms while they read 2 GB a second.
- **A stopped box's kernel still acknowledges packets,** where a stalled virtual machine's does not. A short box's scheduler also sees its thief, and can move threads away from it.
- **It was kinder to newer code.** About the same code waited 0.87 s here and 9.2 s on 24 machines, once each. There a machine lost three of its eight cores 12 s after the storm, with spares still waking. With 16 survivors, one is nearly always short. Here both short boxes can be in the dead site.
  So the seed matters, as the slower run at half the rate shows. Judge a change by several runs, and do not take a second here for a second there.
