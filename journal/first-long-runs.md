# The first long runs with four members

Short runs had hidden a kill in 130 ms. These runs showed what they left out, and led to [loading in pieces](loading-in-pieces.md).
The machine was a virtual one with 32 AMD EPYC cores and one disk. Bold figures miss their targets.

## Twenty kills at full size

This is one run of `tandem bench --full --kills 20 --seconds 420 --max-wait 60` at `949c780`, with 0.4% stolen. It warmed up until every journal had been trimmed, and
then measured for 429 s. Each kill is followed by that box's return. Without `--max-wait`, the run would have exited with 1.

| Figure | Target | Measured |
|---|---|---|
| Messages a second | 2 million | 2.0 million |
| Longest wait in a kill | 150 ms; the promise is 5 s | **5,127 ms**, and 440 ms at the median. Six kills met the target |
| The same for records alone | | 2,702 ms |
| Longest wait in a box's return | 250 ms | **1,910 ms**, and 330 ms at the median |
| Steady p99, over the 79 s between faults | 40 ms | **606 ms**. The p50 was 40 ms, and the longest wait 1,005 ms |
| p99 and p99.9 of the whole run, faults included | | 999 and 1,507 ms |
| Bystanders' p99 during repair | 50 ms | **655 ms** |
| Repair, until every shard has three complete copies | 0.5 s | **5.0 s**, and 1.1 s at the median |
| Needless failovers | 0 in 30 minutes | **12** in 7 minutes |
| Take-overs | | 203, with those that the kills caused. A box leads about ten shards |
| Cores | 8.4 | **14.2**: hosts and gateways 8.3, nodes 5.7, etcd 0.2 |
| Memory | Flat | **It rose from 27 to 44 GiB.** The largest host reached 1.3 GiB |
| Disk | Flat | 48 to 51 GiB |

The target for cores is 1.5 times the cost of a bare program that does only the unavoidable work. That program took 5.6 cores, with a p99 of 36 ms.

The machine had processor time to spare. Waits also rose when there was no fault.

The victims are in turn the boxes of the busiest process, the coordinator, etcd's leader and the most clients. Times are in milliseconds from the kill.

| Kill | Longest wait | For a record | Consoles moved | Shards promoted | Repair | Bystanders' p99 | Longest wait in the return |
|---|---|---|---|---|---|---|---|
| 1 | 660 | 660 | 105 | 87 | 184 | 188 | 280 |
| 2 | 1,570 | 334 | 79 | 296 | 1,564 | 68 | 225 |
| 3 | 397 | 397 | 82 | 104 | 285 | 205 | 153 |
| 4 | 128 | 128 | 77 | 90 | 1,072 | 48 | 163 |
| 5 | 827 | 827 | 87 | 218 | 1,034 | 737 | 123 |
| 6 | 2,037 | 1,083 | 87 | 1,046 | 2,033 | 56 | 1,529 |
| 7 | 361 | 361 | 79 | 110 | 1,047 | 270 | 376 |
| 8 | 792 | 792 | 64 | 132 | 1,107 | 688 | 162 |
| 9 | 138 | 138 | 82 | 81 | 1,090 | 47 | 1,910 |
| 10 | 138 | 138 | 78 | 86 | 1,001 | 48 | 1,006 |
| 11 | 258 | 258 | 73 | 87 | 1,048 | 48 | 464 |
| 12 | 909 | 843 | 85 | 96 | 1,050 | 352 | 94 |
| 13 | 148 | 148 | 83 | 86 | 1,081 | 47 | 1,356 |
| 14 | 484 | 484 | 93 | 150 | 1,091 | 303 | 1,721 |
| 15 | 4,976 | 2,282 | 87 | 2,121 | 4,934 | 201 | 90 |
| 16 | 141 | 141 | 111 | 89 | 1,040 | 49 | 565 |
| 17 | 675 | 675 | 82 | 235 | 1,056 | 344 | 1,232 |
| 18 | 139 | 139 | 82 | 88 | 1,007 | 48 | 120 |
| 19 | 241 | 241 | 66 | 79 | 1,081 | 47 | 410 |
| 20 | 5,127 | 2,702 | 78 | 2,233 | 4,979 | 688 | 101 |

## Twenty kills on a busy host

`42fcc9a` leaves a restarted box alone while it loads its journal, which had been a cause of needless failovers. It was run once, with `--seconds 330` and otherwise as above.
**Other tenants took 16% of the processor time, and the slowest sync took 3.1 s**, so this run and the one above do not compare the two commits.

| Figure | Target | Measured |
|---|---|---|
| Messages a second | 2 million | 2.0 million, over 331 s |
| Longest wait in a kill | 150 ms; the promise is 5 s | **16.5 s** in the first, before which the median wait was already 8 s. The others cost 119 ms to **2.8 s**, and two met the target |
| Longest wait in a box's return | 250 ms | **11.0 s** in the first, and 99 ms to **3.7 s** in the others |
| Steady p99, over the 33 s between faults | 40 ms | **9.2 s**, with a p50 of 90 ms |
| p99 and p99.9 of the whole run, faults included | | 9.2 and 13.6 s |
| Bystanders' p99 during repair | 50 ms | **7.3 s** |
| Repair | 0.5 s | **2.8 s**, and 1.1 s at the median |
| Needless failovers | 0 in 30 minutes | **2** in 5.5 minutes |
| Take-overs | | 207, with those that the kills caused |
| Cores | 8.4 | **16.3** |
| Memory | Flat | **It rose from 29 to 48 GiB** by the end of the first return, and reached 54 GiB |

## No fault, after the trim

`tandem bench --full --after-trim --seconds 75` at `92a9cb9`, with 1.3% stolen, had a p50 of 38 ms, a p99 of **770 ms** and a longest wait of 1.1 s. It used 14.1 cores,
memory stayed at 29 GiB, and no box was taken down.

The long waits came in three spells of about ten seconds, and between them the p99 was 53 to 75 ms. The spells were those in which the disk was slow. A separate program synced 4 KiB
four times a second: its slowest sync took 8 to 13 ms between the spells, and 73 to 604 ms within them. The 25 boxes write about 490 MB a second to that one disk.
Whether they or the machine's host cause the spells is not known.
