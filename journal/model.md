# The Spin model

**Problem.** The simulator samples schedules. The rules for commit, promotion, joining and recovery meet in orders that
are too rare to sample, so `model/` checks every order of a small case. `ctest --test-dir build -R '^model'` runs it.

## What it is

One shard, transcribed from `src/replication` and `src/cluster`; each step names the function that it stands for. In one
swap the map may suspect any boxes, record any restarts, promote any complete member and add any joiners. A restarted
box has lost its unsynced writes, and up to two disks come back empty or old between one time that three members are
complete and the next. Spin checks that:

- nothing revealed is contradicted, and every new primary has all of it;
- each complete member's disk alone can rebuild it;
- a blackout at any commit or change of the map would meet no hole and lose none of it;
- a backup that compares only epochs, as the code does, ends up with the primary's very log.

There are no message queues. A box looks at its sender's state, whenever it likes or never. That a late frame adds no
outcome is an argument, given atop `shard.pml`, and not something that Spin checked. Left out: a shard's birth, messages
between shards, parking, `tandem recover`, refounding the map store, damage to a running disk, and liveness. An old disk
is always the one from just after birth. Nothing keeps the model in step with the code but the person who changes it.

## What it found

No broken promise. Times include compiling, four runs at once on a busy EPYC machine; the sixteen tests took 48 s.

| Boxes | Changes | Inputs | Bad disks | Also | States | Time, s | In the tests |
|---|---|---|---|---|---|---|---|
| 3 | 2 | 0 | 2 | A snapshot | 1,304,171 | 7 | yes |
| 4 | 2 | 0 | 2 | | 7,104,810 | 37 | yes |
| 3 | 3 | 0 | 0 | | 3,294,821 | 15 | yes |
| 4 | 1 | 1 | 2 | A snapshot, moves | 4,981,232 | 23 | yes |
| 3 | 2 | 1 | 2 | After [shipping less](recovery-from-disks.md#shipping-less) | 9,412,101 | 47 | yes |
| 3 | 3 | 0 | 2 | | 16,578,752 | 67 | no: 2.3 GB |

Runs without inputs still commit the entry that opens each epoch. The end of a recovery does not count as a change.
The only counterexample on the way was the model's own mistake: saving an empty snapshot trimmed the first entry.

## Planted bugs

Each redefines one rule in `model/planted_bugs.pml`, and a test passes only if Spin then finds a violation.

| Bug | First caught by |
|---|---|
| Output released one entry early | A complete member's disk lacks what was revealed |
| A confirmation sent before commit | The same. The model does not tell confirmations from other outputs |
| Commit on two of three | The same |
| No epoch check | The same |
| No sync | The same |
| A joiner called complete without a snapshot | The same |
| An incomplete copy promoted | The new primary lacks what was revealed |
| A restarted copy still called complete | The same |
| Older entries commit without one of the new epoch | A blackout would pick an abandoned branch |
| Keepers leave before three are complete | A blackout would meet a hole or lose something |
| Recovery skips a disk | Recovery meets a hole |
| Recovery ships none of its log | A later blackout would meet a hole. It takes an input and two bad disks |

Deduplication state left out of a snapshot, and a timer or seed not logged, cannot be expressed: entries have no content.

## What the survivors taught

Three planted bugs survived at first.

- *Older entries commit alone* needs four changes to do visible harm. Asking at every commit what a blackout would
  recover catches it within two, and gives every run one more failure for free.
- *Keepers leave early* needs two changes and a spare box, and had been given one change.
- *Recovery ignores a hole* changed not one state. With at most two bad disks there never is a hole, because every commit
  is on three disks that the map keeps naming. The model now asserts that. So stopping at a hole protects only against
  losses beyond the promise, and the model says nothing about it.

Spin's state compression made a run take 18 s in place of 6, so it is off.
