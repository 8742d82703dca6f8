# The figures of 0.6.0

This was the performance page of 0.6.0 and 0.6.1. [Performance](../docs/performance.md) has the current figures.

One machine carries 2 million messages a second on 13 cores, and a box's silent death then costs clients about 140 ms. It also holds 41 million processes with timers.
Beside 0.5.1, this version takes 0.6 to 0.85 times the cores and a third of the memory for a small process, and rides through two deaths at once about eight times faster.
It misses most of its targets for waits and cores. **It waits longer than 0.5.1** when a box returns on a shared disk, with large states, at the grid's p99, and on 400 machines.

No audit found anything lost or repeated. [Two runs](#past-what-one-machine-carries) were given up before theirs.

## Method

One virtual machine with 32 AMD EPYC cores, 125 GiB and one disk carries all the boxes and the load, with default settings and a new seed for each run. Its memory is touched once beforehand, since a first touch is slow there.
Other tenants share its host and its disk. **A † marks a run in which they took from half a core to three, and a ‡ more.**

Every figure is of 5022177 unless it names another commit. The release adds one small fix to that. Version 0.5.1 is cc92af2, with its one spare and the same generator.
Lists give every run, in order, and the two versions ran in turn. A single figure is one run. **A figure in bold misses its target.**

[The benchmark](../docs/benchmark.md) defines the load, the checks and the figures. A longest wait covers records, replies and acknowledgements. [`bench/survey.py`](../bench/survey.py) has each row's flags, and runs it by name:

    bench/survey.py kill quiet 40-million
    bench/survey.py kill --flags='--spares 1 --program /opt/tandem-0.5.1/bin/tandem'

Most rows last under half a minute, and end before a journal is trimmed. [A longer run](#twenty-kills) waits more. The journal has [earlier figures](figures-before-0.6.0.md), and [how these were taken](measuring-0.6.0.md).

## The grid

Full size is 25 boxes of 40 nodes, 300,000 processes with 5 GB of state, 12,000 consoles and 2 million messages a second. The row `kill` adds one silent death:

| Figure | 0.5.1 | 0.6.0 | Target |
|---|---|---|---|
| Cores that other tenants took | 0, 11.8, 0, 0.8, 1.7, 0 | 8.7, 1.3, 0, 1.0, 0, 0 | |
| Cores | 15.5, 17.5, 14.7, 17.0, 16.1, 15.7 | **15.6, 13.5, 12.8, 13.7, 13.5, 12.9** | Half |
| Longest wait in the death, ms | 138, 1077, 144, 146, 233, 155 | **734, 152, 131, 136, 134, 143** | 100 |
| Longest wait outside it, ms | 87, 729, 91, 123, 374, 86 | 470, 134, 104, 413, 91, 168 | |
| Steady p50, ms | 36, 225, 36, 43, 40, 37 | **109, 50, 36, 70, 36, 41** | 32 |
| Steady p99, ms | 57, 508, 63, 90, 242, 59 | **233, 96, 74, 328, 68, 127** | 45 |
| Peak memory, GiB | 24.8 to 25.2 | **20.3 to 20.6** | 19 |
| Sound boxes taken down | One, in the second run | None | None |

| Row | Figure | 0.5.1 | 0.6.0 | Target |
|---|---|---|---|---|
| `five-boxes` | Million messages a second | 1.5‡, 1.6†, 1.5 | 2.0‡, 2.0, 1.98 | 2 |
| | Longest wait, s | 7.1, 6.9, 5.6 | **0.39, 0.44, 0.60** | 0.25 |
| `five-boxes-small-state` | Cores | 12.7‡, 13.6†, 13.2 | **9.0†, 8.0, 8.1** | 0.4 times |
| | p50, ms | 104, 26, 23 | **53, 27, 26** | 20 |
| `quiet` | Cores | 3.0†, 2.8, 2.7 | **2.3, 2.0, 2.1** | 1 |
| | p50, ms | 8.7, 5.9, 5.0 | **8.1, 4.7, 4.6** | 2.5 |

### Past what one machine carries

| Row | Measured | Target |
|---|---|---|
| `peak`: 5 million a second for 60 s, with a death | **It fell 30 s behind, and was given up** | Held, with no wait over 0.5 s |
| `past-capacity`: 15 million a second for 10 s | It carried **2.6 million** a second, and an operator waited **26 s**. One sync took 4.7 s. No sound box was taken down | 90% of the peak; 0.5 s |
| `400-boxes`, at 8e7a26b | **It filled, [fell behind](four-hundred-on-one-machine.md) and was given up**‡ | No wait over 1 s |

All the boxes share one disk here. [Trials with their files in memory](what-stands-in-the-way.md#with-no-disk), which save nothing, held the peak for 20 s and the 400 boxes, and had far shorter waits in returns and backups.

## Faults

These are at full size. The pause, the stuck disk and the faults of the network last 4 s, and a wait includes the fault's end.

| Row | Longest wait, ms | Target |
|---|---|---|
| `kill-two`: records | **887**‡, 186†, **255**. 0.5.1 had 2769‡, 523†, 1040 | 250 |
| `kill-two`: acknowledgements | **427**‡, 148†, 140. 0.5.1 had 5367‡, 1979†, 2085 | 250 |
| `node`; `pause`; `disk` | 238; 128; 132 | 250 |
| `cut`; `one-way`; `loss` | **262**; 196; **441**‡ | 250 |
| `zone`: one of three, with no delay between them | 250 | 500 |
| `blackout` | 7,446. Memory rose from 19 to 29 GiB | 10,000 |

### Twenty kills

The row is `'twenty-kills --state-bytes 8192 --seconds 400 --max-wait 60'`. It has half the state, so that it fits a disk of 79 GB. After every journal has been trimmed, a box dies and returns every 20 s.
[Separate machines](#thirty-minutes-with-twenty-kills) ran the full state for 30 minutes.

| Figure | Measured | Target |
|---|---|---|
| Longest wait in a death | **1.76 s**, and next 455 ms. The median was 208 ms | 150 ms |
| Longest wait in a return | **0.5 to 3.6 s** | 250 ms |
| Steady p50; p99 | **59; 786 ms** | 32; 45 ms |
| Memory at first, after ten kills and after twenty | **12.9, 19.3 and 20.9 GiB**, and 23.3 at its peak | Flat |
| Disk, likewise | **36, 55 and 64 GiB**, with the files for replays | Flat |
| Sound boxes taken down | None | None |

With three such kills, the returns cost 0.5, 2.4 and 0.6 s, where 0.5.1's cost 0.11 to 0.12 s. The likely cause is that [the box takes the shared disk](falling-behind.md#a-boxs-return-on-a-shared-disk) to read its journal. That run of 0.5.1 waited 3.1 s between its faults.

## Work on all processes

These run at full size under the full load. A split, a deploy or a backup should add at most 100 ms to the longest wait.

| Row | Takes | Longest wait meanwhile; otherwise, ms |
|---|---|---|
| `split`, of one shard | 1.1 s | 246; 153 |
| `deploy` | 3.0 s | 130; 105 |
| `backup` | 52 s, and 13 GiB more memory | **691**; 96. It can be [seconds](backups-without-a-pause.md) on a slow disk or with untouched memory |
| `broadcast-and-scan`: a broadcast | 0.1 s | 87; 173 |
| `broadcast-and-scan`: a scan | 1.3 s | 323; 173 |

## The national grid

Six boxes of four nodes run [the national load](../docs/benchmark.md#the-national-load). Bytes for a meter cover all three copies and the hosts.

| `4-million`, with a death | 0.5.1 | 0.6.0 | Target |
|---|---|---|---|
| Events for each core-second | 69,000‡, 70,000†, 77,000 | **99,000†, 106,000†, 112,000** | Twice |
| Bytes for a meter | 5,935 to 5,959 | **1,943 to 1,994** | 1,200 |
| Longest wait in the death, ms | 142, 162, 99 | **166**, 125, 107 | 150 |
| Longest wait outside it, with the rebuilding of spares, ms | 867, 671, 543 | 130, 127, 74 | 150 |
| Steady p99, ms | 360, 270, 193 | 82, 84, 45 | |

| Row | Bytes for a meter | Steady p99, ms | Longest wait of an ordinary reading | Its target |
|---|---|---|---|---|
| `10-million`: storms by inputs, timers and a broadcast | **1,425** | 160 | **663, 417 and 850 ms** | 250 ms |
| `40-million`: an eighth of the real rate, and a death in a storm | 1,125 | 233 | **3.9 s**, and 478 ms outside the storm | 250 ms |
| `sites`†: 4 million meters on nine boxes lose a site in a storm | | 74 | 293 ms | 500 ms |
| `far-sites`: the same, 10 ms apart | | 113 | 409 ms | 500 ms |

The 40 million took 12 cores and 42 GiB, and no timer outside the storm was over 0.91 s late.

In `beyond-memory`†, a million meters of 2 KiB are ten times the boxes' budget. The cluster took 1.9 GiB with a p99 of **45 ms**, against 8.0 GiB and 24 ms for `in-memory`. The target is a fifth more.
The kernel was free to cache the files, so a machine that really lacks the memory will be slower.

## Other shapes

| Row | Cores | p50; p99, ms | 0.5.1, on another machine of the kind |
|---|---|---|---|
| `large-state`, in which a death cost 156 ms | 12.7 | 58; 104 | 15.5 cores; 37; 65 |
| `pairs`, at 2 million messages a second | 13.9 | 64; 98 | 16.6 cores; 57; 90 |
| `hot`, at 800,000 | 9.2 | 55; 68 | 9.8 cores; 55; 68 |
| `fan-out`, at 400,000 | 5.1 | 25; 33 | 5.3 cores; 23; 28 |
| `idle`, with 1,000 nodes | 1.0 | | 0.8 cores |

In `consumer`, one consumer kept up with a million records a second, at a p99 of 57 ms over HTTP and 53 with the C++ client.

| `interfaces`, on five boxes | 32 bytes: a second | p50, ms | 16 KiB: MB/s | p50, ms |
|---|---|---|---|---|
| HTTP, one caller | 690 | 1.4 | 10 | 1.5 |
| HTTP, 64 callers | 20,800 | 3.1 | 304 | 3.4 |
| HTTP batches | 1.3 million | 10.5 | 565 | 6.9 |
| C++ `call`, one caller | 740 | 1.3 | 9 | 1.7 |
| C++ `send` | 2.4 million | 5.8 | 808 | 5.1 |
| Server-Sent Events | 1.0 million; 0.5.1 had 1.2 | 14.6 | 354 | 11.3 |
| C++ `follow` | 1.0 million; 0.5.1 had 1.3 | 13.1 | 354 | 11.0 |

## Beside other systems

These carried the `relay` load in a closed loop, in turn on one machine. [Their promises differ](peers.md#the-promises-differ), and their drivers are not in this repository.

| | Million messages a second | Thousand for each core-second |
|---|---|---|
| Tandem 0.6.0 | 5.0‡, 6.1‡, 11.4 | **343, 398, 553**. The target is five times Ra's |
| Tandem 0.5.1 | 7.8†, 6.2‡, 9.8 | 356, 330, 427 |
| Ra 2.17.2, in 33 groups with batches of 1,000 | 2.3, 4.0, 4.2 | 153, 196, 201 |
| Restate 1.8.1, with no skew | 0.008 | 0.34 |

Ra's first run fell in a noisy spell too. On the same machine, five boxes made 22,500 calls a second to an outside [service](../docs/services.md), by `services_benchmark 360000 32`.

Tandem's first version, 8ca5f2a, ran `'kill --rate 2e5 --seconds 8'` under its own generator, in turn with this one:

| | 8ca5f2a | 0.6.0 |
|---|---|---|
| Cores | 26.8, 27.1, 27.0 | 6.7, 6.4, 6.4 |
| Longest wait, ms | 2677, 2833, 2952 | 100, 131, 109 |
| Steady p99, ms | 68, 78, 60 | 41, 41, 43 |

## Separate machines

These virtual machines share their hosts, and a few always lose half their time to other tenants. Tunnels join them, use their cores, and have a round trip of 2 ms at best. Speeds vary between runs, and processors by up to a factor of two.
Each figure is one run at 5022177, unless it says otherwise, and a p99 is the median over the load's parts. Every audit passed. [The journal](many-machines.md) has the flags and all other runs, of which one waited 32 s.

### Forty-one million processes in three sites

24 machines of eight cores each run eight nodes and two lanes, under `--load national --full --zones 3 --fault zone --storms 1`. One site is lost in a storm of four million inputs.

| Messages a second | Bytes of a meter | Round trip between sites, ms | Steady p99, ms (target 150) | Longest wait of a reading, s (target 1) |
|---|---|---|---|---|
| 4 million, the real rate | 600 | 10 | **213** | **5.7** |
| 4 million | 130 | 5 | **168** | **3.5** |
| 2 million | 300 | 5 | **197, 182, 168** | **2.7, 2.3, 2.5** |
| 1 million | 600 | 10 | 147, 143 | 0.89, 0.61 |

The first row has 25 GB of state. Its boxes took 57 cores in all, and up to 13 GiB of memory and 16 of their 24 GiB of disk each.

Power cuts, which drop all that was not synced, were tried with half as many processes and a million messages a second:

| Power is cut to | Longest wait |
|---|---|
| Two machines | 0.33 s |
| A site | 0.31 s, and 0.65 s when it returns |
| All, which restart at once | 9.2 s |
| All, and again 8 s later | 18.9 s |

### Four hundred machines

Each has two cores and one node, and together they carried the grid's 2 million messages a second for 85 s. The coordinator died silently, and later another box. The two versions ran in turn on the same machines.

| Figure | 0.6.0 | 0.5.1 | Target |
|---|---|---|---|
| Steady p50; p99, ms | 145; **256** | 112; 184 | A p99 of 172 |
| Longest wait in each death, s | **0.48, 1.8** | 0.41, 0.53 | 0.31 |
| Times that a sound box was taken down under load | **3** | 3 | 0 |
| Cores of a box | 0.22 | 0.30 | |

### Thirty minutes with twenty kills

At 8e7a26b, 25 machines of four cores carried the full grid while a box died and returned every 90 s. The deaths cost **0.26 to 0.69 s, and once 2.0 s**. Waits of up to 1.4 s also came between them, and sound boxes were taken down **five times**.

| GiB in the whole cluster, after | 3 minutes | 12 | 18 | 24 | 30 |
|---|---|---|---|---|---|
| Memory | 25.4 | 28.9 | 30.0 | 30.1 | 30.4 |
| Disk | 81 | 83 | 85 | 85 | 84 |
