# The faults of 0.4.0, and the tests that show them closed

**Problem.** Routine use of 0.4.0 found 58 ways to get a wrong answer, lose data or stop the cluster, and 12 pauses past the promise. The aim for 0.5.0 was
that each of the 58 has a test which failed before its fix. This page checks that at `27546dd`.

**In short.** The aim is mostly met. Of the 58, 49 are closed in whole and 9 in part. For 25 the test was run against 0.4.0 and failed there, for 5 an earlier
failure is on record, and for 26 it is only reasoned. **Two have no test that can fail**: old modules that block a box, and large sectors.

## How it was checked

The tests of real clusters run the `tandem` that lies beside them. So copies of those programs were put beside a script that runs 0.4.0 without the one option and
the one key that it does not know, and their modules were built against 0.4.0's headers. Each of 28 tests was run once, and its output was read, since a failure counts
only if it is the fault itself. Unit tests and tests of the client libraries contain the new code, and cannot be run that way. Nothing was run against 0.5.0 for this page.

| Evidence | Meaning |
|---|---|
| Run | On 0.4.0 an assertion of the right result failed, in the way that is given |
| Recorded | The journal has that test's failure on the old code, or a test of 0.4.0 asserted the opposite |
| Reasoned | The test asserts the opposite of the known fault, but no run of it on the old code is recorded |

*Part* means that something is still missing, or that no test asserts it. A name such as `live_copies` is a scenario of `tests/faults`.

## Wrong answers and lost data

