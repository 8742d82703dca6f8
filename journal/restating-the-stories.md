# Restating the stories for any three of four

**Problem.** In 0.4.0 the only cure for a late box was to evict it, so the stories asserted on evictions. With a spare, taking a box down copies nothing for 10 s,
and most rules for slowness were deleted. Twenty stories then failed. Each was first read as a possible fault of the system.

## Faults that they showed

| Finding | Cure |
|---|---|
| A shared disk that stalled for 20 s took eight of twelve boxes down, since the limit stopped growing at 15 s | The limit is also three times the median box's stall, with no cap |
| A verdict on a stall explained that stall away, so it was lost if the swap had to wait. The third of three stuck disks stayed in | Only silence explains a stall |
| A coordinator that was often paused never found a stuck disk, since each pause began the count again | A box's word on itself counts regardless |
| A lossy box's sound partners were blamed one by one | The culprit is the end with more stalled links, however short |
| A copy that stalls its taker was handed on until the boxes ran out | After two boxes are set aside, takers are left alone for 15 s |
| Two lossy boxes of four took each other's place 16 times in 30 s, and with no spare copied state each time | A box on probation is no cure for the fault that it had itself |
| A sound box on probation was replaced by a copy when a second one was dropped | It is let back in first |
| A readmitted box was sent a whole snapshot of busy shards: the old term trimmed the log before the new one began | The log is kept until a term has that box again |
| One input of 900 kB on links of 2 MB/s deposed its primary again and again, for 7.4 s, since heartbeats queued behind it | A late lane is missed only if its box does not answer a ping |
| With every link slow and no spare, each shard got a second joiner, whose copy took from the others: 5.8 s for an acknowledgement. Spreading the sources gave 5.5 s | A second joiner comes only if the slow repairs have a box in common: 3.9 s |
| A stuck disk was let back in when the limit rose above its stall | It returns only below the usual limit |
| A coordinator that had not judged a box itself counted its probation from before the verdict | It begins with the map that takes the box down |
| With every box slow, the stalls of links set a limit of 7 s for a stuck disk | They count half, as they do in the verdict |
| The simulated map store took a cut-off box's seat away with no successor, which the real one no longer does | It follows the real one |

