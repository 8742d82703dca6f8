# The figures of 0.5.0, and of 0.6.0 in the making

This was the performance page until the last fixes of 0.6.0. [Performance](../docs/performance.md) has the current figures.

Version 0.6.0 carries 2 million messages a second on 13 to 15 cores of a calm machine. Beside 0.5.1 it takes 0.6 to 0.9 times the cores, and a third of the memory for a small process.
It misses most of its targets for waits, a backup under full load costs clients seconds, and one machine still does not hold 5 million a second.
No audit found a message lost or repeated, but **one run with 41 million processes failed its audit, because a timer was 30 s late.** Three other runs were given up before theirs.

## Method

One virtual machine with 32 AMD EPYC cores, 125 GiB and one disk carries all the boxes and the load, with default settings and a new seed for each run.
Other tenants share its host and its disk. The processor time that they took is given as "stolen", and was under 2% unless a figure says otherwise. [The benchmark](../docs/benchmark.md) defines the load and the figures.
Full size is 25 boxes of 40 nodes, 300,000 processes and 12,000 consoles. A longest wait covers records, replies and acknowledgements.

Each figure names the commit that was measured. "Near" a commit means a tree that differed from it by a few small fixes or by added logging. **A figure in bold misses its target.**

## 0.6.0 beside 0.5.1

These are three runs of each version in turn, each with its own generator, and all passed their checks. **The host was noisy, and took up to ten of the 32 cores.** So the waits are longer than either version's own, and do not rank the two.

| `tandem bench` | Figure | 0.5.1 (cc92af2) | 0.6.0 (eb4024e) | Target |
|---|---|---|---|---|
| `--full --fault kill --seconds 15` | Cores stolen | 7.9, 8.1, 7.5 | 6.3, 8.8, 5.0 | |
| | Cores | 18.1, 18.2, 18.0 | **16.0, 16.1, 14.6** | Half |
| | Peak memory, GiB | 26.0, 25.2, 25.1 | **20.4, 20.2, 20.4** | 19 |
| | Steady p50, ms | 160, 129, 111 | **88, 131, 88** | 32 |
| | Steady p99, ms | 1,114, 295, 229 | **262, 295, 193** | 45 |
| | Longest wait in the kill, ms | 463, 545, 580 | **350, 433, 264** | 100 |
| | Longest wait outside it, ms | 1,316, 411, 329 | **410, 449, 292** | 100 |
| | Sound boxes taken down | 1, 0, 0 | 0, 0, 0 | 0 |
| `--full --boxes 5 --nodes 4 --state-bytes 1024 --seconds 8` | Cores stolen | 9.7, 7.1, 2.9 | 10.4, 0.7, 1.1 | |
| | Cores | 14.3, 13.9, 14.2 | **10.4, 8.3, 8.6** | 0.4 times |
| | p50, ms | 68, 54, 30 | **96, 42, 37** | 20 |
| `--processes 100 --rate 1000 --seconds 5` | Cores stolen | 3.2, 0.5, 0 | 1.0, 1.6, 0 | |
| | Cores | 2.9, 2.9, 2.8 | **2.3, 2.2, 2.2** | 1 |
| | p50, ms | 24.6, 8.5, 6.3 | **12.0, 14.9, 7.4** | 2.5 |

On five large boxes the usual wait has grown. In three earlier pairs of runs, the p50 was 22 to 24 ms for 0.5.1 and **37 ms** at 6dbca07.

These ran on 0.6.0 alone, on calm hosts but for 0.8 stolen cores in the first. Each figure is one run.

