# Checking the tests that changed for 0.6.1

A model that wrote none of the changes read every change to an existing test, checker, rig or simulator file from `ba46442` to `f5ea12b`, with its commit and journal entry.
It asked whether each old test was wrong or outdated, and whether the new one is as strict. Nothing was built or run.

**In short.** No seed changed, and no check of a client's answer is looser. Four tests of the 5 s are looser in the gate, and two scripts prove less when they roll from 0.6.0.

## Looser

| Test | Was the old one wrong? | What is lost |
|---|---|---|
| `Node.SixEndlessLoops...` demands 2 to 4 s of processor time, where it demanded under 5 s by the clock | No, though a busy machine could fail it. Its commit gives no reason | A wait that uses no processor, as a node starts or reports a fault, no longer counts. `make soak` has since got the bound by the clock |
| `TightLoad` and `TightClients`: three tests keep their data in memory | Partly: two [failed when the one disk stalled for all boxes](bugs/gate-fails-when-the-disk-stalls.md). `LargeAnswers...` is recorded as failing only under load | The gate cannot see a pause that their own writes cause. `make soak` now runs them on disk, as strictly as before |

## Made strict again

| Test | What had been lost | Now |
|---|---|---|
| `OperatorsEtcd.ServesForDeathsAndABlackout...` | Any number of foundings over 1 passed, since [a blackout founds etcd anew](bugs/restored-etcd-forks-the-map.md) | Exactly 1 before the blackout, and 2 after it |
| The MQTT bridge without outboxes | It slept 1 s, with no proof that the command was overdue | The old wait is back. [`--no-queues`](bugs/narrow-bridge-overtakes-its-queues.md) is intended |
| The fuzz target `series_keys` | Pruning could delete the empty object that a restore of 0.6.0 needs | It must stay. The new keys with `/keep-` are not fuzzed |

## The two scripts that rolled from 0.5.1

A program of protocol 10 cannot run beside 0.5.1, so both are outdated. They run unedited with 0.6.0 in its place. That tests the same promises, but less strictly: by the code, both would pass with no fix.

| Script | Why it passes anyway | What covers the promise |
|---|---|---|
| `restore_before_upgrade.py` | It accepts a refusal or a kept position, and protocol 9 keeps positions | `MixedCluster.TakesABackupOfThisReleaseOnlyAfterTheUpgrade` demands the command's refusal. It does not reach the shard's |
| `no_way_back.py` | `abi::sizes` is as in 0.6.0, so an old box has no reason to refuse the module | The script still shows that boxes can go back to 0.6.0 after this deploy. Nothing compares a module's sizes with the cluster's protocol, so [the bug](bugs/module-bars-the-way-back.md) returns when they grow |

## As strict

