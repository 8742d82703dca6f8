# What the fixes of 0.6.1 cost

They take 2 to 5% more cores at full size, by the medians of each series. The p50, the p99 and the wait at a death are within the spread between runs. The p99 was far worse in two earlier runs, for a cause that was not found. We keep the fixes.

Both commits ran `tandem bench --full --fault kill --seconds 15` in turn, on a fresh virtual machine with 32 AMD EPYC cores. Every run carried 2 million messages a second, passed its audit and took no sound box down.
The first run of each was a warm-up, and stands in brackets.

| | 0.6.0 (ba46442) | 1986d944 |
|---|---|---|
| Cores that other tenants took | (4.0) 2.8, 1.1, 0.1 | (5.9) 1.1, 1.0, 0.3 |
| Cores | (17.3) 15.0, 15.1, 14.5 | (17.4) 15.4, 15.7, 15.4 |
| Steady p50, ms | (84) 62, 62, 48 | (100) 61, 59, 54 |
| Steady p99, ms | (217) 109, 115, 86 | (172) 102, 104, 98 |
| Longest wait in the death, ms | (430) 257, 146, 148 | (345) 181, 290, 173 |
| Peak memory, GiB | (20.7) 20.4, 20.4, 20.4 | (20.4) 20.3, 20.3, 20.3 |

The same after the later fixes, which touch the sending of the log and each input, with no warm-up.

| | 0.6.0 (ba46442) | 4de01fd3 |
|---|---|---|
| Cores that other tenants took | 0.18, 0.06, 0.02 | 0.04, 0.03, 0.03 |
| Cores | 13.3, 13.7, 13.1 | 13.8, 13.5, 13.5 |
| Steady p50, ms | 72, 38, 42 | 37, 45, 45 |
| Steady p99, ms | 129, 143, 156 | 107, 164, 139 |
| Longest wait in the death, ms | 215, 157, 122 | 120, 125, 124 |
| Peak memory, GiB | 19.9, 20.5, 20.4 | 20.2, 20.4, 20.4 |

And once more, after the last change to the pace of links:

| | 0.6.0 (ba46442) | 91dc76a9 |
|---|---|---|
| Cores that other tenants took | 0.19, 0.04, 0.17 | 0.74, 0.11, 0.13 |
| Cores | 13.0, 13.4, 13.6 | 14.1, 13.9, 13.8 |
| Steady p50, ms | 88, 36, 51 | 49, 42, 47 |
| Steady p99, ms | 139, 65, 176 | **770, 344**, 152 |
| Longest wait in the death, ms | 207, 141, 125 | 147, 129, 123 |
| Peak memory, GiB | 20.0, 20.4, 20.5 | 20.9, 20.7, 20.4 |

Both high figures come from one stall, of 953 and 430 ms, in the run's last three seconds. The third run of each commit slowed at that point too, to about 200 ms. That suggests the machine's disk, but the syncs' times were not kept, so the change is not ruled out.

With the fixes to parkings, timers and reads, which add a hash to each event:

| | 0.6.0 (ba46442) | 16a49bce |
|---|---|---|
| Cores that other tenants took | 0.23, 0.02, 0.02 | 0.04, 0.04, 0.04 |
| Slowest sync, ms | 23, 7, 9 | 5, 18, 6 |
| Cores | 14.2, 13.1, 13.0 | 13.9, 13.7, 13.5 |
| Steady p50, ms | 57, 36, 36 | 36, 37, 37 |
| Steady p99, ms | 139, 63, 70 | 63, 68, 70 |
| Longest wait in the death, ms | 182, 128, 128 | 131, 145, 165 |
| Peak memory, GiB | 20.7, 20.3, 20.3 | 20.2, 20.3, 20.4 |

With most of the release's fixes:

| | 0.6.0 (ba46442) | 1e0c30e9 |
|---|---|---|
| Cores that other tenants took | 1.28, 1.99, 0.22 | 0.03, 0.19, 0.02 |
| Slowest sync, ms | 26, 16, 41 | 38, 45, 16 |
| Cores | 13.2, 13.7, 13.4 | 13.7, 13.7, 13.4 |
| Steady p50, ms | 111, 46, 50 | 44, 51, 38 |
| Steady p99, ms | 184, 92, 213 | 197, 238, 125 |
| Longest wait in the death, ms | 267, 192, 153 | 138, 139, 145 |
| Peak memory, GiB | 20.1, 20.4, 20.4 | 20.4, 20.6, 20.3 |

With all of them:

| | 0.6.0 (ba46442) | 0039240d |
|---|---|---|
| Cores that other tenants took | 0.04, 0.17, 2.42 | 0.12, 0.28, 1.32 |
| Slowest sync, ms | 29, 23, 14 | 59, 19, 29 |
| Cores | 12.7, 13.4, 13.8 | 13.7, 13.5, 13.3 |
| Steady p50, ms | 72, 43, 62 | 41, 42, 72 |
| Steady p99, ms | 121, 164, 119 | 352, 139, 229 |
| Longest wait in the death, ms | 227, 124, 140 | 129, 142, 210 |
| Peak memory, GiB | 20.0, 20.5, 20.4 | 20.6, 20.4, 20.4 |

The p99 was worse in two pairs of three. Its highest came with the slowest sync, and three runs cannot tell that from a cost of the fixes.

One fix is far dearer: `kafka in` needs [8.9 s for 1,000 invalid records](bugs/kafka-record-refused-and-applied.md) of one process, where it needed 0.12.

No fix was measured by itself under this load. This load has no backup, no TypeScript and no bridge, so it does not show what [holding answers at a cut](bugs/cut-broke-a-clients-order.md), the digests of a handler's calls or the bridges' checks cost.
