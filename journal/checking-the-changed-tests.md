# Checking the tests that changed for 0.5.0

**Problem.** "Any three of four" deleted the rules on which many tests asserted, and a test that is restated by the author of the change tends to fit the change.
An independent review read the changes to the tests of 0.4.0, from `e863c47` to `993bc8b`. A restated test had to be as strict on clients' waits and on bytes copied.
Where it was not, the old demand was put back and run. The scenarios of `tests/faults` and the tests of real clusters were read, and not run.

**In short.** No check of a right answer was loosened, and neither was the 5 s. What is looser is how much is copied around boxes that are slow but alive.

## Still looser than 0.4.0

The system does not meet these old demands. It failed more of them [until it was changed](busy-or-dead.md#what-came-back). Figures from before that are of the simulator at `993bc8b` or `303f5b9`, on the three seeds that CI runs unless more are named.

| Story | 0.4.0 demanded | What happens | The bound now |
|---|---|---|---|
| A stuck disk while every box is slow | Found in 4 s | It sometimes takes longer: 5 s on one seed that CI runs | 5.5 s |
| A lane is busy for 1.8 s, with no spare | The box stays | It is replaced, and 200 kB are copied. Clients wait under 1 s, where they waited the 1.8 s | No bound on bytes |
| A copy stalls whoever takes it | No taker is taken down, or one if disks stall | One in either case. With no spare a second joiner makes three takers | One taken down; two takers, or three with no spare |
| Reads that wait on a slow disk after a blackout | 16 | Not measured. A host now reads each of its shards at its start | 16 more than its shards, which hardly tests that recoveries take turns |

## Made strict again

| Test | What had been lost | Now |
|---|---|---|
| The slow disk | Two thirds of its load, and any bound on copying | The four old cases have the old load. No more is copied than the box's share once, as for one failover: at most 70% of that was |
| The lossy box | Any bound on copying | The same bound: at most 57% of it was |
| Two lossy boxes, with no spare | Any bound on copying | Two shares |
| The five seeds that had once failed | They were dropped | They run |
| `Commit.TwoMembersCommitNothing`, and lost entries that a commit needs | Both were dropped | Both are back |
| The placement after a death | The bound of 200 primaries on a box | It is back |
| An event that sends many parcels | 25 of its 40 MB | 40 MB. The later sends come through other processes, since its own inputs are now pushed back |
| An old segment with no room to sort it | Five of its six entries | Six entries in three writes |

**Wrong guess:** that a line-up of two commits nothing. It did commit, rightly: a map fences nothing, so the earlier term went on with its third disk.
The test now cuts that box off first, and then demands its disk for any answer.

## Justified

| Change | Why it is as strict |
|---|---|
| `lossy_box`, `slow_disks` and `large_state` in `tests/faults` | Faults, durations and the 5 s are the same. Bytes and the median wait are now checked directly, and `no_wait_for_a_copy` covers a spare. Four scenarios [that failed the 5 s](real-faults.md#what-failed) were left as they were |
| `Nemesis::check_bystanders` | A drop that copies nothing costs nothing. Two thirds of 1,000 seeds play ordinary rounds, where 400 did |
| Less load in contests on tight windows | Contests are new, and the ordinary rounds keep their load |
| 600 ms for a stuck lane, and 1.2 s for a stalled node in `lane_test` | Both bounds are new, and were raised from 250 and 300 ms on purpose. 0.4.0 allowed a lane 1 s, and a lagging backup 3 s. They do miss the aim of 250 ms |
| `lossy_boxes_test`, `patience_test`, and the tests of lag, slow copies and birth | They tested deleted code. Stories cover what clients see |
| Seats that stay for a minute, or until a successor votes | Intended. Two deaths after a cut are now tried on 120 seeds, where they were on one |
| No checks of etcd's ports and key file | It has neither now. Its socket's folder is checked instead |
| A link that ends as `replaced` or `broke` | Stuck links are dialled again. The bound on memory is the same |
| A wave of 100 MiB for 75 | Four copies for three. The least that must be spilled rose with it |
| `--max-wait=60` in the benchmark's tests | The limit is new, and has tests of its own |
| `SharedBound`, divergence and deploys | They pinned a lost or repeated message, and now demand none. Parking and `--drop` are intended |
| The latest reply is kept for ten minutes | A narrower promise, which the changelog states |
| Old segments are sorted before they are read; format 1 is gone | Intended |
| The clients' patience | The bounds fell |
| `retries.test.ts` ignores requests after the second, and the test of parked mail waits for a hand-over | Neither drops a check of records or of saved inputs |
