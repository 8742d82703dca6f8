# A bucket kept an erased process, and the backup did not say so

**Found by** a model testing backups.

**How it showed.** A restore got Ctrl-C while it fetched. A process was erased, and two backups exited 0 with no word. `--at` still restored the process.

**Cause.** The restore's pin lasts an hour, and pruning skipped a pinned series in silence.

**Fix.** The backup names each earlier one that it has had to keep, and says to back up again later. The pin is not broken, since a restore that was only paused would then fail. A bucket with versions still keeps what is deleted, which is a known issue.

**Test.** `SeriesOfCuts.OfASingleBackupReplacesOnlyThoseFromBeforeItsCut`.
