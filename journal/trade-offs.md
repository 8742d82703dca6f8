# Trade-offs, measured both ways

Each loser is in the history. Its change was applied to `b1722a3`, and all were run in turn on one 32-core EPYC (family 25).
There was time for two rounds, not three; other tenants took 1.0% of the first and 0.1% of the second. Every run passed its
checks at 2 M messages a second. Each cell gives both rounds, with times in milliseconds.

`tandem bench --full --state-bytes 1024 --seconds 5`:

| Choice | Commit | p50 | p99 | Cores |
|---|---|---|---|---|
| **Default**: synced, batched by load on a beat, 2,000 shards | | 52, 52 | 78, 74 | 18.6, 18.3 |
| Commit in memory only | `8b0ec52` | 59, 57 | 80, 76 | 18.9, 18.0 |
| Fixed batches of 2 ms | `870ff61` | 51, 45 | 82, 233 | 25.6, 26.0 |
| By load, without a common beat | `8111017` | 68, 65 | 86, 80 | 21.1, 20.5 |
| Release at 5/8 of the beat, not 3/4 | Not committed | 66, 66 | 86, 86 | 18.9, 19.0 |
| `--shards 1000` | | 59, 48 | 90, 72 | 18.7, 17.1 |
| `--shards 4000` | | 68, 63 | 100, 92 | 20.6, 20.6 |

- **Memory-only commit bought nothing.** Probably the sync fits inside the beat anyway. A slower disk might differ.
- **Fixed batches** cost seven more cores for a slightly better median, and leave the machine no room.
- **The beat** saves about 14 ms of median and over two cores.
- **Four shards a node** cost two cores. One and two cannot be told apart here; two leave something to rebalance (reasoned).

`tandem bench --full --fault kill --seconds 5`:

| Copies scattered over | Commit | Longest wait | Repair | Bystanders' p99 | Cores |
|---|---|---|---|---|---|
| **8 partners** | | 1,403, 397 | 5,438, 1,664 | 705, 270 | 23.0, 20.1 |
| 24 partners | `e67d297` | 862, 637 | 1,862, 1,674 | 639, 508 | 22.1, 20.6 |

**These runs do not settle the width.** Wide won the noisy round and narrow the quiet one. Eight stays because fewer sets of
three boxes then share a shard, and each box has fewer busy links (reasoned).
