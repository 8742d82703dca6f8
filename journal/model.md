# The Spin model

**Problem.** The simulator samples schedules. The rules for commits, claims, restarts and line-ups meet in orders that
are too rare to sample, so `model/` checks every order of a small case. `ctest --test-dir build -R '^model'` runs it.

## What it is

One shard under "commit on any three of four", transcribed from `src/replication` and `src/cluster`. Each step names the
function that it stands for. The map may pick any three or four boxes as members, any member may claim at any time, and
a restart loses unsynced writes and may bring back an old or empty disk. In every state Spin checks these:

| Assertion | Meaning |
|---|---|
| `no_commit_is_contradicted` | Each term's log has everything that an earlier term has committed or ever will |
| `commits_are_on_three_disks` | Of boxes that the map still lists, less one for each bad disk so far |
| `saved_inputs_are_unbroken_on_three_disks` | Each of those three could rebuild an acknowledged input alone |
| `one_primary_for_each_term` | A box that restarts can never draw a term that it has already led |
| `logs_are_chains` | Each entry of a log in memory follows the one that it names |
| `shard_is_not_lost` | No claim gives up, and the next would miss no commit if all boxes answered, even after a blackout. Only a damaged disk reaches beyond a hole |

There are no queues. A box may take any part of any term's log whenever its promises allow, even after that primary has
gone, and may claim or erase on any map that it could still hold. An entry counts as committed as soon as three boxes have
acknowledged it, whether or not the primary hears them. The primary takes its own entries like a backup. All of that
allows more than the code does.

**Left out.** Timers, and so whether claims in fact come to an end: the simulator checks progress. The claim that
begins a shard. Former members, who only keep their files for longer. Removed boxes, `tandem recover`, and the count of
disks that are visibly bad. Refounding the map store, and so the rule that a box journals a map before acting on it. Torn
writes. A snapshot is saved in one step, a claimant reads all disks in one step, and a backup takes nothing from a
primary whose log lacks that backup's snapshot. A term has two entries at most. Nothing keeps the model in step with
the code but the person who changes it.

## What it found

The rules held, but their first draft in C++ had six faults, all in what a claimant does when it must splice a log from
disks. All six were seen while transcribing the code. Spin confirmed the first three, and they stay as planted bugs.

| Fault | Cure |
|---|---|
| The claimant fences itself last, but read its own disk early. It could acknowledge one more entry to the old primary, which committed it, and then adopt a log without it | Claim afresh if its own reach has passed the spliced log |
| In the same interval it could save a snapshot. The spliced log's older snapshot then replaced that, and the entries between were on two disks until the next sync | Claim afresh |
| A box of an earlier line-up promised an unsynced entry and restarted. That raises no epoch, so the claim found less than was promised and declared the shard lost for good | Claim afresh. Ignoring the promise instead loses a commit |
| A claim waited for ever for the disk of a voter that had died, or erased its copy | Claim afresh when a source is silent |
| A primary was reported complete before its own disk had anything. After a blackout it looked like a third bad disk | Report it only once its `Begin` is on its disk |
| The cure for the third could repeat for ever after three disks were lost, if a box had skipped to an entry that no disk held. The shard was then never reported lost | Treat such a reach as a hole |

No assertion fails in the runs below. Each also has the term that began the shard. The boxes are four unless stated.

| Claims | Changes | Restarts | Bad disks | Inputs | Gaps | Also | States |
|---|---|---|---|---|---|---|---|
| 2 | 0 | 0 | 0 | 1 | 0 | Both open at once | 259,005 |
| 2 | 0 | 0 | 0 | 1 | 1 | | 724,286 |
| 2 | 0 | 1 | 1 | 0 | 0 | Both open at once | 202,103 |
| 1 | 0 | 4 | 2 | 1 | 1 | | 899,659 |
| 1 | 0 | 1 | 0 | 1 | 1 | A snapshot, a slow sync | 590,509 |
| 1 | 1 | 1 | 1 | 1 | 1 | A slow sync | 937,146 |
| 2 | 2 | 0 | 0 | 0 | 1 | | 191,032 |
| 1 | 1 | 2 | 2 | 0 | 0 | Five boxes | 160,486 |
| 1 | 1 | 2 | 2 | 0 | 1 | Three members at first | 188,342 |

