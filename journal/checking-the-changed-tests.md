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

# Checking the tests that changed for 0.6.0

An independent review read every change to an existing test from `cc7fa42` to `2d882ee`. Where a test had become looser, the old demand was put back and run,
in the simulator and the unit tests. The scenarios of `tests/faults` and the tests of real clusters were read, and not run.

**In short.** No check of a right answer was loosened, and neither was the 5 s. What is looser is the bytes that a spare is sent, the growth of the files for replays, and how soon an overloaded shard refuses an input.

## Still looser than 0.5.1

| Test | It demanded | What happens | The bound now |
|---|---|---|---|
| `Hiding.ABoxThatRestartsWithItsDiskIsSentUnderATenthOfItsState` | Under a tenth of the state, on both links together | A spare is sent checkpoints, which it used to make itself. The old demand fails: the box gets 1.0 MB for 3.1 MB of state. With two spares it gets 2.0 to 2.7 MB for 4.0 MB. With one spare, 0.72 MB of that is checkpoints, and the same story without the restart sends within 3 kB of as much | The bulk link had been left without a bound. It may now carry a hundredth of the state more than without the restart, and the log link a tenth. Two stricter bounds failed: no extra byte on the bulk link, by those 3 kB, and a tenth for the log and the extra together, by 116 bytes on one seed of three |
| `is_flat` in `tests/faults/usage.py` | All of the disk grows by at most a quarter from the middle third to the last | The files for replays grow under overload, as they are meant to | The rest of the disk has the old bound. Each lane's files for replays may grow by 268 MB and 1 MB a second, up to 1 GiB, which a short run can hardly exceed |
| `CallsTest.AShardThatStaysOverloadedIsOfferedNoNewInputsNorThoseBehindThem` | An overloaded shard's new inputs are refused after 0.5 s | The rule is gone, and an input waits up to 10 s for credit | Only the order behind a refused input is still tested there. `credit_test` covers the waiting |
| `KnownBugRepair.AcknowledgementsDoNotWaitForAWholeCopyAfterTwoDeaths` | Under 5 s with one spare, which failed | Its successor in `Spares` demands 250 ms, but with two spares | Nothing pins the wait with one spare or none |
| `lagging_member` in `tests/faults` | Each of a shard's members lags in turn | A shard now has five | The fifth never lags |
| The scenarios of `tests/faults` | One spare, the default | They have two, the new default, so two deaths no longer make acknowledgements wait for a copy | No scenario has one spare, which a cluster keeps after its upgrade. `--spares 1` still runs them so |
| The simulator's seeds | | Most seeds with a spare now have two, and the number changes during a run. So a seed that once found a bug no longer tells the same story | The checks are the same |

## Made strict again

| Test | What had been lost | Now |
|---|---|---|
| `Splits.CostNoProcessMoreThanAFewRoundTrips` | That a split copies no byte, since children may move afterwards | `Splits.CopyNothing` demands it on five boxes with two spares, where no child can move. Three boxes with no spare were tried too: nothing was copied, but one seed of seven waited 107 ms, against the bound of 100 ms |
| `Splits.AChildThatLosesEveryDiskServesAgainOnceAnOperatorAcceptsThat` | It waited a second before the recovery | The wait is gone. It passes on seven seeds |
| The two stories of late nodes in `Overload` | They counted inputs that wait, and no longer those that are refused | They count both |
| `Commit.ADroppedMemberThatRestartsIsSentWhatItMissedAndNoCopy` | The member returned in the last place, which is now a spare's | A second test has that order |
| `PlainIdsTest`, for an erased output | The reader that is ahead of the output | It is back, with the reset that the fix intends |

## Justified

