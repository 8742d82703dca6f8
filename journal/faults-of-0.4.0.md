# The faults of 0.4.0, and the tests that show them closed

**Problem.** Routine use of 0.4.0 found 58 ways to get a wrong answer, lose data or stop the cluster, and 12 pauses past the promise. The aim for 0.5.0 was
that each of the 58 has a test which failed before its fix. This page checks that. Its table of pauses is as of `27546dd`.

**In short.** All 58 are closed, within the bounds that the tables give, and each has a test. For 43 the test or its scenario was run against 0.4.0 and failed there,
for 10 it failed once its fix was undone, and for 5 an earlier failure is on record.

## How it was checked

The tests of real clusters run the `tandem` that lies beside them. So copies of those programs were put beside a script that runs 0.4.0 without the one option and
the one key that it does not know, and their modules were built against 0.4.0's headers. Each test was run once, and its output was read, since a failure counts
only if it is the fault itself. The TypeScript tests were bundled with 0.4.0's client. Unit tests and those of the C++ client contain the new code, so for them the fix was undone in a copy of the source.
Where the evidence says *by script*, the test's steps were carried out on five real boxes of 0.4.0 by a script, and not by the test itself.

| Evidence | Meaning |
|---|---|
| Run | On 0.4.0 an assertion of the right result failed, in the way that is given |
| Undone | It failed in that way in a copy of 0.5.0 in which the deciding line of the fix was changed back |
| Recorded | The journal has that test's failure on the old code, or a test of 0.4.0 asserted the opposite |
| Reasoned | The test asserts the opposite of the known fault, but no run of it on the old code is recorded |

*Part* means that something is still missing, or that no test asserts it. A name such as `live_copies` is a scenario of `tests/faults`.

## Wrong answers and lost data

