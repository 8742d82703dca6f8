# Measuring 0.7.0 beside 0.6.1 and the peers

[Performance](../docs/performance.md) has the current figures. This has their commits, the runs that it leaves out, and what went wrong. Version 0.6.1 is 6438125d.

## Which build gave which figure

Each line is a new virtual machine of 32 EPYC cores, whose memory was touched first. The code was still changing, so only the first line has the release's own.

| Commit | Rows | The machine |
|---|---|---|
| d4ddf7aa | `10-million`, `4-million`, `kill`, `40-million` | No cores stolen. Slowest syncs of up to 355 ms |
| 81f9b601 | The first version, and the twenty kills | Calm |
| 03f6cfde | Queries, and [the three main rows](#a-noisy-disk) | Up to six cores stolen, and syncs of up to 548 ms |
| 4429e295 | `relay`, `quiet`, `large-state`, the return, the backup, timers alone, narrow links, the collector and the backlog | Up to 1.7 cores stolen, mostly in the runs of 0.7.0 |
| 8ff6702e | The peers | Under half a core stolen |

The figures with a § are from [ended processes](ended-processes.md), [the scheduler](one-scheduler.md), [keys](idempotency-keys.md) and [handshakes](handshakes-in-a-crowd.md). Those of 0.6.1 beside them came from other machines.

## Further figures of those runs

| Row | Figure | 0.6.1 | 0.7.0 |
|---|---|---|---|
| `10-million` | All cores; the nodes' | 14.4; 8.9, 12.6; 7.6, 14.0; 8.3 | 10.8; 5.7, 10.9; 5.9, 11.1; 5.9 |
| | Storms by inputs, ms | 759, 474, 628 | 105, 108, 113 |
| | By timers | 334, 432, 972 | 171, 159, 408 |
| | By a broadcast | 2467, 435, 592 | 533, 762, 151 |
| | Steady p99, ms | 2556, 92, 201 | 74, 369, 98 |
| | Slowest sync, ms | 355, 66, 120 | 73, 181, 59 |
| `4-million` | All cores; the nodes' | 6.8; 2.8, 6.8; 2.8, 6.6; 2.7 | 6.0; 2.3, 6.2; 2.4, 6.2; 2.4 |
| | Repair, ms | 211, 190, 175 | 500, 559, 491 |
| | Thousand events for each core-second, beside the peers | 101, 101, 94 | 115, 118, 116 |
| `kill` | p50, ms | 37, 45, 37 | 39, 46, 38 |
| | Slowest sync, ms | 225, 26, 7 | 27, 21, 8 |
| The return | Cores | 13.3, 14.2, 13.8 | 15.1, 14.5, 14.3 |
| | p50; p99, ms | 35; 65, 40; 76, 41; 80 | 46; 84, 46; 160, 46; 86 |
| `relay` | Million messages a second | 9.9, 10.4, 9.6 | 10.6, 10.3, 10.6 |
| | p99, ms | 426, 319, 483 | 221, 254, 213 |
| `large-state` | The death, ms | 423, 211, 2337 | 332, 294, 180 |
| | Peak memory, GiB | 33.8, 32.0, 35.9 | 36.8, 36.5, 34.9 |
| `backup` | Slowest sync, ms | 1041, 373 | 333, 634, 647 |
| | Primaries replaced | Not counted | 424, 1311, 763 |
| The burst | MB that boxes sent | 4912, 914, 622 | 447, 436, 460 |
| The collector | Longest wait of the senders; of others, s | 44; 4.3 | 0.5; 0.4 |
| The backlog | Thousand readings a second, by time | 430, 446, 421 | 388, 360, 402 |
| | By meter | 55, 53, 54 | 390, 407, 462 |

The twenty kills replaced 1,199 primaries and took no sound box down.

| | In order |
|---|---|
| Deaths, ms | 505, 177, 589, 483, 334, 443, 767, 346, 131, 222, 260, 1668, 369, 490, 311, 185, 471, 250, 546, 438 |
| Returns, ms | 937, 124, 495, 351, 1094, 527, 162, 446, 298, 799, 388, 169, 424, 130, 566, 242, 549, 356, 174, 379 |
| Memory at first and after each fifth kill, GiB | 16.5, 20.7, 20.4, 21.3, 21.5 |

## A noisy disk

These are 0.6.1 and 03f6cfde in turn. Every audit passed.

| Row | Figure | 0.6.1 | 0.7.0 |
|---|---|---|---|
| `10-million` | Cores stolen | 5.3, 1.0, 0.2 | 0.3, 1.4, 0 |
| | Slowest sync, ms | 121, 333, 157 | 548, 118, 171 |
| | Thousand events for each core-second | 131, 141, 153 | 158, 162, 201 |
| | Longest wait in the storms, ms | 2369, 1990, 1088 | 4608, 254, 458 |
| | Bytes for a meter | 1498, 1586, 1554 | 1685, 1471, 1508 |
| `4-million` | Thousand events for each core-second | 101, 94, 108 | 106, 105, 118 |
| | Steady p99, ms | 360, 52, 42 | 38, 50, 35 |
| `kill` | Cores stolen | 0.5, 6.0, 0 | 0.3, 4.0, 0.2 |
| | Cores | 14.2, 15.6, 13.2 | 14.3, 15.0, 13.9 |
| | Steady p99, ms | 328, 129, 238 | 336, 418, 492 |
| | Longest wait in the death, ms | 153, 229, 130 | 149, 186, 171 |

The 4.6 s came in the storm by timers, in a run that replaced 70 primaries. It was not traced. If the sync of 548 ms caused it, the target of twice the stall is far off.

## The peers' timeouts

| Peer | Timeout | Three runs |
|---|---|---|
| Kafka Streams, by feeder | 1.5 s | The freeze cost 5.8, 7.0 and 5.3 s. All audits held |
| | 0.75 s | One cost 4.3 s. Two ended with an error and no figures, one of them for want of heap |
| Aeron Cluster | 0.2 s | 0.68, 0.74 and 0.70 s. All audits held |
| | 0.1 s | 0.78 and 0.84 s, and the third stopped taking inputs. Halving the timeout did not shorten the pause |

Aeron's first figures for this load were 319,000 to 374,000 events for each core-second, on a robbed machine. On this calm one they were 429,000 to 491,000, so the gap is wider than the targets assumed.
Version 0.6.1 cannot group the national load, so that row has no earlier figure.

## What got worse, and wrong guesses

- **The grid costs 5% more cores and 6% more memory, and its death about 30 ms more.** The nodes' cores rose by only 0.1, so the rest is the hosts' or etcd's. It was not traced.
- **A repair takes 0.55 s, where it took 0.18.**
- **`40-million` waited 1.7 s,** where c1bd7a3d had waited 0.63 s. Each is one run, on different machines. Records have been folded since, and the run now takes 46 GiB in place of 61.
- **The twenty kills have a steady p50 of 197 ms,** where 0.6.0 had 59 on another machine. The two did not run in turn. Short rows never trim a journal, and do not show this.
- **A backup under full load replaces hundreds of primaries,** though all boxes share the one slow disk.
- The first version's death cost 0.3 to 1.0 s here, and 2.7 to 3.0 s when it ran beside 0.6.0. We do not know why.
- We expected the hard traffic's drivers to build. Their module has an ask with no word about late replies, which 0.7.0 refuses to compile. They ran unchanged, with the module and the client built against 0.6.1.

## Earlier runs

A † marks a run in which other tenants took from half a core to three, and a ‡ more.

Version 0.6.1 and commit 94626fd1 ran these rows in turn on a calm machine, whose memory had not been touched beforehand. Every audit passed.

| Row | Figure | 0.6.1 | 0.7.0 | Target |
|---|---|---|---|---|
| `10-million` | Thousand events for each core-second | 166, 149, 161 | **204, 201, 220** | 2.5 times |
| | The nodes' cores | 7.9, 8.6, 8.0 | 5.6, 5.6, 5.1 | |
| | Longest wait of a reading in the storms, ms | 535, 624, 799 | **251**, 118, **298** | 150 |
| | Steady p99, ms | 246, 94, 176 | 197, 68, 72 | |
| | Bytes for a meter | 1472, 1456, 1449 | **1908, 1888, 1899** | No more |
| `kill`, in six runs | Cores | 12.9 to 14.7† | **13.4 to 14.1** | 9 |
| | Steady p99, ms | 115 to 319 | **68 to 221** | 60 |
| | Longest wait in the death, ms | 128 to 145, and once 443† | **136 to 153** | 100 |
| | Peak memory, GiB | 20.2 to 20.9 | 21.5 to 21.6 | |

On a noisy machine, 0.6.1 and commit c1bd7a3d ran these in turn. Every audit passed there too.

| Row | Figure | 0.6.1 | 0.7.0 | Target |
|---|---|---|---|---|
| `10-million` | Thousand events for each core-second | 90†, 125‡, 122† | **201, 196, 134†** | 2.5 times |
| | The nodes' cores; all cores | 16.1; 23.4, 10.9; 17.2, 10.8; 17.2 | 5.6; 10.7, 5.8; 10.9, 10.2; 16.0 | |
| | Longest wait of a reading in the storms, s | 8.1, 2.7, 3.5 | **0.31, 0.57, 6.4** | 0.15 |
| | Steady p99, ms | 5112, 1343, 705 | 233, 303, 5112 | |
| | Bytes for a meter | 1816, 1676, 1716 | **1908, 1923, 2146** | No more |
| `4-million` | Thousand events for each core-second | 99, 96, 104 | **118, 120, 118** | Twice |
| | Steady p99, ms | 43, 51, 109 | 36, 37, 39 | 60 |
| | Longest wait in the death, ms | 115, 106, 101 | 92, 94, 99 | |
| | Bytes for a meter | 1993, 1946, 1972 | 2220, 2215, 2226 | |
| `kill` | Cores | 14.3†, 14.9‡, 13.0 | **13.4, 14.0†, 14.7†** | 9 |
| | Steady p99, ms | 90, 113, 918 | **160, 9175, 1573** | 60 |
| | Longest wait in the death, ms | 158, 196, 146 | **136, 10296, 811** | 100 |
| | Peak memory, GiB | 20.3, 20.4, 21.0 | 21.5, 26.1, 23.7 | |
| `relay` | Thousand messages for each core-second | 488†, 460†, 475† | 505†, 511, 497† | Five times Ra's |

The second run of `kill` carried only 1.44 million messages a second, and the cause is not known. It did not recur in the six calm runs.

These ran once each, with 0.7.0 alone. `40-million`† took 11 cores and 61 GiB, and its death in a storm cost **629 ms**, where the target is 500. `'10-million --grouped'`† made 141,000 events for each core-second, while other tenants took 2.5 cores.
A small process takes more memory than in 0.6.1, because it [stays an object](../docs/sizing.md#memory) while its box has room.
