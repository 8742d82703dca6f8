# `replay --since` called a running process not running after a split

**Found by** a model testing backups and erasures.

**How it showed.** For 12 of 20 processes the replay began with no state, and lacked the events before the split.

**Cause.** Only `--at` looked in a shard's parent, and a child's log begins empty.

**Fix.** A replay goes through the logs of the shard's ancestors in turn, and tells of the process only while the shard owns it. Where a part of the log is missing, it gives the time and the state afresh.

**Test.** `Journals.GiveEveryEventThroughASplitAndEveryInputThatANumberWasTriedOn`.
