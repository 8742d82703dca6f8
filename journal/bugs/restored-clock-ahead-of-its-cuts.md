# Open: after a restore from a fast clock, `--at` loads what came later

- **Found by** a model testing the fixes to backups.
- **How it showed.** A cluster was restored from one whose clocks were a minute fast. Within that minute it took an input. A restore of its own backup to 3 s before that input's `ctx.now()` had the input.
- **Cause.** A restore raises each shard's `now`, but not the clock that dates entries, and so cuts. `ctx.now()` stands still until the machines have caught up.
- **Fix.** None yet. Dating cuts by `ctx.now()` would give a minute of cuts one time. The restore must raise the cluster's own clock, as a step forward and back does.
- **Test.** `KnownBugRestoredClock.*`.
