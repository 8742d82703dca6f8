# The gate: one pool, and one schedule

## The problem

`.ci/run` had grown from 20 minutes to 55 on 32 cores, and had refused two of three good commits, each for one cluster test under
sanitizers. Its phases ran one after another. Compiling and lint alone needed about 17 minutes of all cores. A cluster test reserved eight
processors and used 0.6, and the reservation was only a count, so no test owned any core.

All figures below were taken once, on 32 cores that others were loading to between 50 and 220. Times on the clock mean little there, so
the gains are in processor time. Figures for 0.5.1 that say "scaled" come from samples of a few files.

## What each step gained

| Step | Before | After |
|---|---|---|
| Groups of about eight files, plain build with tests | 125 core-minutes, scaled | 46, with the product's ungrouped files and some modules already cached |
| The same under sanitizers | 200, scaled | 119, with a few groups already cached |
| The same for 0.5.1, which the upgrade tests roll from | About 58 | 13, with some groups already cached |
| clang-tidy on the groups | 208 for all code, scaled | 100, with the other linters |
| A cluster test's reservation, plain | 8 processors | 2 to 4 cores of its own. They used 0.42 on average, and 0.87 at most |
| The same under sanitizers | 8 | 4 to 6. They used 0.8 to 3.0 |
| Heavy tests | Alone, so 32 processors each | One of each build at a time, beside the rest. Four still run alone |
| Sanitized programs at a fixed address | 0.20 s to start a process | 0.12 s. A small cluster starts over a dozen |
| One pool | | It saves no processor time, only the idle ends of phases. Not measured |

## Groups

CMake's `UNITY_BUILD` was rejected by reasoning. It includes files by absolute path, which keeps checkouts from sharing a cache, and it cuts
the sorted list, so one new file changes every later group. `cmake/Unity.cmake` includes by relative path, and hashes the name. The price is uneven groups.

A folder is regrouped when its count passes a multiple of eight, which could bring out a clash that nobody had caused. So each folder was once
compiled as a single file. Dozens of clashes were expected, and there were ten.

Precompiled headers were not tried. Groups already share the parsing, and ccache takes such headers only if it is told to be sloppy.

## The cache

Tests got their modules' paths as macros, so 43 of their objects depended on the checkout's folder. They now get constants from one tiny generated file.

## clang-tidy on groups

A finding was planted for each of the 89 enabled checks and for the analyzer's four families. The file was then checked alone and through a group.

| Checks | Alone | In a group |
|---|---|---|
| 84 of the 89 | Found | Found, once `HeaderFilterRegex` takes `.cpp` too |
| `misc-unused-using-decls` | Found | **Missed.** It now runs by itself on each file that has such a declaration |
| The analyzer's `core`, `cplusplus` and `unix` | Found | **Missed** in a file named `unity_0.cpp`, and found in one named `UnifiedSource0.cpp` |
| The analyzer's `deadcode` | Found | Found |
| `bugprone-no-escape`, `-signal-handler`, `-dynamic-static-initializers` | Not provoked. They are for blocks, C++14 and a compiler option that Tandem does not use | |
| `bugprone-spuriously-wake-up-functions` | Two plants were not found, so this one is unproved | |

## The pool

Ninja 1.11 has no jobserver. Letting every phase run 32 jobs at once could exhaust the memory, and would starve the tests that have sockets and
timeouts. So each compiler, linter and test takes a slot, which is a locked file. Tokens in a pipe would be simpler, but a job that is killed would lose its token.
A test of a few seconds once waited over two minutes for its slot, so its time limit now starts when it has one.

## The schedule

CTest's `PROCESSOR_AFFINITY` looked like the whole answer, and it does nothing in Debian's build of CTest, in silence. Only a test that printed its own
cores showed that. The schedule now hands out cores as `RESOURCE_GROUPS`, and `job.py` pins the test. The uses above were thus measured unpinned.