| Change | Why it is as strict |
|---|---|
| Divergences, repairs, faults on one copy, states compared and nodes' loads count one copy fewer | Three members execute, and the counts are still exact |
| A stuck disk and an old disk have six boxes when there are two spares | They need a box that is no member. With one spare or none they are unchanged |
| The process of 200 MB sets one spare, and `box_without` may give a spare | The first keeps its old shape. The second is forced by five members on five boxes |
| A majority that is named as gone, in an operator's etcd, is no longer shut out | That was the loss. The test now demands the majority's acknowledged inputs and both maps |
| `spares` may be edited in a box's file, and `--spares 2` is accepted | The map now holds the number |
| The flooded shard, and the prober of late nodes, send more, and expect waits in place of refusals | A light client is meant to pass. The bounds on everyone's waits are the same. The prober's old load no longer shows that a late box holds inputs back |
| `Window` sets `light_inputs` to 0 | It tests a primary from before the upgrade, when no input is light |
| `Splits.AChildServesWhileItsParentOwesAStoppedShard` sends more | The assertions and the rare path are the same |
| Answers wait for empty transcripts too; the pace's release step; the deployer's first pass | They follow the new rules, and are as exact |
| The load balancer checks `/v1/ready` | The faults are the same. `/v1/ping` keeps its own test |
| The runtime's rig finishes a load before it goes on | A load now comes in pieces. No assertion changed |

# Checking the tests that changed with sites, sick boxes and cold processes

An independent review read every change to an existing test, checker, nemesis, model or gate script from `2d882ee` to `9994780`.
It ran the gate's seeds, some of the new stories and the tests named below with figures. The scenarios of `tests/faults`, the model and the tests of real clusters were read, and not run.

**In short.** The 5 s and the checks of a right answer with up to two bad disks are as strict as before. One narrowing of the seeds hid a fault of the product, and is undone.

## Made strict again

| Test | What had been lost | Now |
|---|---|---|
| The simulator's far zone | After seed 37000692 failed, no seed combined it with a short `probe_after`. That hid a fault: [a far box never got its shards back](simulator.md#with-sites) | The exclusion is gone. That seed and the first 1,200 pass, and the gate runs it |

## Looser, or narrower

