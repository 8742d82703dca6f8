# What the fixes of 0.6.1 cost

They take about 3% more cores at full size. The waits are within the spread between runs, though the one at a death may have grown. We keep the fixes.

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

No fix was measured by itself. This load has no backup, no TypeScript and no bridge, so it does not show what [holding answers at a cut](bugs/cut-broke-a-clients-order.md), the digests of a handler's calls or the bridges' checks cost.
