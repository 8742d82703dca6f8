# What the simulator found

**Design.** One process type emits a hash-chained note of every event, so a run is judged by what its clients saw, and
the checker knows nothing of the protocol. Looking into logs and disks would catch some bugs in fewer seeds, but would
restate the rules that it is meant to test (reasoned). Only the map's changes are checked from inside.

Seeds 1,000,000 to 1,099,999 pass: 561,514 simulated seconds in 212 s on 8 threads. The longest wait while the pause
was promised is 3.6 s. Two earlier runs of the same seeds each failed once, with the last two findings below. Also clean:
30 seeds of the 1,000-node shape and 10 of 400 boxes.

## Findings

None was a wrong answer. All but one are of liveness.

| Finding | Cure |
|---|---|
| One swap marked a joiner complete and promoted it, so no stored map had it complete first | A rejoin waits one swap |
| A cut between two boxes that share no shard stalled their messages for as long as it lasted | Lanes ping the peers that they send to |
| A flood of inputs starved reads and subscriptions, which were turned away with it | Only inputs are refused at the first bound |
| A swap was made but its answer lost, and no box ever learnt of the map | The proposer swaps until it knows |
| A box just readmitted was condemned by its own stale stalls | Stalls count from the last change of any box |
| After a park, a snapshot made the primary forget its verdict and give up a sound backup. One more fault then stopped the shard | It remembers the latest verdict |
| A node that froze just as it was told to lead had no lag, and was never restarted | That order counts as lag |
| One long retransmission got the sound end of a lossy link taken down | See [detection.md](detection.md) |

It missed three bugs that real processes showed: a refused change that a standby coordinator granted later, a double
failover on a quick restart, and slow detection with many boxes down. It had no check for any of them. Each is now a story.

## Failures that were the test's

- Seeds shrink the windows to 750 bytes to reach the paths of overload. Under the heavier workloads that is overload,
  and waits passed 5 s. Those seeds now check everything but the pause.
- One seed stopped messages at a lower bound than inputs, which no real setting does, and inputs crowded them out for
  good. Bounds now shrink together. It shows a real weakness, though: after one input is turned away, those behind it
  are still logged, only to be answered "gap", so overload wastes much of what capacity there is.
- A damaged disk can show a hole among entries that never committed. The shard rightly stops, and the test now plays the
  operator.
- A `resume` that was refused because nothing was parked yet can be repeated by the gateway and take effect later. The
  test now looks before it resumes, as an operator would.

## Planted bugs

`tests/planted/run` runs the same seeds against each, until 20 have failed or 2,000 have run. All twelve were caught at the first try.

| Bug | Failed seeds | First sign |
|---|---|---|
| Output released one entry early | 20 of 264 | The records and the work done do not add up |
| Commit on two of three | The fourth seed | An invariant of the log |
| No epoch check | 21 of 511 | A copy differs from its primary |
| No epoch check on answers only | 7 of 2,000 | The cluster never heals |
| No sync | 20 of 1,199 | A copy on a sound disk lacks entries |
| An incomplete copy promoted | 25 of 183 | The rules of the map |
| An old copy promoted in recovery | 20 of 1,787 | A record contradicts the one before |
| Producers left out of a snapshot | 25 of 31 | A copy differs from its primary |
| Channels left out of a snapshot | 21 of 336 | The records and the work done do not add up |
| Confirmation before commit | 20 of 910 | Likewise |
| Seed not logged | 25 of 25 | A copy differs from its primary |
| Timer not logged | 25 of 25 | A record contradicts the one before |

## Rare paths

The 100,000 seeds reach 36 of the 44 marked branches.

| Path | Times |
|---|---|
| A shard recovered from disks | 85,316 |
| A process parked | 40,223 |
| A log cut | 22,394 |
| A former primary discards its state | 12,558 |
| A transfer fails its checksum | 5,802 |
| A joiner catches up from its journal | 514 |
| Recovery finds a hole | 10 |
| A fault is not reproduced | 2 |

Not reached: three in the upkeep of etcd, which is not simulated; three that need a deploy of different code; parking at
a quota; and a diverged copy, which only the planted bugs cause. The workload is deterministic, so the two faults that were
"not reproduced" gave up a copy for nothing. Their cause has not been traced.
