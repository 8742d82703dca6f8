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

`tandem bench --full --fault kill --seconds 12`, alternately for three rounds on one 32-core EPYC (family 25). Other tenants
took 16% of `baseline`'s first run and 8 to 9% of the first at `bf0adb7`, and at most 1.7% of the rest. Times are in
milliseconds, and cores include the repair. Each run with figures passed its checks.

| | p50 | p99 | Longest wait | Repair | Bystanders' p99 | Cores |
|---|---|---|---|---|---|---|
| `baseline`, `--rate 2e5` | 135, 68, 72 | 234, 92, 102 | 911, 413, 413 | 7,819, 4,174, 3,955 | 369, 152, 193 | 21.1, 25.4, 25.2 |
| `bf0adb7`, `--rate 2e5` | 36, 35, 35 | 61, 41, 41 | 240, 237, 223 | 1,702, 1,296, 1,248 | 96, 57, 63 | 9.7, 7.9, 8.5 |
| `baseline`, 2 M/s, one run | | | | **Not after 60 s** | | |
| `bf0adb7`, 2 M/s | 52, 36, 36 | 86, 47, 48 | 350, 292, 265 | 2,112, 1,693, 1,790 | 238, 105, 80 | 17.8, 16.0, 16.1 |

`baseline` took down a sound box in its first run, and at least two at 2 M/s. `bf0adb7` took down none, and carries ten times
the load on fewer cores. Halfway, `97ece00` had at 200,000 a second a p99 of 50, waits of 379 and 305, and 15 cores, in two
shorter runs; its bystanders, at 242 and 229, had gained nothing yet.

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

At `9f6b268` the third try finished, with no needless failover; [performance](../docs/performance.md) has it. What made the difference is in
[copying-state.md](copying-state.md) and [patience.md](patience.md).
