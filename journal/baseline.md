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

`tandem bench --full --fault kill --seconds 6 --rate 200000`, alternately on one idle 32-core EPYC (family 25) with at most
0.2% stolen. There was time for two rounds, not three, and none for `baseline` at 2 M/s. All four runs passed their checks,
with no needless failover. Times are in milliseconds.

| | p50 | p99 | Longest wait | Repair | Bystanders' p99 | Cores |
|---|---|---|---|---|---|---|
| `baseline` | 74, 74 | 111, 121 | 599, 492 | 3,251, 5,568 | 225, 242 | 27.6, 27.5 |
| `97ece00` | 38, 38 | 50, 50 | 379, 305 | 1,497, 1,393 | 242, 229 | 15.1, 14.7 |

Cores include the repair. Bystanders gained nothing.

## Twenty kills, twice unfinished

Short runs end before the first trim, and so flattered us. Both runs here are `tandem bench --full --kills 20`.

**At `b42d1db` it collapsed** (seed 3474392461, 0.1% stolen). After one of the kills, 240 shards were still being copied 50 s
later. Memory had doubled to 66 GiB, waits were over 3 s, and a sound box was taken out as `unreachable`. Without any fault,
p99 after the trim was 1,016 ms, against about 75 before it. We suspected the one disk, which gives 2.1 GB/s to a single
sequential writer, and `f5c7fab` compressed the journal. The cause was not proved, and steady p99 after a trim has not been
measured since.

**At `97ece00` it kept going, but badly** (0.4% stolen). The trim took 131 s and each kill about 20 s, twice what we had allowed
for, so our limit of 440 s ended the run after 15 kills, without figures or final checks. All 15 were repaired. The last
progress lines show waits of 1.5 s and 63 GiB. The boxes' logs have 75 lines of `taken out: stuck lane`; as each box logs each
failover, that is about three needless ones.

Next: find what holds the memory after repairs, and repeat the run with 15 minutes allowed.
