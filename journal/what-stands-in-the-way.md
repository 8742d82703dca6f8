# What stands between 0.6.0 and its targets for speed

The figures are from the second machine of [the-wait.md](the-wait.md), in runs of 6 s. The profiles are one each, of 3 s, by timer samples.

## Where the cores go

| Part | At 2 M/s | At 5 M/s | What bounds it |
|---|---|---|---|
| Nodes: the runtime, with the C library | 2.8 | 6.0 | Three executions of each event: see [the flat loop](the-flat-loop.md) |
| Nodes: the module | 0.85 | 2.0 | The user's code |
| Nodes: the kernel | 0.64 | 0.98 | Wake-ups and new pages |
| Lanes: the kernel | 2.4 | 2.9 | 96,000 packets and about 25,000 sleeps a second, whatever the load |
| Lanes: our code | 1.4 | 2.2 | About 700 ns a message. No function has over 0.11 core |
| Lanes: encryption | 0.71 | 1.4 | About 1 GB/s, both ways together. AES-GCM alone would take 0.3 core |
| Lanes: copies and allocation | 0.55 | 1.2 | |
| Lanes: LZ4 | 0.25 | 0.57 | |
| The journals' threads | 0.64 | 0.43 | 3,600 writes a second of two syncs each, so 180 µs a write |
| Gateways: the kernel | 0.84 | 1.6 | One `send` for each of 50,000 records a second, and the clients' packets |
| Gateways: our code | 0.75 | 1.6 | 1.5 µs an input |
| **All, with the smaller parts** | **12.8** | **22.6** | |

So each further million messages costs 3.3 cores, and **6.3 cores are the price of 25 boxes keeping a beat of 9 ms.** In a profile of 980fea9, the two hottest kernel functions of lanes and gateways were those in which
a thread wakes another or is woken, with 1.8 cores between them. A virtual machine leaves the guest for each.

## Each target

| Target | Reached | What stands in the way |
|---|---|---|
| Half of 0.5.1's cores, which is 8 | 12.8 to 13.2, and 13.3 to 13.9 with a kill | Nodes take 4.1. The hosts' kernel time and AES-GCM take 4.2 more, which only fewer packets and syncs can lower. That is over the target before any of the hosts' own code has run. A beat of twice the length might save three cores, and would double the wait |
| p50 of 32 ms | 35 to 37 | 3.4 beats of 9 ms and the generator's 2.5 ms are 33 ms with no late commit. A beat of 8 ms has no room: nine lanes in ten have begun their write by 3.6 ms, a sync takes 3.4 to 3.9, and the release 0.7 |
| p99 of 45 ms | 65 to 76 | It allows one late commit in three, and 8 to 14% are late. Under 1% would have to be |
| Five boxes: 0.4 times the cores, which is 5.4, and 20 ms | 8.2 and 27 ms; or 6.7 and 36 ms | Nodes and gateways alone take 4.3. A beat of 5 ms would have to hold the busiest node's 2.3 ms and two syncs of 2.2 ms together. [One sync](one-sync.md) gained 5 to 11 ms, and weakened two promises |
| A quiet cluster: one core, and 2.5 ms | 2.2, and 5.5 ms | Each message is a commit of its own: eight syncs and about a dozen wake-ups of 20 to 90 µs. Batching would save cores and lengthen the wait |
| 5 M/s with a p99 of 60 ms | Carried for 6 s in one run, with a p99 of 262 ms. 0.5.1 carried 3.8 M/s | The one disk. By count the journals need 950 MB/s, a lane gets only 0.6 writes done in a beat, and 76% of commits are late |
| 90% of the peak under three times the load | Offered 12 M/s for 2 s, it carried 3.7, which is 73%, with no needless failover. An earlier run of 4 s had not ended after 50 s, which is not explained | Every core is busy, and the generator has about four of them. The lanes keep the shortest beat, which is the dearest. A longer one under overload was not tried |

## Fewer bytes

A sample of 1,725 entries from seven boxes had 8.8 MB of events. Most of a letter is its two names and its type.

| Compression | Size, MB | ns a byte, on a busy Xeon |
|---|---|---|
| **LZ4** | 4.00 | 2.4 |
| Zstandard at level −1 | 3.35 | 5.4 |
| Zstandard at level 1 | 3.22 | 6.8 |

By the profile, Zstandard would cost about 0.5 core and save about 0.2 in encryption and copies. It was not built. It could pay where the disk is the limit.

## What could still be won

These are estimates from the profile.

| Change | Cores | Why it was not built |
|---|---|---|
| A library whose AES-GCM uses VAES and has no cost for each call | 0.4 | It would be a second library for cryptography, on x86 alone |
| The lane runs its gateway | 0.3 beyond the gateway's rest | A slow request would then hold up commits |
| No checksum inside a sealed record | 0.1 | It also covers a packet's way through memory |
| [The tuned build](tuned-build.md) | Up to 1 | It exists, and is off |

## The small clusters, and the other targets

These profiles are cores by thread, with thousands of wake-ups a second in brackets. Each is 2 s of one run near 8e7a26b, on a calm EPYC.

