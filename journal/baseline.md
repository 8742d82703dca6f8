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

Three sets of three alternating rounds, on 32-core EPYCs (family 25). They differ in how much time other tenants took, and that decides more
than our last commits do: `2746f83` differs from `dd83edb` only in the upkeep of etcd and the status. Times are in milliseconds, and cores include the repair.
Each run passed its checks, and none took down a sound box.

| `tandem bench --full --fault kill --seconds 12` | Stolen, % | p99 | Longest wait | Repair | Bystanders' p99 | Cores |
|---|---|---|---|---|---|---|
| `baseline`, `--rate 2e5` | Under 0.5 | 88, 88, 82 | 531, 304, 408 | 3,797, 2,379, 2,856 | 270, 123, 160 | 26.7, 27.1, 27.0 |
| `dd83edb`, `--rate 2e5` | Under 0.5 | 42, 40, 41 | 216, 240, 243 | 1,170, 1,167, 1,384 | 56, 57, 60 | 8.6, 8.1, 9.1 |
| `dd83edb`, 2 M/s | | 48, 47, 49 | 371, 255, 275 | 2,143, 1,171, 1,847 | 184, 111, 92 | 17.4, 16.2, 17.2 |
| `baseline`, `--rate 2e5` | 8, 3, 2 | 205, 135, 111 | 824, 555, 899 | 7,665, 6,160, 4,749 | 426, 262, 262 | 24.2, 25.7, 26.3 |
| `2746f83`, `--rate 2e5` | 3, 1, 1 | 46, 45, 46 | 237, 264, 244 | 1,725, 1,550, 1,652 | 100, 88, 90 | 11.6, 11.2, 12.2 |
| `2746f83`, 2 M/s | | 270, 70, 121 | **1,970**, 400, **673** | 3,705, 2,292, 3,116 | 1,049, 209, 319 | 22.5, 20.9, 21.7 |
| `baseline`, `--rate 2e5` | 38, 30, 24 | 1,769, 500, 369 | 5,447, 979, 726 | 13,247, 5,870, 5,309 | 1,540, 467, 492 | 15.2, 18.9, 18.2 |
| `2746f83`, `--rate 2e5` | 36, 23, 20 | 377, 107, 72 | 722, 366, 225 | 3,048, 2,207, 1,185 | 541, 209, 152 | 11.6, 11.1, 9.9 |
| `2746f83`, 2 M/s | | 1,147, 475, 737 | **4,646, 1,042, 1,999** | 6,768, 3,040, 4,400 | 2,064, 721, 1,278 | 17.5, 17.6, 17.3 |

| `tandem bench --load relay --processes 303300 --seconds 8`, in the same sets | `baseline`, million messages a second | 0.4.0 |
|---|---|---|
| Quiet | 4.4, 4.2, 4.3 | 7.1, 7.4, 7.3 |
| 1 to 8% stolen | 3.3, 3.5, 3.6 | 5.3, 5.5, 5.8 |
| 20 to 38% stolen | 2.1, 2.0, 2.7 | 2.7, 6.5, 4.4 |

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
That was in a slow hour: p99 was 58 ms, on 19.1 cores. [The earlier figures](figures-before-0.5.0.md) have the run of 0.3.0. What made the difference is in
[copying-state.md](copying-state.md) and [patience.md](patience.md).

## 0.2.0 and 0.3.0

A stuck disk, an idle cluster and a nearly idle one all measured worse for 0.3.0, on another machine. So `b6f2ff2` and `033d21c` ran in turn, for three
rounds on one EPYC of family 25. They are level: the machine was the cause.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Longest wait with a disk stuck for 4 s, ms | 904, 743, 805 | 794, 802, 805 |
| Cores of 1,000 idle nodes | 0.67, 0.63, 0.64 | 0.66, 0.54, 0.64 |
| p50 when nearly idle, ms | 3.2, 2.9, 3.1 | 3.2, 2.8, 2.9 |

## 0.3.0 and 0.4.0

The first full-size kill of 0.4.0 cost 1.76 s, on 21.6 cores, with no time stolen. So `a681704` and `dd83edb` ran in turn, with
`tandem bench --full --fault kill --seconds 9`. The medians are close, though the worst runs on the busy machine were the new code's.

| Longest wait, ms | 0.3.0 | 0.4.0 |
|---|---|---|
| That machine, nine rounds, 19 to 22 cores for both | 369 to 906; median 537 | 399 to 1,230; median 538 |
| A quiet one, five rounds, 16.5 to 17.8 cores | 266 to 377; median 283 | 263 to 356; median 317 |

In the same slow hour, one run at 5 M/s with a kill fell 30 s behind and was ended. A run of 20 kills at `2746f83`, with a quarter of the machine's
time stolen, was ended after the third: waits reached 7.5 s, one sound box was taken out as `silent`, and a returned box did not get its share within 60 s.

## 0.4.0 and 0.5.0

`e863c47` and `3e79f4f` ran in turn on one 32-core EPYC, with `tandem bench --full --fault kill --seconds 9`. Times are in milliseconds. Each run passed its checks,
and none took down a sound box. 0.5.0 keeps four copies, and 0.4.0 three.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Stolen, % | 2.1, 2.2, 2.4 | 1.0, 1.2, 1.3 |
| Longest wait | 316, 281, 279 | 129, 161, 129 |
| Repair | 1,987, 1,968, 1,378 | 191, 193, 168 |
| Bystanders' p99 | 125, 127, 168 | 54, 72, 58 |
| Steady p99 | 55, 57, 57 | 53, 63, 65 |
| Cores without the fault | 16.6, 16.8, 16.3 | 14.6, 14.2, 13.9 |
| Memory, GiB | 19.0 | 24.5 to 24.7 |
| Relay with `--window 524288`, once: million a second; for each core-second | 10.1; 415,000 | 11.2; 518,000 |

So a kill costs half as much, on fewer cores, and the steady p99 is no better.

**Short runs flattered us again.** At `949c780`, twenty kills after the trim cost up to 5.1 s, with a steady p99 of 606 ms and twelve needless failovers, and
memory grew from 27 to 44 GiB ([each kill](first-long-runs.md#twenty-kills-at-full-size)). That is far worse than the long runs of
[0.3.0 and 0.4.0](figures-before-0.5.0.md), though those ran on other machines of the same kind.

A run with no fault had a p99 of 770 ms too, in spells that matched those of a separate probe's slow syncs. So we blame the disk for the steady waits, though we did not
learn what slows it. Twenty kills at `42fcc9a` had two needless failovers, but fell on a host with 16% stolen and cost up to 16.5 s. Neither run of twenty kills is known to have had both a calm
disk and a calm host. Memory grew with the returns in both runs, and stayed flat in the run with no fault.