Pinning changes one thing in the product. A lane replays as many shards at once as a quarter of its box's cores. That was three on this machine,
and is now one in most tests, two in sanitized fault scenarios, and unchanged in `Lifetime`. `hardware_concurrency` ignores the pinning.

Three cores for a sanitized cluster was a wrong guess. The smallest one costs 8 processor seconds against about 1 in the plain build. A profile put half of
that in the kernel's page faults, 23% in the sanitizer's library, 7% in the loader and only 4% in Tandem.

Sharing one cluster among the cases of a suite was not built. Starting and stopping takes about 2 s, so the gateway's 69 cases would save under
half a minute of the whole machine, and each would then depend on the cases before it.

## What failed on the loaded machine

Pinning keeps tests from each other, but not from other programs. Under a load of 70 to 220, about fifteen tests missed a bound on time or on memory,
nearly all in `tests/containment`. The worst were `Load.Floods...` (a wait of 15 s, in one of two sanitized runs), `Clients.AStateThatOutgrows...` (four of six sanitized runs) and
`Clients.LargeAnswers...` (four of five runs). They had run alone before, and nothing showed that they can share the machine, so they still do not.

## The first whole run

`.ci/run` passed in a fresh clone of bf99203 in 27:35, **which misses the aim of 20 minutes**. The cache had the previous release and parts of both builds, and other work shared the machine for the first five minutes.

| Phase | Began | Took | Core-minutes |
|---|---|---|---|
| Lint | 0:00 | 8:30 | 90 |
| Plain build | 0:02 | 4:25 | 28 |
| Sanitized build | 0:02 | 8:31 | 90 |
| Plain tests with no cluster | 4:29 | 4:04 | 25 |
| Sanitized tests with no cluster | 8:37 | 3:40 | 89 |
| 747 cluster tests | 12:18 | 15:17 | 168 |

With an empty cache the pool needs an estimated 430 core-minutes, or 13 to 14 minutes of 32 cores. We had guessed 250 for the cluster tests. They use a third of the machine, and the four
that run alone take 3:23 of their time. Even at twice their use they would need over 10 minutes, so a cold run of 20 minutes needs less work, and not only a better schedule.

## Two failures in the second run

The cluster tests were then run again on the same builds. Two tests that run alone missed the bound of 5 s, within two and a half minutes of each other.

| Test | First run | Second run | What the logs show |
|---|---|---|---|
| `Load.Floods...`, sanitized | 2.1 s | **6.6 s** | All five boxes took 1.2 s, and later 0.8 s, to sync the map at the same moments. Swaps took up to 2.7 s |
| `Clients.AStateThatOutgrows...`, plain | 0.13 s | **7.8 s** | Swaps took up to 3.7 s while the cluster was still empty, before the test had sent anything |

So the machine's one disk was stalling for every box, which is outside the promise. Why is not known. The disk is shared with other tenants, and much had just been written and deleted.
Nothing was changed. A test has cores of its own but no disk of its own, so **the gate can still fail by chance** in such a spell.

A third run passed all 747, in 16 minutes. Three clean runs in a row have thus not been seen.

## With the lean path, services and TypeScript

`.ci/run` passed in a fresh clone of 1f23d70 in 32:08, with a partly warm cache: 3,969 tests passed and 10 were skipped. The pool took 15:21 and 361 core-minutes, and the 789 cluster tests 16:46.
That is further from the aim of 20 minutes. The plain tests took 9:42 for 40 core-minutes, and `scripts/gate/long-tests.tsv` lacks the new long stories, so they do not start first.

## Where the 32 minutes go, and what is safe to cut

The pool's 361 core-minutes would fit in 11:17, so four minutes were idle. The last test to end was a story of 248 s that was not on the list.
The cluster tests have no such slack. Eight run alone for 3:05, and the cores that the others reserve add up to 13:24 of the whole machine, of the 13:41 that they took.

The machine was busy, so each change was measured by itself in processor time. **The whole gate was not run for this entry.**