| Fault | Test | Closed | Evidence |
|---|---|---|---|
| A misspelt field wipes a total | `Deploys.AFieldThatHoldsDataIsLostOnlyOnRequest` | Whole | Run: it was deployed |
| A new enumerator opens a switch | `Deploys.AClosedSwitchStaysClosed...`, `Deploys.AnEnumeratorWithALargeNumber...` | Whole. One [beyond the searched range](enumerators-by-name.md) must keep its number | Run: the switch was open, and the renumbering was deployed |
| A timer's renamed field becomes 0 | `Deploys.ATimersRenamedFieldNeedsAHook` | Whole | Run: it was deployed |
| A refused rollback switches shards | `Deploy.ARefusedRollbackLeavesNothing...` | Whole | Undone: the shard switched |
| A C++ client's misspelt field is dropped | `Client.AFieldThatTheModuleLacksIsAnError` | Whole | Undone: it was applied |
| `tandem send` without JSON applies defaults | `Mistakes.NeitherForgottenJson...` | Whole | Run: `saved` |
| `undefined` or a promise is saved as 0 | `formats.test.ts` | Whole | Run: nothing was refused |
| A reused number is acknowledged and dropped | `Inputs.ANumberUsedForAnotherInputIsRefused` | Whole, for the first, the latest and [recent numbers](reused-numbers.md) | Run: three `duplicate`, then `saved` |
| A reused key gets another caller's reply | `Inputs.AKeyUsedForAnotherInputIsRefused`, `Inputs.KeysDifferByAnyOf128Bits` | Whole | Run: 200 for another body |
| A retry after a deploy is refused, though applied | `Inputs.ARetryAcrossADeployGetsTheFirstAnswer` | Whole | Run: 400 |
| A handler doubles or loses its neighbour's message | `SharedBound.*`, `Divergence.InHowManyTimers...` | Whole, outside its own group | Recorded: 0.4.0's stories asserted the damage |
| Disks from different moments lose new messages | `live_copies`, `Isolation.AShardThatHasGoneBackInTime...`, `HighWaterTest.AnotherDisk...` | Whole. No new message is lost, and [an alert names the disks](old-disks.md) | [Recorded](real-faults.md#new-scenarios-and-whether-they-can-fail) |
| A reader misses records after a restore | `Streams.StartWhereTheReaderAsks`, `Client.ReadersAreReset...` | Whole. Once the output has grown past the reader, that takes a position with an [era](eras.md) | Run: it waited for the `reset` until it was ended, after 110 s |
| A majority that was named as gone serves on | `NamedAsGone.AMajorityThatRanOn...`, `TwoBoxes.ABoxThatAnswersIsLeft...`, `retries.test.ts` | Whole, as far as the journals reach back | Run: the status had no history, and the TypeScript client sent none |
| A page can follow only 30 processes | `page.test.ts`, `client.test.ts` | Whole | Run: the second send hung, and was given up |
| A batch too large for a proxy is called invalid | `retries.test.ts` | Whole | Run: rejected with 413 |
| Signing out leaves a way in | Two cases in `dashboard.test.ts` | Whole | Run: four requests went on after signing out, and Back showed no form |
| A stopped cluster is shown as safe | `Figures.ShowAStopAndAClimbingWait...`, `dashboard.test.ts` | Whole | Run: 40 shards safe |
| Counters fall | The same test of `Figures` | Whole | Run: 100 fell to 42 |
| A name has two series; a dead cluster has no alert | `Figures.HaveOneSeries...`, `Alerts.FireForEachClusterThatDies` | Whole | Run: two series. The alert is [recorded](true-figures.md#alerts) |
| A damaged module is run, and outvotes sound copies | `ModuleFiles.ADamagedFile...`, `OneProcess.APrimaryThatAllTheBackupsContradict...` | Whole | Run: 4 for 2 |
| A journal that lost its end is believed | `Damage.AShardStopsIfItsOnlyDisk...`, `HighWaterTest.*` | Whole, but for [the last 100 ms](lost-tails.md) | Run: healthy, with no alert |
| Damaged snapshots lose a shard that is in memory | `Damage.AJournalThatIsDamagedOnEveryBox...`, `Damage.AThrowJustAfter...`, `ScrubberTest.*` | Whole | Run: nothing was written again, and the throw lost the shard |
| Two deploys are both refused, and one runs | `Deploys.OfTwoAtOnce...`, `RefusedChange.IsNeverMade` | Whole | Run: both got 409 |
| A box that is cut off judges tokens | `Access.ABoxThatIsCutOff...`, `Tokens.OneThatIsNewer...` | Whole | Run: 200 and 401 |
| Large replies are dropped | `Inputs.ABatchGetsEveryLargeReply` | Whole | Run: 73 of 100 |
| Output to a full disk exits with 0 | `Mistakes.NeitherForgottenJson...` | Whole | Run: 0 |
| Two keys of a map become one | `Evolution.TwoKeysThatAreNotUtf8StayTwo` | Whole | Undone: one key, twice |
| A static keeps one process's value | `Isolation.ChangingAnythingButAField...`, `ModuleCheck.AStaticThatCouldKeep...` | Whole | Run: none of eight ways parked |
| A set comes back in another order | `compile_error_ORDER_IN_A_FUNCTION` and `..._IN_A_MEMBER` | Whole | Run: both compiled |
| `fesetround` passes the check, and `__int128` does not | `ModuleCheck.RefusalNamesEachSymbol...`, `ModuleCheck.OrdinaryCpp...` | Whole | Run, as 0.4.0's check on these tests' modules: it passed `fesetround`, and refused `__floattidf` |
| A box's locale reaches a handler | `Isolation.NothingOfABoxesEnvironment...` | Whole | Run: the box's locale and time zone |
| A fork's children share their numbers | `Client.EachChildOfAForkIsAProducerOfItsOwn` | Whole | Undone: 201 of 501 were counted |
| Two structs of one name are one message | `Catalog.TakesAClientsCopy...`, `Evolution.StructsThatDiffer...`, `Isolation.ATimersId...` | Whole. No test has a handler send the wrong one | Undone: the other struct was taken |
| A watch misses an exit | `Watches.*` | Whole | Undone: no `Exited` |
| Keys and records expire in a blackout | `Inputs.AKeyIsKeptForADayInWhichItsShardServed`, `Outputs.FiveMinutes...` | Whole, for outages of over 35 s | Recorded: 0.4.0's tests asserted the expiry |
| The data folder and the cookie hold secrets | `Surroundings.ADataFolderHoldsNoSecret...`, `Access.ASessionsCookie...` | Whole | Run: both were found |

## Stops, and growth without bound

| Fault | Test | Closed | Evidence |
|---|---|---|---|
| Boxes that were added and never started stop everything | `Surroundings.BoxesThatWereAdded...` | Whole | Run: no box could answer |
| A box that died long ago is waited for | `EightBoxes.OneThatDiedEarlier...`, `Electorate.DoesWithoutBoxes...` | Whole. [Five boxes](refounding-etcd.md#who-is-waited-for) must still wait | Run: etcd waited for the dead box |
| Drained boxes are needed | `EightBoxes.HalfCanBeDrained...` | Whole | Run: the rest stayed out of touch |
| A silent name server delays a failover | `HostNames.BoxesFailOver...`, `Outside.ANewLinkNeedsNoNameServer` | Whole | Run: no answer for 60 s |
| A clock in 1970 stops the cluster, unnamed | `bad_boots`, `clocks`, `StatusTest.WrongClocks...` | Whole. A clock that is ahead on every box from the boot is named only by `tandem status` and by an alert, which have clocks of their own | Run: the status never named it |
| An unread log stops a failover | `Surroundings.ABoxFailsOverWhileNobodyReads...`, `LogRelay.*` | Whole | Run: no host answered |
| A firewall's forgetting delays a failover | `forgetful_firewall`, `Outside.AConnectionThatAFirewall...` | Whole | [Recorded](surroundings.md#a-firewall-that-forgets): 8.76 s |
| SIGHUP ends a host; the kernel kills it before its nodes | `Surroundings.AHangUpEndsNoBox`, `Memory.*` | Whole | Run: all five hosts ended |
| One unreadable sector stops a host | `HighWaterTest.ASectorThatCannotBeRead...`, `Damage.AnUnreadableSector...` | Whole, tested without a cluster | Undone: the read threw |
| A full first disk stops the founding | `bad_boots`, `Seats.AFounderThatCannotRunEtcd...` | Whole | Run, by script: 503 after 60 s, which "should pass in seconds" |
| A deleted module stops its box's shards | `ModuleFiles.ADeletedFileIsFetchedAgain` | Whole | Run: no answer for 60 s |
| An edited `shards` is believed | `Surroundings.AnEditOfTheClustersPart...` | Whole | Run, by script: healthy, and 12 of 20 live processes got 404 |
| An ended process keeps 507 bytes | `Processes.OnceItsRecordsHaveExpired...` | Whole: 12 bytes | Undone: 70 bytes each in the snapshot |
| Keys have no bound | `Inputs.AProcessFullOfKeys...`, `Inputs.AShardFullOfKeys...` | Whole | Undone: no key was refused |
| Replies stay for good, and producers cannot be listed | `Inputs.AReplyGoesOnce...`, `Inputs.AnEarlierReply...`, `Inputs.ProducersAreListed...` | Whole | Run: there was no listing. By script, a reply was still served after 11 minutes |
| Every old module must load | `ModuleFiles.AModuleThatNothingNeedsMayBeLostEverywhere` | Whole | Run: the empty box never served |
| A handler that gets its node killed restarts it for ever | `Memory.AHandlerThatGetsItsNodeKilledParks` | Whole | [Recorded](killed-nodes.md) |
| An earlier large event raises the limit on memory | `Node.AnEarlierLargeEvent...` | Whole | Undone: nothing had parked after 60 s |
| A small request takes much memory | `Binary.ChecksTheToken...`, `Catalog.StopsFillingInDefaults...`, `Outputs.ABurstIsLeft...` | Whole. Memory was [measured](kept-replies.md), and is not asserted | Run: a stranger's batch was awaited. By script, defaults took each host from 60 to 875 MiB. A burst of 120 MB took two hosts to 184 and 214 MiB, which is far less than was first reported |
| Data on tmpfs is taken, and on `noexec` fails | `Damage.AHostRefusesADataFolderInMemory`, `ModuleFiles.ANodeMapsNoCode...` | Whole. No test makes a `noexec` mount | Run: code was mapped from the data folder. By script, a cluster on tmpfs was healthy and acknowledged an input |
| Sectors of 16 KiB kill a host that has joined | `Damage.AHostRefusesSectorsOf16KiB...` | Whole: it refuses. The test imitates such a disk | Run: it joined, and died with "Invalid argument" |

## Two tests that passed on 0.4.0

`ModuleFiles.AModuleThatNothingNeeds...` at first deleted the first module, which a founder with an empty disk reads again from its configuration. It now loses a module
that was deployed later, and so fails on 0.4.0.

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