| `tandem bench --full` with | Commit | Longest wait | Target |
|---|---|---|---|
| `--splits 3 --seconds 12` | 9f5c6e1 | 149 ms, and 121 outside the splits | 100 ms added |
| `--deploys 1` | 9f5c6e1 | 155 ms, and 87 outside the deploy | 100 ms added |
| `--backups 1 --seconds 35` | 9f5c6e1 | **5.1 s, which fails the run.** The backup of 5.1 GB took 55 s, and memory rose from 19 to 36 GiB | 100 ms added |
| `--fault kill --seconds 70` | 9f5c6e1 | **359 ms** in the kill, and **438 ms** near the end. The p50 was **46 ms** and the p99 **229**, on 12.8 cores | 100 ms |
| `--fault kill-two` | 9f5c6e1; d143f7a | **272 ms**; 213, 167 and 172 ms. The p50 was **37 to 41 ms** and the p99 **72 to 82** | 250 ms |
| `--fault blackout --max-wait 60` | d143f7a | 7.3 s, before any trim. Memory rose from 19 to 28 GiB | 10 s |
| `--boxes 5 --nodes 4 --seconds 12` | 9f5c6e1 | 229 ms, at 2.0 million a second | 250 ms |
| `--rate 5e6 --fault kill --seconds 20` | d143f7a | **38, 2.8 and 37 s. It carried 1.9, 4.7 and 1.9 million a second.** In the two bad runs a sync took over 2.6 s | 0.5 s |
| `--rate 5e6 --fault kill --seconds 60` | d143f7a | **It fell behind after about 10 s, before the kill, and was given up with no audit** | 0.5 s |
| `--boxes 24 --zones 3 --fault zone` | 9f5c6e1 | 233 ms | 0.5 s |
| The same with `--zone-round-trip-ms 10` | 9f5c6e1 | **It fell behind from the first second, and was given up with no audit.** By then the boxes took 18 cores, and the load and the delaying of packets 10 | 0.5 s |
| That, at `--rate 500000` | d143f7a | **1.1 s** | 0.5 s |
| That, at the full rate on `--boxes 9 --nodes 3` | d143f7a | **2.0 s. It kept up, but had not settled a minute after the loss, and was stopped with no audit** | 0.5 s |

## The national load and cold processes

These are three runs of each version in turn on the same noisy host, with 4 million meters and the generator of 0.6.0:
`tandem bench --load national --processes 4104000 --boxes 6 --nodes 4 --fault kill --seconds 25`.

| Figure | 0.5.1 (cc92af2) | 0.6.0 (eb4024e) | Target |
|---|---|---|---|
| Cores stolen | 6.9, 6.3, 4.1 | 3.8, 1.2, 0 | |
| Bytes for a meter, over all copies and with the hosts | 5,981, 5,953, 5,968 | **2,017, 2,068, 2,003** | 1,200 |
| Events for each core-second | 63,000, 66,000, 69,000 | **88,000, 98,000, 105,000** | Twice |
| Steady p99, ms | 590, 336, 311 | 100, 84, 43 | |
| Longest wait in the kill, ms | 129, 143, 129 | 125, 91, 148 | 150 |
| Longest wait outside it, with the rebuilding of spares, ms | 963, 797, 773 | **161**, 126, 62 | 150 |

### A site lost in a storm

These are three runs each at d143f7a, on a calm host: `tandem bench --load national --processes 4104000 --boxes 9 --nodes 3 --zones 3 --fault zone --storms 1 --seconds 30`.

| Figure | No delay between sites | `--zone-round-trip-ms 10` | Target |
|---|---|---|---|
| Longest wait in the storm, ms | 145, 129, 142 | 412, 342, 310 | 500 |
| Longest wait until the spares were rebuilt, ms | 487, 131, 151 | 420, 474, 395 | 500 |
| Steady p50, ms | 20, 21, 20 | 74, 76, 74 | |
| Steady p99, ms | 34, 39, 34 | **152, 180, 156** | 150 |

### Forty million meters

Each row is one run of `tandem bench --load national --processes 41040000 --boxes 6 --nodes 4 --shards 192 --rate 500000 --seconds 30 --max-wait 60 --storms 1`. The storm is four million inputs in one second.
The targets are 250 ms for the longest wait and 1,200 bytes for a meter.

| With | Commit | Longest wait | Latest timer | Steady p99, ms | Bytes for a meter | Audit |
|---|---|---|---|---|---|---|
| `--fault kill` | d143f7a | **7.1 s** | **30.1 s or more** | | | **Failed** on that timer, and went no further |
| `--fault kill --patience 120`, and the same seed | 7f9c44e | **11.1 s** | **23.7 s** | 152 | 1,196 | Passed |
| `--fault kill --patience 120` | 7f9c44e | **4.6 s** | **18.3 s** | 119 | 1,108 | Passed |
| `--patience 120` | 7f9c44e | **4.8 s** | 3.1 s | 125 | 1,183 | Passed |