| Change | Measured | Expected gain on 32 cores |
|---|---|---|
| The list of long tests is written from a run | | Up to 3:30 |
| The linters let other jobs go first, and so fill the ends of the builds | In a pool of two, one job in six was a yielding one while others waited | The rest of the idle time |
| A plugin keeps clang-tidy out of system headers | Two groups: 39 to 15 s, and 33 to 13 s. All of clang-tidy: 62 core-minutes, where the linters had taken 118 | 1:40 |
| `job.py` starts the system's Python, with no site packages | 174 to 34 ms a job. Most of that was a version manager's shim, so other machines gain less | 0:35 |

That predicts about 26 minutes for the same tests and cache, and 29 with an empty cache. **The aim of 20 is still missed.**

clang-tidy 16 spent two thirds of its time matching inside libraries, and then dropped those findings. A newer clang-tidy was not tried, since each version judges differently.
With and without the plugin, our checks gave the same 2,030 findings on two of GoogleTest's own tests. With nearly all checks on, one of our groups gave 1,160 findings without it and 1,154 with it.
The six lost ones were of `misc-no-recursion`, which follows calls through libraries and which we do not use. Those runs provoked only about 13 of our checks each. A planted null dereference, a use after a move and a bad name were each found.

### Tried or weighed, and not done

| Idea | Gain | Why not |
|---|---|---|
| ASan's `malloc_context_size=0`, or a small quarantine | 37.5 to 35.4 s for a story; nothing | 70% of a sanitized story is in our own instrumented code. Reports would lose their stacks |
| No check of use after scope | The hottest function shrinks to a fifth, and a group compiles in 23 s and not 30 | It is a check, and would be dropped |
| `-O2` under sanitizers | That function shrinks by a fifth | The group compiles in 45 s and not 30 |
| `-g0`, `-fPIE`, no tracking of variables | Within the noise | |
| `--param ggc-min-heapsize=1500000` | 45 to 41 s for a group, or about 30 s of a cold gate | A compiler then takes 1.6 GB and not 1.2, and the pool allows 2 |
| Fewer cores for the tests that use under a third of theirs | 40 s | Their peaks are not known |
| The linters and stories at idle priority, beneath the cluster tests | Up to 7 minutes, since those use 11 of 32 cores | The tests would share caches and sibling threads with a full machine, and some use 70% of their cores already. About fifteen failed on a loaded machine (above) |

Only the last comes near 20 minutes. It needs many clean runs on an idle machine before it can be trusted.

## A failure by chance in the digests

