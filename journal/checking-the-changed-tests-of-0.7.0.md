# Checking the changes and the changed tests of 0.7.0

Models that wrote none of the code had half an hour each on the records and moves, on inputs and upgrades, on Kafka and on TypeScript. They then read the changes to existing tests in their areas. Another read the remaining ones, and the fixes that came after those testers.

## What they found

| Area | Found | Fixed |
|---|---|---|
| Records | Quiet processes escaped `memory_bytes`. An erased timer's message could stay in memory | Both |
| Inputs | Keyed inputs were reordered after a lost refusal. A backup of a held cluster let timers fire that had been called off. Two tokens could lock each other out of a position, and still could after the first fix if shard 0 was silent | All |
| Kafka | A fenced part exited. A flag for added partitions stayed in force | Both |
| TypeScript | [Seven ways](bugs/objects-after-a-deploy.md) in which objects differed from Node's, six of them through a deploy | Three, and a fourth is now refused |

Nobody but its author has run `tandem migrate` on a real cluster. Also untried by a tester: late replies in C++, packed frames through relays, damaged journals under the new index, and the erasure of a live process with flat records. The fixes above were only read.

## Tests that now cover less

None hides a broken promise, as far as its reader saw. These should get their cover back.

| Test | What is no longer shown |
|---|---|
| `KafkaWrites.AreNotRepeatedThoughARecoveryHasChangedTheirIds`, deleted | `kafka out` across a recovery. A tester's run of that was exact |
| The `KafkaWrites` that stalled or failed Kafka at a bridge's start, deleted | That a new bridge outlasts those while it looks up its predecessor's progress |
| `HeldRepeat` | The purge after a repeat that got 503 from a held cluster |
| `Owners.ADeniedOrDifferentInputOrdersNoPurge` | The same under protocol 11 |
| `Cuts.ABackupRunsOnInAClusterOfAnotherSize*` | That a held cluster of protocol 10 holds back a kill |
| `orders.test.ts` | That an object's hidden notes go with its entry |
| `pasts.test.ts`, and the deleted tests of lost changes | What happens to a handler that 0.6 began |
| `Halves.HoldWhat*` | It compares with the product's own `shed`, and no longer with a seed |
| `KnownBugRepeatedErasure` | It asserts the cause, and no longer the loss |

`Spares.OneThatGetsNoCheckpointTakesItsOwnSnapshot` has a shorter patience, because a spare now waits much longer by design.

Two changes were undone. The test of late keys had been deleted with the old rules, though its bug is open. A test of a silent site had been replaced by a looser one after it failed; the product was fixed too, and the first test passes again.

## A calm death

`tandem bench --full --fault kill --seconds 15` ran in turn with 0.6.1 on a quiet machine of 32 cores, at 8e0a7293.

| | Cores | p99, ms | Longest wait, ms | Until the repair, ms |
|---|---|---|---|---|
| 0.6.1 | 14.1, 14.2, 13.7, 13.4 | 143, 74, 143, 160 | 225, 150, 198, 212 | 191, 162, 161, 164 |
| 0.7.0 | 14.1, 14.8, 14.0, 13.9 | 139, 238, 160, 123 | 191, 330, 215, 173 | 538, 490, 570, 557 |

Clients' waits are alike but for one worse run, whose cause is unknown. The repair is later because a silent box [now gets half a second](suspecting.md). The grid takes about 2% more cores.

## The tests that the scheduler, flow control, room and the branches changed

Three more models read the tests that others had changed since 91b317c7. The first also ran the earlier forms against the new code, in the simulator on the three seeds that the gate uses.

### Weakened, and now strict again

