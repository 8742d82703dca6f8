# Trade-offs, measured both ways

Each loser is a commit on top of `218aa71`, reverted by the next. All ran in turn, three rounds, on one idle 32-core EPYC with
at most 0.6% stolen, each run with a new seed. Every run passed its checks. A cell gives the three rounds, with times in
milliseconds. The default fell from 18.1 cores to 15.2 over the rounds with no change in the code, so compare within a round.

## Commit and batching

`tandem bench --full --seconds 10`, at 2 M messages a second:

| Choice | Commit | p50 | p99 | Cores |
|---|---|---|---|---|
| **Synced, batched by load, on a beat** | `218aa71` | 36, 36, 35 | 50, 48, 45 | 18.1, 16.8, 15.2 |
| Commit in memory only | `c5894d8` | 36, 36, 35 | 46, 46, 44 | 17.7, 17.4, 15.9 |
| Fixed batches of 2 ms | `bbd9f2b` | 50, 44, 35 | 148, 82, 51 | 25.4, 25.7, 24.2 |
| By load, resting up to 9 ms, with no common beat | `76963e2` | 47, 44, 42 | 70, 58, 53 | 22.7, 21.9, 20.1 |

`tandem bench --processes 100 --rate 1000 --seconds 4`, five boxes that are nearly idle:

| Choice | p50 | p99 | Cores |
|---|---|---|---|
| **Default** | 2.9, 2.7, 2.6 | 4.9, 4.1, 3.5 | 1.6, 1.5, 1.4 |
| Commit in memory only | 1.5, 1.4, 1.3 | 6.1, 34, 5.4 | 1.5, 1.4, 1.4 |
| Fixed batches of 2 ms | 18, 17, 17 | 24, 21, 22 | 0.9, 0.8, 0.8 |

- **The sync stays.** Under load it hides inside the beat, and costs 1 to 4 ms of p99 and nothing of the median. Nearly idle it
  costs 1.3 ms. For that a power cut on every box loses nothing. A disk too slow for the beat would cost more (not measured).
- **Fixed batches lose at both ends:** seven to nine more cores when busy, and six times the median when idle.
- **The beat** saves 7 to 11 ms of median and about five cores.

The memory-only trial kept the 9 ms beat, so it does not show what a shorter one might gain without the disk. It is also
crude: nearly idle, it took down sound boxes in two runs of three, for a reason that was not traced. The default code with its
data on tmpfs (`a5321b5`, two runs) took down none, and gave the same median with a p99 of 2.1 and 2.4.

## Shards and scatter

`tandem bench --full --fault kill --seconds 18`. Cores are from the steady part. No failover was needless.

| Choice | Cores | Longest wait | Repair | Bystanders' p99 |
|---|---|---|---|---|
| **Two shards a node, 8 partners** | 17.9, 17.4, 15.5 | 291, 273, 259 | 1,365, 2,172, 1,851 | 98, 88, 84 |
| One shard, `--shards 1000` | 16.6, 16.6, 14.6 | 306, 315, 309 | 2,192, 2,004, 1,863 | 80, 111, 92 |
| Four shards, `--shards 4000` | 18.9, 19.0, 17.1 | 394, 335, 273 | 3,543, 2,481, 2,184 | 125, 117, 84 |
| 24 partners, `6a3ca41` | 17.8, 17.8, 16.0 | 348, 342, 283 | 1,888, 1,841, 1,527 | 135, 143, 123 |
| 4 partners, `5632fce` | 16.6, 15.0, 15.1 | 273, 263, 257 | 2,299, 2,218, 2,210 | 74, 61, 60 |

The steady p50 was 36 or 37 in every run and the p99 46 to 53, but for 88 in the default's first.

- **Four shards a node lose on every count. One saves about a core**, and waited 15 to 50 ms longer through the kill. Two stay
  because a box with one shard a node can only be rebalanced by doubling some node's load (reasoned). Where cores count for
  more, one is a fair choice.
- **Width trades bystanders for repair.** With 24 partners every box helps with the copying and every box feels it. With 4 the
  bystanders do best and the cores are fewest, but repair missed its 2 s in all three rounds. Eight is the only width whose
  medians meet both that and the bystanders' 100 ms.

## Wrong guesses

- **That the sync would be the price of safety.** Under load it was too small to see, twice.
- **That fixed 2 ms batches buy a better median.** They did against the first beat (`870ff61`: 45 to 51 ms against 52, for seven
  more cores). Once the beat was reworked they bought nothing.
- **That two short rounds would do.** The first tables, on `b1722a3` with 1 KiB states, could not tell one shard a node from two.
  Nor could they settle the width (`e67d297`): wide won the noisy round, 862 ms against 1,403, and narrow the quiet one, 397
  against 637. They also put the beat's gain at two cores (`8111017`), and memory-only commit at a worse median (`8b0ec52`).
- **That releasing earlier in the beat would shorten the wait.** At 5/8 of the first beat, not 3/4, the median rose from 52 to 66.