Those nine and the planted bugs are the tests. They took 119 s of processor time, and 34 s four at a time, on a busy
machine. `tests/model/CMakeLists.txt` has the exact bounds. These larger runs were made once, with hash compaction, and
passed too:

| Claims | Changes | Restarts | Bad disks | Inputs | Gaps | Also | States |
|---|---|---|---|---|---|---|---|
| 2 | 0 | 0 | 0 | 1 | 1 | A snapshot, a slow sync | 27,468,532 |
| 2 | 0 | 4 | 2 | 0 | 1 | | 13,646,276 |
| 2 | 0 | 1 | 0 | 1 | 1 | | 5,223,446 |
| 2 | 0 | 3 | 2 | 1 | 0 | Three boxes | 3,399,977 |
| 2 | 1 | 2 | 2 | 0 | 0 | Three members at first | 5,287,973 |
| 2 | 2 | 0 | 0 | 0 | 0 | Five boxes | 4,866,164 |
| 1 | 1 | 2 | 2 | 1 | 1 | Five boxes | 8,878,051 |
| 2 | 1 | 1 | 1 | 0 | 0 | Both open at once, a slow sync | 5,457,589 |
| 2 | 1 | 2 | 2 | 0 | 0 | Both open at once | 3,453,066 |
| 2 | 2 | 1 | 1 | 0 | 0 | Both open at once | 2,483,279 |
| 2 | 1 | 0 | 0 | 0 | 1 | Both open at once, five boxes | 2,229,368 |
| 3 | 0 | 1 | 1 | 0 | 0 | Two open at once | 7,761,836 |
| 3 | 1 | 0 | 0 | 0 | 0 | Two open at once | 2,670,317 |
| 3 | 1 | 0 | 0 | 0 | 0 | Two open at once, three members at first | 5,084,060 |

Three claims with three changes did not finish: it was stopped after 15 million states, with no failure so far.

The larger runs gave two counterexamples, both with two claims open at once. Each added a condition for winning, which
only takes behaviour away, so the runs that had passed were not repeated.

- **The comparison with the map's `led` is no optimisation.** It had been left out of the model as one. A claimant with an
  empty disk holds an old promise. A later term settles, which raises `since`, so the claimant now vouches for itself, and
  wins with an empty log. That term could commit nothing, but its log would lack committed entries.
- **A claimant's last entry must be of a lower term than its claim.** Spin's own trail needed a box to go back to an older
  map, which cannot happen. A box with a gap can get there, though, by installing a snapshot from a term that it has never
  heard of. The code's first draft checked this only when splicing.

## Planted bugs

`model/planted_bugs.pml` lists 38 wrong readings, of which four are about [renewals](renewing-a-term.md). A test passes only if Spin reports the assertion that its bug
should break. To read a counterexample, add `-DSORTED=0` to that test's command, and replay the trail with `spin -t -p`
and the same definitions.

Ten come from the design's first wording, in which line-ups named incarnations and a log could have holes. All ten have a
meaning here, but three have shifted:

- *A conflict truncates the log, as in Raft.* The log in memory is now cut just so, and that is safe. The bug is to cut
  the disk too. It takes three terms: a box skips a gap, acknowledges an entry, restarts into its older abandoned
  branch, and loses the entry when that branch is cut.
- *A conflict overwrites one slot.* A disk has no slots, so the bug leaves the old tail in the log in memory.
- *A snapshot clears the log.* The bug drops what the disk holds beyond the snapshot.

## What made it fit

| Step | Effect |
|---|---|
| Check the promises once for each state, and not after each step; try no step that plainly changes nothing | 9.5 s became 6.1 s |
| Let nothing else happen while a claim is open | A fifth fewer states, and it hides the first three faults above. Dropped |
| Let only some boxes skip or restart | Two planted bugs were still not found in 3 million states. Dropped |
| Sort the boxes after each step | 1,707,828 states became 155,094, and 882,480 became 107,438 |
| No checks on array bounds, and no division in the sort | 6.6 s became 3.1 s |

Asking in every state what the *next* claim would find gives each run one more claim for free. `BROKEN_LOG_SKIPS_LINE_UPS`
was not found in 3 million states without that, and is found in 73,000 with it.

The model of the earlier protocol, in which a commit needed all three members, is in the history of `model/` at 0.4.0.