**Not cured then,** but [since](busy-or-dead.md#what-came-back): a box that is down writes no log, so a slow disk or a lossy link looks well, and is tried again. Trial writes and TCP's counters
did know, at the cost of rules of their own. The stories bounded what those tries cost: under 100 ms for a slow disk.

## Every story that was changed

`Story` now checks the promises, the 5 s among them, in every story. "Both" means that it runs with a spare and without. The last column marks what was looser. [An independent review](checking-the-changed-tests.md) then tightened some of those.

| Story, by its old name | Old assertion | New assertion | Looser in |
|---|---|---|---|
| `ASilentDeathIsHiddenInHalfASecondWhoeverDies` | 20 kills, under 500 ms, one failover | The same with no spare. With one, 100 kills, under 150 ms, nothing copied. The median was 58 ms and the worst 74 | |
| `EachFaultOfOneBoxIsHiddenInASecond` | Under 1 s; only that box down | Both. With a spare under 250 ms, and 600 ms for a stuck lane | |
| `ASlowDiskStaysOutUntilItIsQuickAgain`, `ADiskJustTooQuickToBeStuckGoesInTheEndAndStaysOut` | One failover in 40 s or 22 s; down within 2.5 s; back 2 s after it is quick | One story, both, at 350 and 800 ms a sync, on four boxes in turn. Only that box is down, within 2.5 s; at most 7 failovers in 40 s; back within 31 s; **no wait of 100 ms**, except with no spare in the first 2.5 s. A third of the load | Failovers; the return; with no spare the first 2.5 s are excused |
| `RecoveriesThatNeedABoxWhichIsOutTakeTurnsToo` | At most 16 reads wait on the slow disk | At most 16 more than the shards that it holds, since a host now reads each once at its start | The count |
| `ASlowDiskThatIsOutComesBackIfTooFewAreLeft` | Two failovers in all; out again 20 s after a fourth box is back | No failover for 10 s while it is needed; out again within 20 s; only those two boxes ever down | Earlier tries are not counted |
| `ADiskThatSticksWhileItsOnlyShardIsLoadedAgainIsFound` | Under 1 s; that box down when the work ends | Both. Under 30 ms with a spare; that box down a second later | |
| `ALaneThatRunsForLongStaysAndOneThatNeverEndsItsTurnGoes` | Not down after 1.8 s of work; down after 2.2 s of 10 | Both. With a spare the first copies nothing, and waits are under 600 ms. With none they are under 1 s. Down after 2.2 s; no other box down. Clients use another box's gateway | It may be taken down, and with no spare replaced, where clients used to wait the 1.8 s |
| `EveryBoxBeingSlowCondemnsNoneButAStuckDiskAmongThemIsFound` | None down in 30 s; the stuck disk down in 4 s | Both. At most four boxes replaced in the first 8 s if there is a spare; then no failover and none replaced for 22 s; the stuck disk, alone, set aside in 6 s | The first 8 s: two pauses of 350 ms that overlap look like two deaths, and with no spare three to six sound boxes were replaced. 6 s for 4 |
| `WhileManyNodesLagALaneMayBlockForLong` | None down | Both. No other box down; with a spare nothing copied | That box may be down for a while, and with no spare replaced |
| `ACopyThatKeepsItsTakerBusyForLongIsNotHandedOn`, `ACopyThatStallsEveryDiskIsHandedOnOnlyOnce` | No taker down; one taker down | One story, both, for 25 s. At most three takers, or four with no spare; no other box down; healthy at the end; with a spare the 5 s hold | Two hand-overs |
| `ABoxGoesOnceAndReturnsWhenItsLinksAreSound` | One failover in 30 s; back in 5 s | Both. Only that box down; at most 6 failovers; back in 31 s. The longest wait was 1.2 to 2.1 s | Failovers; the return |
| `TwoOfFourBoxesDoNotTakeEachOthersPlace` | At most 4 failovers | Both. At most 6; with a spare nothing copied | 6 for 4: one other seed gave 5 |
| `AFloodedShardPushesItsClientsBackAndOthersKeepTheirPace` | One slow backup, on five boxes | The same assertions, both, with every member slow, on twelve boxes. One slow backup no longer slows a shard | |
| `ALoneCompleteMember…`, `ADamagedSnapshot…`, `ALargeStateReaches…` | | Unchanged, but with no spare, since with one their fault needs no copy | |
| `ARebuildOverSlowLinks…`, `ARepairGoesAround…`, `ARepairStaysWhereItIs…`, `ASharedDiskThatStalls…`, `ThreeDisksThatStick…` | | Unchanged, both | |
| `AReadmittedStaleMemberIsNotPromoted` | That member is not the next primary | The promises hold and both inputs are acknowledged, with the death at ten moments after its return. It now catches up within milliseconds, and may then lead | Who leads |
| `AShardWhoseDisksAreAllEmptyStaysStoppedAndSaysSo` | | Unchanged. It is the one story that is exempt from the promises | |
| `Nemesis::check_bystanders` | No sound box has a strike | No sound box's place is ever given to a box that must copy. With no spare that is nearly the same | A drop that copies nothing |

The bound of 600 ms for a stuck lane was 250 until members began to wait for a lane whose box answers. A contest on windows of 750 bytes has at most one input every 150 ms,
because its one shard could not carry more, with or without a fault. It also counts as a heavy load, so its backlog is excused for as long as the contest took; seed 1086 waited 6.1 s without that.

The five seeds that had once failed no longer lead where they did. They still run, and stories took over their faults:

| Seed | Its fault | Now |
|---|---|---|
| 133155644 | A blackout undid a confirmed change | `ConfirmedChange.SurvivesABlackoutAtOnceAndTheLossOfAnyTwoDisks` |
| 140960574 | A recovery waited for a slow disk | `Detection.ASlowDiskThatIsOutStillGivesItsFilesToARecovery` |
| 150008685 | A stall from before a restart was held against the partner | `Detection.ABoxThatRestartsWhileTheMapStoreIsDownCostsNoPartnerItsPlace` |
| 160313038 | A box that waited on two slow disks was blamed | The rule is gone: a link's stall no longer includes a disk. `Detection.TwoDisksThatStickTogetherCostNoThirdBox` |
| 180019558 | Refused inputs filled the room for messages | No story. Only the seeds with tight windows and a heavy load try it |

## Planted bugs

Patches went stale with each edit, and needed a build each, so CI never ran them. A switch that the product reads at run time would ship the bugs.
So the files that name one are compiled a second time, for `tandem-simulate` alone.

With the old faults, four of the first eighteen bugs survived 1,000 seeds and three more needed over 200: they need a claim, a commit and a restart within one round trip.
Contests brought those within reach. The table has the seeds needed for five finds, at `96c298b`.

| Bug | Seeds | Bug | Seeds |
|---|---|---|---|
| `timer-not-logged` | 5 | `seed-not-logged` | 202 |
| `late-removal-keeps-newest` | 6 | `own-line-up-skipped` | 241 |
| `producers-not-in-snapshot` | 7 | `restarted-box-vouches` | 241 |
| `channels-forgotten` | 9 | `lagging-claimant-wins` | 361 |
| `logs-compared-by-index` | 10 | `confirmation-before-commit` | 369 |
| `commit-on-two` | 16 | `furthest-log-by-index` | 400 |
| `files-erased-while-listed` | 22 | `no-sync` | 564 |
| `output-one-entry-early` | 25 | `promise-omits-unsynced` | 760 |
| `any-two-answers-do` | 73 | `refused-primary-waits`, a bug of progress | Three in 1,000 |
| `restart-fences-too-little` | 187 | `late-answer-counts` | One in 1,000 |

`promise-does-not-bind` and `snapshot-clears-the-log` break an invariant, which ends the run. Later, none of 2,486 seeds found `late-answer-counts`,
so that switch gave way to a stepped test, `Commit.AnAnswerFromAnEndedTermCountsForNothing`.

"A conflict truncates the log" has no switch. The journal only grows, so a cut loses nothing from the disk. Two imitations, cutting at an entry that is sent again and forgetting
what was logged before a gap, failed none of 1,000 seeds. Nor can a conflict overwrite one slot, as there are none; `logs-compared-by-index` is its nearest relative.
A host acts only on maps that carry its own incarnation, so `files-erased-while-listed` stands for erasing on a stale map.

**`late-answer-counts` is not reliably found, and its test is disabled.** Five of 3,000 seeds found it at first, and none of 2,486 at `993bc8b`. It needs a contest of its own.