The gate passed whole at a129a7a, in 29:19 with a warm cache. The next run failed `InARecord.IsReportedAtOnceAndALaterKillContradictsNothing`, whose process never parked. That came back in 12 of 1,267 further runs.
In all twelve, one backup named the culprit and the other a bystander. A primary logs one byte of each event's digest, so each backup misses the right event once in 256, and a process parks only if both name it.
That predicts 0.8%, and the byte is as old as the digests. Other tests that wait for such a parking run the same risk. [A second byte](digests.md#the-second-byte) has since made it one in 30,000.

## Less work, and fewer ways to fail by chance

The gate had refused three of five commits. With 5,369 tests, a cold cache and other work beside it, it took 69 minutes. The aim is now 15 minutes with a warm cache.
That is 480 core-minutes, and the gate used or reserved an estimated 920, so no schedule could be enough.

**The whole gate was not run for this entry,** because the machine's load was between 50 and 100. The gains below are estimates from the earlier runs and from counts of tests. The last column is what was seen.

| Change | Estimated core-minutes | Seen |
|---|---|---|
| Cluster tests other than the fault scenarios run under sanitizers only in `make test-all` | 379 to about 150 | The sanitized schedule keeps its 18 scenarios |
| So do the stories of 20 s or more | 130 to 65, for all tests with no cluster | |
| Their programs are not built under sanitizers, nor are two benchmarks and `tandem-simulate` | 140 to about 110, for both builds | Twelve test programs go. Without them and their modules, the build has 450 steps and not 544 |
| clang-tidy's passes are remembered | 62 to under 10, if nothing has changed | One small file, with CMake's run: 5.6 s, and then 2.0 s |

This is a real loss of checking between releases. None of the 491 recorded bugs credits a sanitizer's report, which is why these runs were chosen.
A program with any case that needs no cluster is still built whole, since its cases share their objects.
One core in place of two for light cluster tests would save about 25 core-minutes more. It was left out, because it changes the conditions of those tests and could not be tried on a quiet machine.

The list of long tests now decides which stories leave the sanitized run. A run that rewrote the list from its own times would see only their short plain runs, drop them, and so bring them back. A story therefore keeps its line until a sanitized run has timed it.

### The record of clang-tidy

The key is a hash of the options, the compile commands, the tools, and the whole text of every file that `clang -M` lists. A hash of the preprocessor's output would miss `NOLINT` comments, and a stored list of headers would miss a new one that hides another.
Only passes are kept. In a trial, a copy of the checkout in another folder reused the first one's pass. Removing a `NOLINT` from a header brought the finding back, twice in a row, and so did a changed `.clang-tidy`.

### Free disk

The gate asked for 34 GiB, but a box changes its retention below a fifth of the disk, which was 50 GiB. And the gate told of a lack only after the tests.

| Option | Verdict |
|---|---|
| Ask for a fifth of the disk, and the tests' data besides | A large disk would need hundreds of GiB that no test uses |
| A setting in the product | Operators would get a way to blind a box |
| Preload a `statvfs` that lies about every disk | Tests of full disks, and the test that looks for room in `/dev/shm`, need the truth |
| Preload one that lies only about the temporary folder's device | Chosen |

AddressSanitizer refuses to start after another preloaded library, unless it is told not to check. Saying so in `ASAN_OPTIONS` would have been a silent mistake: the tests of containment set a small quarantine there only if the variable is empty. The library defines `__asan_default_options` instead.
The sizes that the gate asks for are rounded up from earlier runs. The smaller sanitized build has not been measured.

### `make quick`

It ran 1,444 cases in 89 s on six cores of the loaded machine, with nothing to compile. Its first run found a story that was failing on all its eight seeds.

### Causes of failures by chance

| Failure | Cause | Cure |
|---|---|---|
| The dashboard showed a new record during "Hold still" | The page redraws after an erasure, and took a box's `erased_through` for the latest erasure's number. With nothing to erase, that figure follows the map's version | The status has `latest_erasure`. A new test makes a token during a hold. It failed before the fix, and passes after it |
| A repeat was answered `saved`, and the test demanded `duplicate` | A cluster is healthy while its primaries still move | Fourteen tests first wait until every box sees every primary at home. One such wait had no visible cost: 1.7 s for the test, before and after. The failure itself was not reproduced |
| In `faults.cold_guild_faults`, a reader's own process stood still for 6.5 s | Probably other work on the machine | None. The gate needs an idle machine |

A test of the command line also ran for minutes, because its scripted box sent refusals with no content type, and the client retried them as a proxy's. It now takes 0.2 s.

Still open: cluster tests share one disk, whose stalls can fail a test that has a time limit. Tests with no fault could keep their data in memory, and the gate could record the disk's sync times beside each failure.

The first whole run after these changes took 23:32 at 8e0a7293, with half of the objects and none of the linter's verdicts cached. The pool took 10:39 and the cluster tests 12:52, and no test failed.
**The aim of 15 minutes is missed:** the cluster tests alone leave two minutes for everything else.

## A proxy that dropped the timeline

`KafkaLateRefusals.AreReportedWhileAnotherProcessHoldsUpThePartition` failed once in the gate, and hung in two of three runs beside it. The test's proxy sent every position with an empty `Tandem-Timeline`, which a box takes only for a position that begins at zero.
So the bridge was rightly refused at its second store, and exited. The test had passed whenever it was over by then. The proxy now sends the cluster's timeline, and no assertion has changed.