| Change | Why |
|---|---|
| `Spares.TheFourthMemberExecutesUntilTheUpgrade...` and `MixedCluster.AModuleThatReadsItsCaller...` are gone | They need a cluster of protocol 8. `TheirNumberChangesWhileTheClusterRuns` keeps the exact counts |
| Rolls and saved folders start from 0.6.0 | The older archives and recorded logs stay. The rolling scenario now has the default two spares |
| `EndsWithItsNewestCutThoughTheClockGoesBack` is replaced | It pinned [the raising of a cut's time](bugs/older-backup-replaces-a-newer.md). Its successor demands exact times and both states |
| The other tests of `SeriesOfCuts` | The horizons are the same. Where a cut had to fail, it must now be restorable. Only empty objects are spared damage |
| `Storms.ASmallBroadcastPassesALargeOne...`; `Erasures.ReachAShardOneAtATime...` | They pinned [an overtaken broadcast](bugs/broadcast-misses-leavers.md) and [a missing answer](bugs/queued-erasure-never-answered.md), and are as exact |
| `Figures.ShowAStop...` counts shards as `unknown` | A box that is out of touch [cannot tell](bugs/unknown-shards-called-stopped.md). It still demands all shards, none safe, and the climbing wait |
| Tokens and sessions that are newer than the map | They keep 503 for protocol 9, and add 401 for 10 |
| TypeScript: a caught error of `ctx.state`, and a deploy's refusal | The first [pinned a bug](bugs/sound-code-parks.md), and two cases replace it. The same edit is still refused, and a new case keeps the old message |
| Two tests of `Replay` log their transcripts first | They demand the same lines. A new test covers a log without transcripts |
| The clients' mock boxes give errors as problem documents | Real boxes do. Bare errors have tests of their own |
| `Node` has the handlers' clock; the recorded logs' rig waits for a snapshot; `BucketRequest` adds a 409 | No assertion changed |
| `Lives.ABroadcastThatBeginsATrial...` | The broadcast [now comes first](bugs/letters-hand-out-a-whole-broadcast.md). A second test keeps the old demands for protocol 9 |
| The bank's late cut sends `placed` | It follows [the new step](bugs/cut-spreads-a-slow-shard.md), and also demands that the cut was not taken again |
| `KnownBugSlowInputs`; `Commands` expects `SetTableOnce` | The 300 inputs, the 5 s and the table's version are the same |
| The runtime's rig and the simulator's client pass over `NeedsPurge` | It is for the gateway, and is no answer |

## From `f5ea12b` to `a8fe44f`

Another model read these in the same way. It found about 45 changed tests as strict, among them the five that [allow `saved` for a repeat](bugs/test-demands-duplicate.md).

| Test | What was lost | Now |
|---|---|---|
| `WaitingHandlers.OfOneProcess...` | Its deploy had 120 s, where the expected failure had 20 | It has 20 again |
| `KnownBugFullWindows` | A loss on its seed would have counted as the expected failure | An ordinary test allows that seed only waits |
| `NameServerAway.AllBoxesRestart` | It waits 60 s for health, where the expected failure gave up after 5 | Still so. No promise bounds a blackout, and its sibling has 60 s |
| `Images.ThatOneFollowerKeepsAbandoning...` | The other follower renews its cut once | Still so. It is [the price](bugs/follower-under-new-names.md) of a fix: a ninth backup can end a cut that has been silent for 6 s |
| `Owners`: a repeat of a skipped number | It repeats a number that was sent | Still so. The old demand was [the bug](bugs/repeats-after-a-lesser-token.md) |
| `KnownBugEarlyReply` | The story of a renamed field | Still so. The gateway refuses that deploy, and nothing tests it with `--drop` |

## From `0fe9ca6` to `aa6085e`

A third model read these. The nemesis, the checkers and the gate were unchanged, and the seeds are stricter: light loads now meet tight windows between far zones too.

| Test | What was lost | Now |
|---|---|---|
| The simulator's client | Its gateway always heard that it had left, which eases an overload | That is so only on odd seeds. The seed that had failed is even |
| `KnownBugLargeState` | It timed a conversion against the 5 s, and now asks only that one takes several entries | The timed test is back, in `make soak`, since it now lies near its bound |
| `KafkaWrites.AreLeftToItsSuccessor...` | The expected failure had no pause, and this one freezes the bridge for a second, which the fix needs | Still so. The README's row names shorter freezes, but no test shows them |
| `KnownBugLoops` | It summed the limits of thirty loops. `ManyLoops` asserts the first respite, and no bound of 5 s | Still so. Forty real loops were measured once, outside the gate |
| `KnownBugPartedBookmarks`, `KnownBugStoredObject` | Each became a narrower test | Still so. What is left of the first has no test |
| The simulator's hosts | Each reads only its own ledger of erasures | Still so. No simulated recovery gathers the others' |

It also doubted several new expected failures. Those of `ReturningBox`, `LargeShard`, `ManyWaiting`, `HeldRepeat` and `RemovedBox` assert a mechanism, and not the wait or the secret.
No right fix could pass those of `SilentProxy` and `OldMail`. That of `FullWindows` has no fault, and its load was raised until it failed.

A fourth model read the changes from there to `2daec60`, and found the MQTT bridge's test as strict.

| Test | What was lost | Now |
|---|---|---|
| `LargeState.HasItsFieldsPairedOnce...` | Putting the timed test back had overwritten it | Both are there |
| TypeScript's "lost after a move" | It went with a rule that parked sound code, so that silent loss is back | It is an expected failure, which no longer also changes the moved copy |
| `expect_memory_to_level_off` | Memory had 5 s to come under the bound. The model called that a weaker test, since the spikes were not traced | [The 5 s are gone](bugs/three-tests-sample-a-moment.md) |

A fifth read the changes from there to `5d53141`. It found the others as strict or stricter.

| Test | What was lost | Now |
|---|---|---|
| `expect_memory_to_level_off` | A steady leak fails as it first did. But growth of 150 to 250 MiB that then flattens passes, and so does a spike within a second | Still so. Sound runs grew by up to 149 MiB before they flattened, so the first bound judged chance |
| `FiveBoxes.AKilledOrFrozenSeat...` | The leader that the status names no longer needs a running etcd at once | Still so. The test also waits while there is no leader, as the model advised |

A sixth read the changes from there to `1e0c30e`, and found three that are less strict.

| Test | What was lost | Now |
|---|---|---|
| `HeldRepeat` | It waits 60 s for the purge, where the expected failure gave up after 6 | Still so |
| `KafkaRefusals.ThatWereCopiedAndThenForgotten...` | It no longer stops the bridge between a copy and its mark | `AreMarkedByABridgeThatIsStoppedBetweenTheCopyAndItsMark` does |
| A sound program in TypeScript that begins with `if (a === b) return []` | It had to build, and is now refused | It is the expected failure `KnownBugIdentity`, and has a row in the README |

Two more read the changes from there to `111b3fd`. A line of `Bookmarks.AreGoodOnlyInTheirOwnLineOfHistory` had [pinned a loss](bugs/foreign-id-skips-a-restored-backlog.md), and `LostErasure` now asserts more.

| Test | What was lost | Now |
|---|---|---|
| TypeScript: "a stored object keeps its JSON, though a message's type has the same fields" | The message now declares its fields in the other order | The old case is an expected failure. It is the price of [matching an echo](bugs/record-order.md) |
| TypeScript: a result that is copied as JSON, and a journal that grows no faster than its list | They went with two rules that [lost data in silence](bugs/narrowed-result.md) | Both are expected failures again |