The last three allow a timer 120 s in place of 30, to show how late it gets. Timers are that late only in runs with a kill, and the cause is not known.
The figure includes the audit, which overloads most shards, takes 42 to 64 s, and begins before the spares have been rebuilt.

### Ten times the memory

A million meters of 2 KiB are ten times a budget of 110 MB. Each row is one run at d143f7a of
`tandem bench --load national --processes 1026000 --state-bytes 2048 --boxes 6 --nodes 4 --shards 60 --rate 30000 --seconds 20`.
The kernel was free to cache the files, so a machine that really lacks the memory will be slower.

| With | Longest wait in it; outside it, ms | Steady p99, ms | Peak memory, MiB | Target |
|---|---|---|---|---|
| `--fault kill` | 75; 41 | 31 | 9,231 | 150 ms |
| `--memory 110MB --fault kill` | 132; 150 | 35 | 2,198 | 150 ms |
| `--memory 110MB --splits 1` | 30; 35 | 26 | 1,928 | 100 ms added |
| `--memory 110MB --deploys 1` | **400**; 34 | 24 | 2,099 | 100 ms added |
| `--memory 110MB --backups 1` | 36; 112 | 29 | 2,253 | 100 ms added |

### Earlier single runs

These ran once each at c3c9ba8, on six boxes. [The journal](cold-processes.md#results) has the rest.

| Load | Measured |
|---|---|
| 4 million meters, with a kill | **1,672 bytes** for a meter, against the 2,000 above |
| 10 million, with three storms | **1,306 bytes**, and a longest wait of **347 ms**. 0.5.1 had 5,795 bytes and 285 ms |
| 40 million, with no spares and no fault | 1,114 bytes, and a longest wait of 129 ms |
| Ten times the memory, with the files dropped from the kernel's cache every second | A p99 of **48 ms**, against 35 with no budget. The target is a fifth more |

The rest of this page is of 0.5.0.

## Twenty kills at full size

This is one run of `tandem bench --full --kills 20 --seconds 1800 --max-wait 60` at `7236592`, which lacks only the last change to how late nodes are counted. It warmed up until every journal had been trimmed,
and each kill was followed by that box's return. 0.4% was stolen, and the slowest sync took 27 ms. A compiler took five cores at the lowest priority for two minutes, around the seventh and eighth kills.

| Figure | Target | Measured |
|---|---|---|
| Messages a second | 2 million | 2.0 million |
| Longest wait in a kill | 150 ms; the promise is 5 s | **210 ms**, and 131 ms at the median. 16 of the 20 met the target |
| Longest wait in a box's return | 250 ms | 160 ms, and 122 ms at the median |
| Steady p99, over the 1,576 s between faults | 40 ms | **59 ms**. The p50 was 37 ms, and the longest wait 145 ms |
| p99 and p99.9 of the whole run, faults included | | 63 and 88 ms |
| Bystanders' p99 during repair | 50 ms | **62 ms** |
| Repair, until every shard has three complete copies | 0.5 s | 0.28 s |
| Needless failovers | 0 | 0 |
| Cores | 7.8 | **15.2**: hosts and gateways 9.5, nodes 5.5, etcd 0.2 |
| Memory | Flat | **26 GiB at first and 32 at the end** |
| Disk | Flat | **40 GiB at first and 69 at the end**, with the files that are kept for replays |

The target for cores is 1.5 times the cost of a bare program that does only the unavoidable work. On a machine of the same kind that program took 5.2 cores, with a p99 of 36 ms.

The victims were in turn the boxes of the busiest process, the coordinator, etcd's leader and the most clients. The kills cost, in ms: 134, 131, 160, 210, 139, 126, 137, 131, 140, 130, 119, 130, 167, 120, 120, 122, 134, 127, 130, 158.

![Wait over time through the worst kill](wait-through-a-kill.svg)

## Beside earlier versions

The two versions of each pair ran in turn on one machine, three times each, with one silent kill in a run of 6 to 12 s. Such short runs end before the first trim.

| Load | Version | Longest wait, ms | Repair, s | Steady p99, ms | Cores | Memory, GiB |
|---|---|---|---|---|---|---|
| 2 million a second | 0.4.0 | 2,364, 1,800, 1,916 | 2.3, 1.8, 1.9 | 94, 48, 49 | 17.3, 15.7, 16.2 | 19 to 20 |
| | Near `07dcdd1` | 136, 138, 136 | 0.17, 0.16, 0.17 | **48, 63, 70** | **14.3, 14.3, 14.6** | 25 |
| 200,000 a second | The first version, `8ca5f2a` | 4,033, 2,363, 3,672 | | 98, 96, 96 | 26.3, 26.5, 26.1 | |
| | `cf45167` | 148, 119, 125 | | 44, 41, 40 | 8.1, 7.1, 6.9 | |

The first run of 0.4.0 had 5% stolen. Three further kills near `07dcdd1` cost 148, **170** and 130 ms, on 15.1, 15.9 and 14.2 cores.

## Other faults

Each was run once at full size near `07dcdd1`, before any trim. A wait includes the fault's end. In the three faults of the network, clients use TLS.

| Fault | Target | Longest wait |
|---|---|---|
| A late backup: what it adds to the longest wait of the bystanders | 10 ms | Between -3 and **15 ms** in nine kills, and 9 at the median |
| A dead node | 250 ms | 70 ms |
| A pause of 15 s | 250 ms | 129 ms |
| A disk stuck for 4 s | 250 ms | 97 ms |
| A cut of 4 s; a one-way cut | 250 ms | 203 ms; **264 ms** |
| 5% packet loss for 4 s | 250 ms | 227 ms. Earlier commits had **272 to 492 ms** |
| Two boxes at once: records; acknowledgements | 250 ms; 2 s | **1.62 s**; 1.98 s. An earlier commit had **263 ms**; 1.61 s |
| A kill while other programs take a quarter of every core | 0.5 s, and a p99 of 100 ms | 150 ms, and a p99 of 53 ms |
| A blackout of 1 s | Over in 10 s | **10.9 s**. Every shard answered after 9.1 s, and memory rose **from 25 to 39 GiB** |

With `--spares 0` at `92a9cb9`, a kill cost 274 ms for records and 1.93 s for acknowledgements, and the cluster used 13.2 cores and 19 GiB.
On nine separate machines in three zones 10 ms apart, the loss of a zone cost a C++ client **1.9 s** for a record at `6d5c44c`. The target is 1 s.

## Work on all processes

These ran at full size under the full load, and the cluster's p99 was otherwise about 50 ms.

| Work | Commit | Took | Clients meanwhile | Target |
|---|---|---|---|---|
| A broadcast to 300,000 processes, four times in each of two runs | Near `5de886e`, `cf45167` | 0.57 s | p99 of 58 and **66 ms** | 1 s, and a p99 within a fifth |
| A scan of one field of each, likewise | The same | **1.2 to 1.4 s** | p99 of 57 and **84 ms** | The same |
| `tandem split` from 250 to 275 shards | `cf45167` | 6.0 s | Waited up to **2.7 s** | 100 ms |
| `tandem backup` of 5.1 GB, twice | Near `07dcdd1` | 24 s | Waited up to **3.2 and 4.2 s** | No pause |
| `tandem restore` of that backup, with no load | Near `07dcdd1` | 29 s | | |

## Peak

The target is 5 million messages a second for 60 s, with a p99 under 60 ms and a kill within 0.5 s. **The rate is held only on separate machines, and the p99 nowhere.**

Each row is one run of 60 s near `cf45167`. Each of 25 machines had eight cores and one box of 40 nodes, and five more drove one population. The machines were joined by tunnels, which use their
cores and have a round trip of 2 ms at best. One box was frozen after 33 s and then killed. A p99 is the worst of the five parts'.

| Held | p50, ms | p99, ms | Longest wait of the run | No sound box was taken down |
|---|---|---|---|---|
| 5.0 M/s | 68 to 74 | **125** | **1.04 s**, 20 s after the death | Yes |
| 5.0 M/s | 62 to 66 | **88** | 0.23 s | Yes |
| 5.0 M/s | 62 to 72 | **109** | **0.63 s**, 7 s after the death | Yes |

With four cores for each box, three such runs near `5de886e` held the rate with longest waits of **1.9 to 3.8 s**.

On one machine, 5 million a second takes about 25 cores and writes over 1 GB a second. **Every run of 45 s or more fell behind**, by 15 s and more. In the one whose syncs were timed, the disk stalled for 0.8 s, and
others had no core to spare. Offered 7 million, the cluster carried **3.2 million**, so throughput still falls past capacity.

Each dot below is a run of 5 to 9 s at `27546dd` or `92a9cb9` that carried what it was offered.

![Steady wait against the rate](wait-against-rate.svg)

## Other shapes

Each was run once, for 3 to 9 s, with [these flags](../docs/benchmark.md#the-load) and under 2.5% stolen. The large state, the ten million processes, the pairs, the hot process
and the fan-out ran on 25 boxes.

| Shape | Commit | Target | Measured |
|---|---|---|---|
| Large state, with a kill | Near `07dcdd1` | Longest wait 150 ms | **156 ms**, with repair in 0.17 s |
| Ten million small processes, with a kill | `27546dd` | Longest wait 250 ms | 115 ms |
| Their overhead for each copy | `27546dd` | Under 200 bytes | **200 bytes**, counting all of the cluster's memory |
| Random pairs, at 2 million messages a second | `27546dd` | As many messages for each core-second as the grid | 140,000; the grid's short runs have 138,000 to 145,000 |
| One hot process, at 800,000 | `27546dd` | The same | 90,000; the grid has 86,000 at that rate |
| A fan-out to 20,000, at 400,000 | `27546dd` | The same | 87,000; the grid has 51,000 at that rate |
| Relay, five boxes of eight nodes, `--window 524288` | Near `07dcdd1` | 1.1 million for each core-second | **539,000**, at 12.4 million a second |
| The same, grouped | Near `07dcdd1` | 1.6 million for each core-second | **544,000**, at 13.5 million a second |
| Five boxes, nearly idle | Near `07dcdd1` | p50 under 2 ms | **3.0 ms**, on two cores |
| 1,000 idle nodes | Near `07dcdd1` | Half a core | **0.81 cores** |
| One consumer of 300,000 processes, over HTTP and with the C++ client | Near `5de886e` | A million records a second | 997,000 and 998,000 of the million offered, with a p99 of 66 and 107 ms |

## Client interfaces

This is one run of `tandem bench --load interfaces --seconds 21` at `3e79f4f`, on five boxes. It has no targets.

| Interface | 32 bytes: a second | p50, ms | 16 KiB: MB/s | p50, ms |
|---|---|---|---|---|
| HTTP, one caller | 864 | 1.2 | 14 | 1.2 |
| HTTP, 64 callers | 22,400 | 2.8 | 332 | 3.2 |
| HTTP batches | 1.5 million | 9.2 | 617 | 6.1 |
| C++ `call`, one caller | 842 | 1.2 | 14 | 1.2 |
| C++ `send` | 3.0 million | 4.9 | 999 | 4.2 |
| Server-Sent Events | 1.2 million | 13.3 | 395 | 9.7 |
| C++ `follow` | 1.6 million | 10.0 | 400 | 9.5 |

## Up to 400 machines

Each box has one node and 5,000 messages a second, on a two-core virtual machine of its own. Tunnels join the machines and use their cores, and speeds vary between runs.
Each row is one run at `b5266fa`, of 16 to 60 s, in which one box was frozen.

| Machines | Held | p50, ms | p99, ms | Longest wait in the loss (target 0.5 s) | Longest wait of all | Cores of a box |
|---|---|---|---|---|---|---|
| 25 | 125,000/s | 57 | 85 | 0.15 s | 0.15 s | 0.28 |
| 100 | 500,000/s | 84 | 119 | 0.38 s | 0.38 s | 0.23 |
| 400 | 2.0 M/s | 109 | 172 | 0.31 s | 0.56 s | 0.28 |
| 400, on longer paths, with one process that takes 36,000 messages a second from all boxes | 2.0 M/s | 156 | 221 | 0.47 s | 0.61 s | 0.29 |

A bare prototype with the same routes had a p99 of 125 to 133 ms on those 400 machines. In the third row, two sound boxes whose machines had lost half their
processor time were taken down four times in all, each time for about a second or less.

## Not measured for this version

- Needless take-overs apart from the others, and the time until each shard has its spare again.
- Any fault but a kill after the trim, and 30 minutes on a busy machine.
- An hour of short-lived processes.
- Any other system beside this one.