| Fault | Test | Closed | Evidence |
|---|---|---|---|
| A misspelt field wipes a total | `Deploys.AFieldThatHoldsDataIsLostOnlyOnRequest` | Whole | Run: it was deployed |
| A new enumerator opens a switch | `Deploys.AClosedSwitchStaysClosed...`, `Enums.*` | **Part.** An enumerator [beyond the searched range](enumerators-by-name.md) still goes by its number | Run: a name was refused as an input. That ended the test before its deploy |
| A timer's renamed field becomes 0 | `Deploys.ATimersRenamedFieldNeedsAHook` | Whole | Run: it was deployed |
| A refused rollback switches shards | `Deploy.ARefusedRollbackLeavesNothing...` | Whole | Reasoned |
| A C++ client's misspelt field is dropped | `Client.AFieldThatTheModuleLacksIsAnError` | Whole | Reasoned. On 0.4.0 it failed with another error |
| `tandem send` without JSON applies defaults | `Mistakes.NeitherForgottenJson...` | Whole | Run: `saved` |
| `undefined` or a promise is saved as 0 | `formats.test.ts` | Whole | Reasoned |
| A reused number is acknowledged and dropped | `Inputs.ANumberOrKeyUsedForAnotherInputIsRefused` | Whole, for the first and the latest number | Run: three `duplicate`, then `saved` |
| A reused key gets another caller's reply | The same, and `Inputs.KeysDifferByAnyOf128Bits` | Whole | Reasoned. On 0.4.0 the test ended before this part |
| A retry after a deploy is refused, though applied | `Inputs.ARetryAcrossADeployGetsTheFirstAnswer` | Whole | Run: 400 |
| A handler doubles or loses its neighbour's message | `SharedBound.*`, `Divergence.InHowManyTimers...` | Whole, outside its own group | Recorded: 0.4.0's stories asserted the damage |
| Disks from different moments lose new messages | `live_copies`, `Isolation.AShardThatHasGoneBackInTime...` | Whole | [Recorded](real-faults.md#new-scenarios-and-whether-they-can-fail) |
| A reader misses records after a restore | `Streams.StartWhereTheReaderAsks`, `Client.AReaderIsTold...` | **Part.** There is no `reset` if the output has already grown past the reader's position | Reasoned. On 0.4.0 it never ended |
| A majority that was named as gone serves on | `NamedAsGone.AMajorityThatRanOn...`, `TwoBoxes.ABoxThatAnswersIsLeft...` | **Part.** The status gives a time, and no list of the lost inputs. The TypeScript client's check has no test | Reasoned |
| A page can follow only 30 processes | `page.test.ts`, `client.test.ts` | Whole | Reasoned |
| A batch too large for a proxy is called invalid | `retries.test.ts` | Whole | Reasoned |
| Signing out leaves a way in | Two cases in `dashboard.test.ts` | Whole | Reasoned |
| A stopped cluster is shown as safe | `Figures.ShowAStopAndAClimbingWait...`, `dashboard.test.ts` | Whole | Run: 40 shards safe |
| Counters fall | The same test of `Figures` | Whole | Run: 100 fell to 42 |
| A name has two series; a dead cluster has no alert | `Figures.HaveOneSeries...`, `Alerts.FireForEachClusterThatDies` | Whole | Run: two series. The alert is [recorded](true-figures.md#alerts) |
| A damaged module is run, and outvotes sound copies | `ModuleFiles.ADamagedOrDeletedFile...`, `OneProcess.APrimaryThatAllTheBackupsContradict...` | Whole | Run: 4 for 2 |
| A journal that lost its end is believed | `Damage.AShardStopsIfItsOnlyDisk...`, `HighWaterTest.*` | Whole, but for [the last 100 ms](lost-tails.md) | Run: healthy, with no alert |
| Damaged snapshots lose a shard that is in memory | `Damage.AJournalThatIsDamagedOnEveryBox...`, `ScrubberTest.*` | **Part.** No test has a handler throw before the scrubber has found the damage | Run: nothing was written again |
| Two deploys are both refused, and one runs | `Deploys.OfTwoAtOnce...`, `RefusedChange.IsNeverMade` | Whole | Run: both got 409 |
| A box that is cut off judges tokens | `Access.ABoxThatIsCutOff...`, `Tokens.OneThatIsNewer...` | Whole | Run: 200 and 401 |
| Large replies are dropped | `Inputs.ABatchGetsEveryLargeReply` | Whole | Run: 73 of 100 |
| Output to a full disk exits with 0 | `Mistakes.NeitherForgottenJson...` | Whole | Run: 0 |
| Two keys of a map become one | `Evolution.TwoKeysThatAreNotUtf8StayTwo` | Whole | Reasoned |
| A static keeps one process's value | `Isolation.ChangingAnythingButAField...`, `ModuleCheck.AStaticThatCouldKeep...` | **Part.** A static's initialiser can still [change another variable](sealed-modules.md#what-is-left) | Run: none of eight ways parked |
| A set comes back in another order | `compile_error_ORDER_IN_A_FUNCTION` and `..._IN_A_MEMBER` | Whole | Reasoned |
| `fesetround` passes the check, and `__int128` does not | `ModuleCheck.RefusalNamesEachSymbol...`, `ModuleCheck.OrdinaryCpp...` | Whole | Run, as 0.4.0's check on these tests' modules: it passed `fesetround`, and refused `__floattidf` |
| A box's locale reaches a handler | `Isolation.NothingOfABoxesEnvironment...` | Whole | Run: the box's locale and time zone |
| A fork's children share their numbers | `Client.EachChildOfAForkIsAProducerOfItsOwn` | Whole | Reasoned |
| Two structs of one name are one message | `Catalog.TakesAClientsCopy...`, `Evolution.StructsThatDiffer...`, `Isolation.ATimersId...` | Whole. No test has a handler send the wrong one | Reasoned |
| A watch misses an exit | `Watches.*` | Whole | Reasoned |
| Keys and records expire in a blackout | `Inputs.AKeyIsKeptForADayInWhichItsShardServed`, `Outputs.FiveMinutes...` | Whole, for outages of over 35 s | Recorded: 0.4.0's tests asserted the expiry |
| The data folder and the cookie hold secrets | `Surroundings.ADataFolderHoldsNoSecret...`, `Access.ASessionsCookie...` | Whole | Run: both were found |

## Stops, and growth without bound

| Fault | Test | Closed | Evidence |
|---|---|---|---|
| Boxes that were added and never started stop everything | `Surroundings.BoxesThatWereAdded...` | Whole | Run: no box could answer |
| A box that died long ago is waited for | `EightBoxes.OneThatDiedEarlier...`, `Electorate.DoesWithoutBoxes...` | Whole. [Five boxes](refounding-etcd.md#who-is-waited-for) must still wait | Reasoned |
| Drained boxes are needed | `EightBoxes.HalfCanBeDrained...` | Whole | Reasoned |
| A silent name server delays a failover | `Outside.ANewLinkNeedsNoNameServer` and the next | **Part.** Only links are tested. No failover was run or timed without a name server | Reasoned |
| A clock in 1970 stops the cluster, unnamed | `bad_boots`, `StatusTest.WrongClocks...` | **Part.** The metric has no test, and the status names the cluster's own clock only if it is behind | Reasoned |
| An unread log stops a failover | `Surroundings.ABoxFailsOverAfterAHangUp...`, `LogRelay.*` | Whole | Reasoned. On 0.4.0 the test ended before this part |
| A firewall's forgetting delays a failover | `forgetful_firewall`, `Outside.AConnectionThatAFirewall...` | Whole | [Recorded](surroundings.md#a-firewall-that-forgets): 8.76 s |
| SIGHUP ends a host; the kernel kills it before its nodes | `Surroundings.ABoxFailsOverAfterAHangUp...`, `Memory.*` | Whole | Run: all five hosts ended |
| One unreadable sector stops a host | `HighWaterTest.ASectorThatCannotBeRead...`, `Damage.AnUnreadableSector...` | Whole, tested without a cluster | Reasoned |
| A full first disk stops the founding | `bad_boots`, `Seats.AFounderThatCannotRunEtcd...` | Whole | Reasoned |
| A deleted module stops its box's shards | `ModuleFiles.ADamagedOrDeletedFile...` | Whole | Reasoned. On 0.4.0 the first half had already spoilt the totals |
| An edited `shards` is believed | `Surroundings.AnEditOfTheClustersPart...` | Whole | Reasoned. On 0.4.0 it never ended |
| An ended process keeps 507 bytes | `Processes.OnceItsRecordsHaveExpired...` | Whole: 12 bytes | Reasoned |
| Keys have no bound | `Inputs.AProcessFullOfKeys...`, `Inputs.AShardFullOfKeys...` | Whole | Reasoned |
| Replies stay for good, and producers cannot be listed | `Inputs.AReplyGoesOnce...`, `Inputs.AnEarlierReply...`, `Inputs.ProducersAreListed...` | Whole | Run: there was no listing. The expiry is reasoned |
| Every old module must load | `ModuleFiles.AModuleThatNothingNeedsMayBeLostEverywhere` | **Part.** The code is changed, but the test does not show it | **None: it passes on 0.4.0** |
| A handler that gets its node killed restarts it for ever | `Memory.AHandlerThatGetsItsNodeKilledParks` | Whole | [Recorded](killed-nodes.md) |
| An earlier large event raises the limit on memory | `Node.AnEarlierLargeEvent...` | Whole | Reasoned |
| A small request takes much memory | `Binary.ChecksTheToken...`, `Catalog.StopsFillingInDefaults...`, `Outputs.ABurstIsLeft...` | Whole. Memory was [measured](kept-replies.md), and is not asserted | Run: a stranger's batch was awaited. The other two are reasoned |
| Data on tmpfs is taken, and on `noexec` fails | `Damage.AHostRefusesADataFolderInMemory`, `ModuleFiles.ANodeMapsNoCode...` | Whole. No test makes a `noexec` mount | Run: code was mapped from the data folder. The refusal is reasoned |
| Sectors of 16 KiB kill a host that has joined | **None** | **Part.** The refusal was [tried once](lost-tails.md#sectors-of-16-kib) | None |

## Two tests that pass on 0.4.0

`ModuleFiles.AModuleThatNothingNeeds...` deletes the first module from every data folder, and starts a wiped box. But a founder with an empty disk reads the first
module from its configuration, so the file is never missed. It has since been changed to lose a module that was deployed later, and in that form was not run against 0.4.0.

`Streams.ABurstFromOneEventReachesReadersAtEveryBox` shows that the new way of fetching a burst loses nothing. It does not bound memory.

## Pauses

Nine of these twelve are closed in whole and two in part, and one is not shown to be closed at all. The tests demand the 5 s, and the shorter waits are only measured.
`long_computation`, `no_wait_for_a_copy`, `return_with_disk` and `overloaded_rejoin` are not in the short set that `make test` runs.

| Pause | Test | Closed | Evidence |
|---|---|---|---|
| A node dies after a long computation | `long_computation`, `EitherWay.ADeadNodeHandsItsShardsOver...` | Whole | [Recorded](real-faults.md#new-scenarios-and-whether-they-can-fail): 8.68 s |
| A neighbour throws after one | `long_computation`, `OneProcess.AThrowCosts...` | Whole. It still costs a hand-over | The same run |
| Hundreds of handlers throw | `throws`, `Storm.AHundredInOneLargeShard...` | Whole | Recorded: 28.7 s |
| A quarter of all processes throw | `Storm.WithAQuarterOfAllProcesses...` | Whole | Reasoned |
| One handler keeps emitting an address | `Divergence.AtEveryEvent...` | Whole | Reasoned |
| Two boxes die just after a heal | `heal_then_two` | Whole | [Recorded](etcd-over-the-links.md): 8.29 s |
| Two die as a drain begins | `drain_then_two` | Whole | Recorded: 10.33 s before the last fix |
| Acknowledgements wait for a copy after a kill | `no_wait_for_a_copy` | Whole, with a spare. It uses 200 MB on slow links, and no long round trip | Recorded: 14.68 s |
| A box that returns is sent everything | `return_with_disk`, `ReturningCopy.*` | **Part.** That ends when its shards get new spares, from 10 s on, so a longer absence still costs whole copies | Recorded |
| Snapshots write everything, and pause | `Snapshots.OnlyWhatChangedIsWritten...`, `Snapshots.OneInPieces...` | Whole. The pause is [measured](increments.md#measured), and is not asserted | Reasoned |
| Throughput falls past capacity | `overloaded_rejoin`, `CallsTest.AShardThatStaysOverloaded...` | **Part.** The excess is refused and the 5 s hold. No test asserts throughput, and [it still fell](overload-at-the-door.md#what-is-not-solved) when last measured | Recorded: 5.24 s before the last fix |
| A full-size blackout takes 35 s, and twice the memory | **None** | **Not shown.** One store [reads in half the time](trimming-and-reading.md#reading-once-with-fewer-and-larger-shards) and far less memory, but the snapshots alone should take 11 s, against an aim of 10 | None |
