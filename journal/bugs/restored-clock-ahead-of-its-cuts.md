# Not a bug any more: `--at` after a restore from a fast clock

- **Found by** a model testing the fixes to backups.
- **What was reported.** A cluster was restored from one whose clocks were a minute fast. Within that minute it took an input. A restore of its own backup to 3 s before that input's `ctx.now()` had the input.
- **A wrong guess.** The cause was given as a restore that raises each shard's `now`, but not the clock that dates entries, and so cuts. It does raise that: the node reports `ClockMoved`, and the primary dates no later entry before it.
  The test that was kept as an expected failure ran on a rig with no host, which ignored that report, and compared with the rig's own clock.
- **What a real cluster does.** The check that was written for the report passes with no further change: the restore lacks the input. Why it once failed was not found.
- **Test.** `RestoredClock.IsNotAheadOfTheTimeOfACut`, whose rig now heeds the report. It fails if the node leaves that out.