| Shape | Lanes | Journals | Nodes | Gateways | etcd and its tunnel | All |
|---|---|---|---|---|---|---|
| A quiet cluster | 0.85 (21) | 0.87 (37) | 0.06 (3) | 0.06 (2) | 0.14 (3) | 2.04 |
| Five large boxes | 2.44 (14) | 0.78 (21) | 3.16 (9) | 1.25 (7) | 0.19 (3) | 8.12 |

**The quiet cluster** had a p50 of 5.0 ms. The kernel has 1.26 cores of its lanes and journals, mostly in waking threads and calling on the virtual disk, and our own code there has 0.17. So no tuning reaches one core.
A record needs three commits in a row, each of two syncs, and 2.5 ms would leave 0.4 ms for a sync with all its wake-ups. Only [one sync](one-sync.md) would help both figures.

**On five large boxes the wait is the beat,** which the lanes lengthen when commits miss it. That is the likely reason why some machines show 37 ms. On this one they mostly stayed at 4.5 ms. A shorter beat cannot hold a node's run and two syncs. Nothing was changed.

| Beat | p50, ms | Cores |
|---|---|---|
| By the vote | 21.5, 21.5, 24.1 | 7.8, 7.9, 8.1 |
| Held at 4.5 ms | 22.5, 23.0 | 7.8, 8.2 |
| Held at 6 ms | 25.6, 26.1 | 7.2, 7.5 |

The rest is reasoned from the pages that it names, with no new profile but the first row's.

| Target | What stands in the way |
|---|---|
| 400 boxes on one machine | [Its cores and its one disk](four-hundred-on-one-machine.md), and then the hand-overs that late commits cause |
| A death in 100 ms, where it costs about 148 | Clients leave a silent gateway after 50 ms, and their inputs then have the whole usual way to go. With a steady p99 of 74 ms, that alone is 124. [The take-over](fixed-costs.md#where-a-deaths-time-goes) lets out its first output after 60 to 70 ms |
| 19 GiB, where a kill takes 20 | Three executing copies of 5.1 GB are 14.2 GiB. A thousand nodes and 25 hosts take [2.8 GiB when idle](fixed-costs.md), which leaves 2 for logs and snapshots. [One executing backup](spares.md) would save a fifth |
| 5 M/s for 60 s, through a death | The journals need 950 MB/s, and the disk has [spells of 430 to 530](falling-behind.md) |
| A sick box beside a dead one in 1 s, where it costs 1.1 to 1.4 | [An HTTP client's own patience](standing-aside.md#the-box-says-so) with the dead box makes it 1.1 s |
| Five times Ra's messages for a core-second | Not profiled on the relay. On five boxes the grid's nodes alone take 1.6 µs for a message, and five times [Ra's best](peers.md) allows 0.9 for everything |

**Past capacity,** the benchmark had no figure for commands, since the load's own wait behind its readings. `--operator` now asks on a connection of its own. At first it asked 50 times a second, and in one starved run waited 16 s.
The likely reason is that a connection with over 32 inputs open counts as part of the flood. It now asks ten times, and the same flags gave 0.59 s beside readings that waited 5.2, in a minute with more cores to spare.

## With no disk

Several rows above blame the one disk by reasoning. So each shape ran once at 5022177 with `--dir` on a tmpfs, on an idle Xeon of 32 cores. Every audit passed. **Nothing is durable there, so these meet no target.** They show only what is left without the disk.

| Shape | With its data in memory | So what stands in the way |
|---|---|---|
| 5 M/s for 20 s, with a kill | Carried on 23.3 cores. The p99 was 98 ms, and the longest wait 209 | The disk, for the rate and the death. The cores, for the p99 |
| 15 M/s offered for 10 s | 5.3 M/s carried. The operator's p99 was 168 ms, and the longest 754 | Mostly the disk |
| 400 boxes, with a kill | Held on 21.8 cores, with a longest wait of 414 ms and no sound box down | The disk |
| Full size, with a kill | 13.5 cores and 20.4 GiB. The p50 was 34 ms, the p99 46, and the death 119 | The disk, for the p99. The packets and the beat, for the rest |
| Two deaths | 146 ms | The disk |
| Three kills and returns | Deaths of 109 to 118 ms, and returns of 80 to 112 | The disk. [On it](falling-behind.md#a-boxs-return-on-a-shared-disk) the same returns cost 481 to 877 ms |
| A backup | 156 ms, against 65 outside it, and 10.7 GiB more | The disk, and [untouched memory](backups-without-a-pause.md) |
| Five large boxes | 8.3 cores, and a p50 of 19.5 ms | Not the disk, for the cores |
| A quiet cluster | 1.15 cores, and a p50 of 1.5 ms | Its syncs |

**The relay** was profiled once on that machine's disk, at 10.3 million messages a second on 22.8 cores. For each message, nodes take 1.13 µs over three executions, lanes 0.60 and gateways 0.38. Half of the lanes' part is encryption, LZ4 and copies.
The target allows 0.9 µs for all, so the nodes alone are over it, and the hosts alone too.
