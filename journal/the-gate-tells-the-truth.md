# The gate could pass wrongly

A model reviewing 0.7.0 named three ways, and a fourth turned up on the way.

| Way | Now |
|---|---|
| CTest took exit status 1 of a `KnownBug` test for a skip, so any failed assertion passed, even a failed setup or a new loss | `KNOWN_BUG(...)` excuses one assertion, by its file and line. A failure in a function that it calls still counts |
| The tests of upgrades, buckets and Kubernetes skipped when the history or a server was missing, and the gate only counted skips | A skip fails unless `allowed-skips.tsv` lists it. A build without the Kafka bridges has a test that fails in their place |
| Nothing told when an expected failure had stopped failing | The gate names each that passed |
| CTest calls a test skipped as soon as its output says so, though it may crash afterwards. It also keeps only 1 KiB of a passing test's output, so a skip inside a suite that runs as one test was never seen | The gate takes CTest's rules for skips away, and judges by the exit status and the whole output |

An expected failure that passes does not fail the gate. Some bugs show only now and then, and one chance pass would refuse sound work.

## What it showed at once

- Four stories had a second failure beside the marked one: the checker's own limit on waits. They now leave that limit to the marked assertion, and every other check counts.
- `KnownBugThirdMember` would have passed had no seed crowded a site. It now fails then.
- Two tests passed, though their bugs are open. `KnownBugEarlierDrops` took the drops out of the map and cut the power before any disk had that map, so the blackout brought them back. It now waits, and asserts that they are gone. The burst of `KnownBugNarrowLinks.ABurst*` costs 2.4 to 9.3 s by the seed, and 4.8 s on the gate's, so it now goes on to larger bursts.

## Tests that had been loosened

| Test | Now |
|---|---|
| `Room.ADeadBoxsBusyPrimaries*` asked for one shard in 10 s | It demands both after 5 s again, and passes on the gate's three seeds |
| `Room.AShardThatFillsALane*` had a heavier load, and 2 s to become short | It has its first load and its one instant again, and passes likewise |
| `consumers_miss_nothing` allowed a record a second id after any excused fault, and ids of two lengths | Only after most boxes have died, and only of one length |
| Nothing showed that a process which was once slow goes to disk | `TurnOrder.AProcessThatWasOnceSlowGoesToDisk` |

## A planted bug that was found by luck

`planted.output-one-entry-early` then failed: 3,882 seeds in its 600 s found nothing. We first suspected that a change had blunted the simulator. But the commit before all of them found it in 3 seeds of 3,198, and the new one in 3 of another 2,561.
The bug no longer did what its name says. Outputs had come to wait for the backups' comparison too, so it let only confirmations out early, which `confirmation-before-commit` plants as well.

We first gave the test four threads. A second model judged that to be a larger budget, and no cure. Now the planted bug skips that wait too, and 8 of the first 95 seeds find it, on one thread as before.

## A new node that passed for an old one

`Divergence.AnEventThatHadRunSendsAgainOnlyIfTheOperatorSaysSo` failed once, and then in 1 of 120 runs: one process never parked. Its handler crashes unless its stack lies within 128 KiB of an old node's. The test starts dozens of new nodes, and one in 13,000 lies that near by chance.
We first blamed a spare that had fetched its copy after the event. Waiting for the spares left 5 runs of 1,200 that did not end in 20 s. The handler now also looks for `argc` and `argv` at the old stack's start, and 795 runs of 795 passed.