| Test | What changed | Verdict |
|---|---|---|
| Distances between zones | After seed 836 failed, no seed combines them with windows of 750 bytes | The combination was put back for a trial. Of 1,824 seeds only 836 failed, by a wait of 9.7 s and no wrong answer. In the part of its trace that was read, both shards commit with full windows, after an outage of 13 s. That is overload of a shrunken window, so the exclusion stays |
| `Cluster::at_rest` | While a box is down, it demands at most two members in each zone | [The manual](../docs/sites.md#what-happens) says that no site takes a third. The allowance holds when any one box is down, and not only a whole zone. `ALostSite.LeavesNoThirdMember...` demands exactly four members, and the old ones afterwards |
| The rule for holes | A claim no longer stops at every hole | One case of three bad disks is [no longer noticed](bugs/hole-among-uncommitted-entries.md). It is beyond the promise, and the manual states it |
| `recover` in the seeds | The nemesis no longer runs it | Stricter, since the cluster must now heal alone. But only stories and `faults.recover` try it, so it meets no random faults |
| `Resting.OnlyASmallProcessWithNothingElseRests` | Deleted with its rule | `ColdShard` tests the new rule, and the rig's backup has no memory in any story |

## As strict, or stricter

| Change | Why |
|---|---|
| `black_out` in `lane_test.cpp` clears `complete` | `ShardPlanner::mend` does the same for every restarted box, so the old rig made a map that no cluster has. The stories in `old_disks_test.cpp` show both outcomes with the real coordinator |
| `check_splice` in the model | With no damaged disk it is the old assertion. With some, it still demands every commit. It cannot show that the count of three is right, which only stories and unit tests do |
| `Isolation.ATickFiresTheTimersOfABoundedNumberOfProcesses` | Its upper bound fell from 2,048 to 1,280. Its lower bound follows the new first share of 256, and `Storms` demands 1,000 a Tick once the pace has risen |
| The rig sorts a snapshot's processes | It sorts by place, and still compares every byte of the head and of each record. It also refuses a place that comes twice |
| Spares' batches | No existing assertion changed for them |
| The checker has no `KnownPause` | An excuse is gone, and no rule changed |
| The former `KnownBug` tests | Their limits are the same or lower. The six loops now run with protocol 9 |
| `InstalledPlant` | It keeps every assertion of `Plant` |
| `ReturningCopy.WaitsForItsTurn...` | It demands its rare path once in its two cases, and not in each. Its checks of answers are the same |
| `Arguments.AnAddressIsNotTakenForALocalPath` | Backups now take `s3://`, so they are given another scheme |
| `AdmissionTest.ABacklogFarBeyondItsCredit...` | It stalls every node, since a primary with a silent node now hands over. Its assertions are the same |
| The fixture of `RetentionTest` | By default it still answers at once |

## Tests with a thin margin

| Test | Evidence |
|---|---|
| `faults.two_sick.seed314` | Its one recorded run waited 4.4 s of the 5. It has no spare, so acknowledgements wait for a copy to a slow disk, which is a known issue. It was added and then taken out of the gate, so nothing there pins two sick boxes with no spare |
| `faults.growing`, and the other seeds of `two_sick` | Each has one recorded run: 3.3 s, 2.2 s and 1.6 s |
| `Node.SixEndlessLoops...` | It needs 3.2 s of processor time within 5 s. At load averages of about 90 it passed 37 times, in up to 4.4 s, and failed once beside eleven more busy threads. That message was not kept, so the load is only the likely cause. As a `KnownBug` it never ran under sanitizers, and it still does not |
| `Hiding.ABoxThatRestarts...UnderATenthOfItsState` | Its bound is unchanged. It passes on the gate's three seeds and fails on 2 of 12 others, by up to 3%. So any change to the simulator's draws can break it |

# Checking the last changes before 0.6.0

An independent review read every change to the tests, the gate and the benchmark's checks since `48fb76f`, and the product's changes since `cf16eea`. The scenarios of `tests/faults` and the tests of real clusters were read, and not run.

**In short.** No assertion, limit, workload or seed is looser than at `48fb76f`. The reading found one fault of the product, which is cured.

| Change | Verdict |
|---|---|
| `Node.SixEndlessLoops...` runs with the clusters, and not under sanitizers | Its loops and its 5 s are the same. Its conditions are kinder, since no compiler runs beside it, but the promise needs processor time to spare |
| `faults.growing` can no longer count as skipped; `three_sites` demands health during its cut; a moving cut may cost 0.8 s, where it had 3 s | Stricter |
| Five more fixed seeds; the saved folders' protocol is checked | Stricter |
| The fuzzed backup copy has no memory for its processes. That was then taken back for `split_seed` and `backup_items` | Those two compare warm copies as before, and the rest are stricter. A cold copy keeps a needlessly long spelling of a number, which Tandem never writes. So no target compares a cold copy with a warm one after a restore |
| The tests of a cut's patches | They came and went with [that code](backups-without-a-pause.md) |
| The benchmark does not take a failover during the fill for the announced fault | That failover counts as needless, and the real fault's waits now count as the fault's |
| In a blackout from outside, each box's first failover belongs to the fault | A second one is needless. The first has no limit in time, as for a zone, so a needless one long afterwards is missed if that box had none before |
| `long-tests.tsv` | It decides only the order |
| The three new tests of `tests/storage` that use threads and real time | Each passed over 50 times, at load averages of 70 to 260 |
| Four known issues became limits | Three lie [beyond the promises](../docs/promises.md#where-it-ends), and the large event stays within the 5 s. The README gave that event two seconds, and now gives the measured 2.5. An upgraded cluster can break promise 7 until `tandem spares 2`, which is a step of the upgrade |

**The fault.** A lane that stands aside now names its own box among its stalls. A box of 0.5.1 does that too, whenever one of its lanes waits for another.
So during a roll, a new coordinator would have taken an old box down for a lane that was busy for 250 ms, and just when a shard could not do without it. Such stalls now count only from protocol 9 on.
The simulator cannot show this, since its old boxes run the new code. No frame had changed, but only what one means.