| Test | How it was weakened | The strict form |
|---|---|---|
| `DrawnSlowHandlers` | Twice the bound if the primary dies as the slow events begin. That window was widened after failures | Fails: 1.2 s against 1.13 s, in `KnownBugSlowHandlers.ThatBeginAsTheirPrimaryDies*` |
| `Rebound` | Its bound of eight times the trouble and 4 s was set after the results. Bursts of 1 to 2 s took 9 to 17 s to pass, and the other troubles 1 to 6 s | Fails, in `KnownBugRebound` |
| `Room.NothingMovesWhileEveryBoxIsEquallyShort` | A second more to settle, and four moves allowed | Fails on two seeds of three, with 2 and 3 moves, in `KnownBugRoom` |
| `Room.PrimariesLeaveABox*` | It counted eight hand-overs in all, then 20, and then had no bound | Fails with 12 to 14, in `KnownBugRoom` |
| `Room.ATakeOverPassesABoxThatIsShort` | 4 s to notice, in place of 2 | Passes, and is back |
| `StandIns.*`, now `Room.ADeadBoxsBusyPrimaries*` | 15 s with no load for the return, in place of 5 s under load. No bound on waits | Was put back, and [loosened again](#weaker) |
| `HeldInputs.*`, `Scenario.APacedProcess*` | Only under protocol 10, with no successor | Both workloads pass under protocol 11, and run under both |
| `PacedProcesses.InputsThatArriveTogether*`, `PuttingOffInProtocol10` | The same | Each has a successor in `Scheduler` |

### Rightly replaced, or as strict

| Test | Verdict |
|---|---|
| The other `PacedProcesses`, `LivesOnTrial`, `PressureOnAll` | All fail under protocol 11, on what paces, trials and pressure on every sender did. `Scheduler` has their promises, some with tighter bounds. A sender of one message is no longer pressed, by design |
| `SlowProcesses`, `LongTranscripts`, `Lives`, `Pressure`, `Storms`, `SlowStorms`, `Overruns` | Stricter: the same bodies under both protocols. But `Rig::work_off` now moves the clock over the rests between rounds |
| `OutOfTime.AnInputDoesNotWait*`, `Answers.NoneIsAcknowledged*` | The same assertions. Slow events were added, since quick ones no longer wait |
| The earlier `KnownBugSlowHandlers`, `KnownBugStorms`, `KnownBugReleasedReplies`, `KnownBugHiccups`, `KnownBugReturningBox` | Renamed only. The last shows that the journal is read at leisure, and not that clients wait less |
| `Overload.ABoxWhoseNodesAreAllLate*` | Reversed, since its rule was the fault |
| `Window.APrimaryThatRefuses*` | Its guessed credit is gone. Its successor shows that the credit falls, and another that credit returns after an overflow |
| `Uploads.WaitInTheGateway*` | The same 8 MiB, failover and order. The slow answers have their own test |
| `AdmissionTest.ABacklogFarBeyond*` | 3 s in place of 0.8 s, by design, and asserted from both sides. The earlier times hold behind an input that was turned away |
| `AdmissionTest.AGatewayThatOverflows*`, `Inputs.AReplyGoesOnce*` | Stricter |
| `DeposedPrimary.ThatHandsOverAmidABurst*` | Five gateways send the same inputs, so that it still takes its rare path |
| `Room.ABoxThatIsShortAgainAndAgain*` | Deleted with the doubling rests. A return within 3 s went with them, since capacity now comes back slowly |
| Three tests that refuse too many spares, the seeds' third spare and slow repair, `HeapTrimmer`, `TwoBoxes` | They follow a new limit or signature |

Two things have less cover. Nothing shows under protocol 11 that a process which was once slow goes to disk, as `ColdShardOfProtocol10` does. And a simulated node is now charged for the entries that it runs, and no longer for all the orders that it gets, so stories with `node_costs` may be lighter.

### Erasures, restores and branches

These verdicts, and TypeScript's, come from reading alone.

| Test | Verdict |
|---|---|
| `LatePurges`, deleted | **Unsound.** Protocol 10 still needed them. They are back, [with a fix](bugs/what-restores-forgot.md) |
| `LateRepeats`, four `RestoredErasure` | Kept under protocol 10. Their case under protocol 11 was untested and broken, and is now tested |
| `OldDisks.ThreeFromTheLastMoment*`, `AreTheOnlyOnes*` | Weaker: they accept the loss. **The first was also cut to one shard.** With more, one mark may not show the loss, and nothing tests that |
| `KeptMajority`, `TwoRestores` | Weaker: they need the operator's word. No cluster can know the other's ids |
| `LateKeys`, `RemovedBox` | Weaker by design: they test a stated limit or an alert |
| `EarlierBackup`, `HeldRepeat`, `RepeatOfErasedInput` | Stricter |
| `OldErasure.HasItsRepeats*`, `BranchBookmarks.StayGood*` | As strict, but the first puts the name in the map by hand, and the second holds only for new ids |
| `OldErasure.IsNotRepeated*` and `ThatBrokeOff*`, `OldMail`, the raises of a position | Sound refusals |
| `AreNotResetByAChangeOfMode*` | It tests what users get. Plain ids still jump |
| `DepartureTest` | Sound: the earlier one asserted the bug |
| `RecoveredTail`, `RecoveredOutput`, `Twins`, `ShowALossOnce*`, `Splits.AChildThatLoses*` | The same assertions |

### TypeScript and services

| Test | Verdict |
|---|---|
| `ServiceCalls.ATimeoutSays*` | **Weaker, and no refusal.** The late reply is still lost, as the manual says |
| `CallKeys.AnUnnamedCall*` | **It asserts the opposite.** The refusal that goes with it is sound but partial: a blank name, a running module and a hand-written `.toml` get past it |
| `AddedField`, `WaitingHandler.KeepsADeployFromDropping*` | Sound refusals, and then Node's answer |
| `WaitingHandler.KeepsItsObject*`, `RenamedConstant` | The same bodies |

The checker of these changed `waits_in_node.ts`, whose model took kept messages as a bug did. Nobody has checked that change.

### A rare path that no seed reached

`Simulator.ReachesEveryRarePathThatNoStoryDoes` ran for over ten minutes, since it goes on for 5,000 seeds while a path is left. After 1,000 seeds one was: a request for an erased name that is no repeat. A story took that path already, and now asserts so. The test then passed in 87 s.

## The tests that queries, sign-on, keys and capacity changed

A model that wrote none of them read every changed line of a test from b03520c9 to 90d87aa2, and some earlier changes that had had no second reader. It ran nothing.

### Weaker

| Test | What is no longer shown |
|---|---|
| `Room.ADeadBoxsBusyPrimaries*` | **It was loosened after it failed.** It demanded both shards at home after 5 s under load. Now one need only be seen there once in 10 s. The manual lets a strained home wait, but no `KnownBug` keeps the strict form |
| `KnownBugRemovedBox`, deleted | That a removed box's files open no header. They still do. Its successor tests the alert, and the manual states the limit |
| `Room.AShardThatFillsALane*` | That the lane is short at one given instant. It now has 2 s to become so, and costs 2,000 µs a kilobyte in place of 1,800. It still allows no move |

Two more were undone after this reading. `Room.LittleMoves*` had been deleted, though its successor neither begins the theft under load nor asserts that a box is short. And `Simulator.ReachesEveryRarePath*` had exempted all of `src/gateway/http`.

### Following a change that the manual states

| Test | Verdict |
|---|---|
| `consumers_miss_nothing` | A record may have two ids, and ids must now rise. The rule is wider than the manual: any excused fault allows another branch, even a slow disk, and ids of two lengths pass without an upgrade |
| `Services.AnAnswerThatComesAfterAnErasure*` | Stricter about files, which may never hold the answer. But it watches for 3 s, and nothing shows that the answer came, so a slow machine passes it for nothing |
| `KnownBugFolderStamp`, deleted | A change of mode still loses the stamp. `AreNotResetByAChangeOfMode*` tests that readers keep their place |
| `Scheduler`, `Answers` | A waiting input is `Queued`, and the next may join it. New tests show when it may not |
| Two `Inputs` that are full of keys | They run under protocol 10, which alone has those limits. `Keeping` fills a shard under protocol 11 |
| `Batching` | Nothing is held for a round trip under 30 ms |
| `SignedRights.OnEveryRoute` | Each person may raise a position of their own. It still asserts that the victim's stays |
| `DepartureTest`, and the refusals of a fourth spare in `Boxes` and `Site` | They follow the new rule and limit |

### As strict

`TwoBoxes`, `Twins`, `CatchingUp`, `CompactForm`, `Halves`, `Directory`, `FlatRecords.AStormMoves*`, `Rights`, the two former `KnownBugRoom`, and the mocks and rigs follow a signature or an inner detail.
`KnownBugFullWindows` now has five seeds, so a fix must pass them all. No seed can reach the rare path "keys go to disk", which `ManyKeys` takes. `national_benchmark` has another load, so its earlier figures do not compare.

### New tests

Each asserts something. Those of sign-on depend on the machine's speed: four in `sign_on_test.cpp`, and those in `sign_on.test.ts`, must do several steps before a real token expires after 6 or 8 s.
`SignOn.AnOutageStopsNoToken*` has the most to do, since it also waits for the map to spread in that time. The new bounds on time in `LateStorm` and `RepairPace` are in simulated time, so they repeat exactly.

## From `8ff6702e` to `958f7331`

A model that wrote none of them read every change to an existing test, rig or Promela model, with the commits' messages. Nothing was built or run.
No existing test that passed has a looser limit, a lighter load or another seed. Four changes cover less.

### Narrower

| Test | What is no longer shown |
|---|---|
| `SnapshotsOf04`, formerly a `KnownBug` | It demanded one state from every snapshot, straight after the migration. It now demands that of each box's newest, after `tandem upgrade`, with an alert and the right totals. So it asserts a repair: copies still differ until the upgrade, and older snapshots are not compared |
| `Scheduler.AScanDoesNotTakeAQueuedInput*` | Both copies are now loaded from snapshots first. That adds the case of a bug, but replaces the plain one |
| The recorded logs' `Transcriber` | An entry in which the primary put work off by its clock now follows its logged transcript, so its records and replies are adopted, and not made anew. No replay could work out what was put off. All other entries run as before |
| `KnownBugRebound` | The bound is the same, on seeds 1 to 16 in place of seed 4, so a fix must do more. But seed 4 now meets it, and no ordinary test holds it to that. The test stops at its first failing seed |

### As strict

| Test | Verdict |
|---|---|
| `KafkaLostTail.IsNoticedThoughItWasRefilledAndDeleted`, formerly a `KnownBug` | Stricter. It demands the refusal and its words, and exact counts before and after `--accept-gap` |
| `NarrowerPlace.*`, formerly a `KnownBug` | A sound refusal in place of a wrong value. Both ways out end in the old assertion, and a third test shows a deploy that is not refused |
| `Room.ADeadBoxsBusyPrimaries*` | Only moved into a fixture. A new sibling demands both shards back within 5 s, but with a window of 32 KiB, at any one look, and with no bound on waits |
| `SavedFolders`, `FlatRecords`, `Rebound`, `ACutBetweenSites`, `Toilers`, the pods' `life`, the manual's examples | The same demands. They gain a case or a step, or follow a name |
| The simulator's seeds | Only those from a billion on have dials, so the fixed ones draw what they did |
| The Promela models | `RENEWALS` is 0 in every earlier check, which leaves its steps as they were. Renewals have three checks and four planted bugs |

### New tests

None was found that cannot fail. Three prove less than they seem to.

- `EarlierRuns.*` delivers an answer only if two runs' ids overlap, so a passing run delivers none. It tests the spread of `first_request_id`.
- `KnownBugThirdMember.*` asserts nothing if none of its 100 seeds crowds a site. It would then pass, and look like a fix.
- The dials' checker was loosened to accept a forgotten reply after 15 s. It also accepts a `Duplicate` with no reply.

### The README's known issues

Every test that a row names exists, and every `KnownBug` suite is named by a row but one. `KnownBugLossyBox.*` is not, though the row of `KnownBugFullWindows.*` states its effect.

## The last check of the promises

A model that wrote none of the code ran two storms on five boxes at d4ddf7aa, with about 57,000 inputs, and checked their records. The faults were kills, a pause of 15 s, wiped, old and damaged disks, blackouts, cuts, splits and deploys. It found nothing new.
It covered promises 1 to 4, 6, 8, 9 and 12 to 18, and 11 for tables. It left out 5 and 10, and only recorded the waits for 7, of which the longest was 4.1 s. A roll from 0.6.1 and back under load passed on that commit too.
