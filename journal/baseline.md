# The baseline, and what changed since

`baseline` (`8ca5f2a`) is the first version that carried full size through a kill.

## At its tagging

On a 32-core machine shared with other work:

- 25 boxes of 40 nodes, 300,000 processes, 200,000 messages a second and a kill: checks passed, longest wait 301 ms,
  p99 104 ms, repair 2.7 s, 24 cores. An earlier run, under a load average over 100, fell 45 s behind and did not finish
  repair in 60 s.
- Five boxes: a day of 100 homes' load (144,000 readings) over HTTP, through a freeze and a kill, matched all totals. The
  longest batch took 281 ms, and a `curl` reader's 3,348 records were consecutive. Two boxes at once cost 337 ms, and a
  15 s pause 237 ms.

## Side by side

Alternately for three rounds on one 32-core EPYC (family 25). Other tenants took 15% of `baseline`'s first run and 11% of the first at
2 M/s, and at most 3% of the rest. Times are in milliseconds, and cores include the repair. Each run passed its checks, and none took down a
sound box.

| `tandem bench --full --fault kill --seconds 12` | p50 | p99 | Longest wait | Repair | Bystanders' p99 | Cores |
|---|---|---|---|---|---|---|
| `baseline`, `--rate 2e5` | 111, 68, 52 | 205, 111, 82 | 1,183, 348, 404 | 5,526, 5,038, 3,608 | 451, 184, 164 | 21.9, 24.8, 26.3 |
| `033d21c`, `--rate 2e5` | 35, 35, 35 | 44, 41, 41 | 236, 230, 228 | 1,440, 1,094, 1,158 | 92, 78, 48 | 9.4, 8.7, 8.4 |
| `033d21c`, 2 M/s | 59, 36, 36 | 102, 48, 48 | 479, 273, 285 | 2,174, 2,052, 1,791 | 262, 115, 94 | 18.6, 17.0, 16.3 |

| `tandem bench --load relay --processes 303300 --seconds 8` | Million messages a second | Thousand a core-second | p99 |
|---|---|---|---|
| `baseline` | 3.8, 4.4, 4.3 | 282, 322, 335 | 393, 246, 262 |
| `033d21c` | 6.3, 7.3, 6.8 | 493, 550, 537 | 90, 80, 113 |

At 2 M/s, in an earlier run, `baseline` took down at least two sound boxes and had not repaired after 60 s. So Tandem now carries ten times the
load on fewer cores. On the way, at 200,000 a second, `97ece00` had a p99 of 50, waits of 379 and 305, and 15 cores, and its bystanders, at 242 and
229, had gained nothing yet. `bf0adb7`, in 0.2.0, was already level with today on the grid.

## Twenty kills, twice unfinished

Short runs end before the first trim, and so flattered us. Both runs here are `tandem bench --full --kills 20`.

**At `b42d1db` it collapsed** (seed 3474392461, 0.1% stolen). After one of the kills, 240 shards were still being copied 50 s
later. Memory had doubled to 66 GiB, waits were over 3 s, and a sound box was taken out as `unreachable`. Without any fault,
p99 after the trim was 1,016 ms, against about 75 before it. We suspected the one disk, which gives 2.1 GB/s to a single
sequential writer, and `f5c7fab` compressed the journal. The cause was not proved.

**At `97ece00` it kept going, but badly** (0.4% stolen). The trim took 131 s and each kill about 20 s, twice what we had allowed
for, so our limit of 440 s ended the run after 15 kills, without figures or final checks. All 15 were repaired. The last
progress lines show waits of 1.5 s and 63 GiB. The boxes' logs have 75 lines of `taken out: stuck lane`; as each box logs each
failover, that is about three needless ones.

At `9f6b268` the third try finished, with no needless failover and a longest wait of 0.67 s, but memory grew from 19.5 to 30 GiB.
That was in a slow hour: p99 was 58 ms, on 19.1 cores. [Performance](../docs/performance.md) has the run of 0.3.0. What made the difference is in
[copying-state.md](copying-state.md) and [patience.md](patience.md).

## 0.2.0 and 0.3.0

A stuck disk, an idle cluster and a nearly idle one all measured worse for 0.3.0, on another machine. So `b6f2ff2` and `033d21c` ran in turn, for three
rounds on one EPYC of family 25. They are level: the machine was the cause.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Longest wait with a disk stuck for 4 s, ms | 904, 743, 805 | 794, 802, 805 |
| Cores of 1,000 idle nodes | 0.67, 0.63, 0.64 | 0.66, 0.54, 0.64 |
| p50 when nearly idle, ms | 3.2, 2.9, 3.1 | 3.2, 2.8, 2.9 |
