# After the clocks stepped back, a split stopped the time of the processes that moved

**Found by** a model testing the runtime.

**How it showed.** After a step of ten minutes, 6 of 16 processes had no beat of a 100 ms timer in 20 s. The status was healthy.

**Cause.** The seed gave the child's state its parent's time, but the host's clock for that shard began at the cluster's, so no timer fell due.

**Fix.** Whenever an entry leaves a shard's time later than the entry's own, the node reports `ClockMoved`, and the host goes on from there. That serves a restore too.

**Test.** `Keeping.TimersRunOnThroughASplitWhileTheClocksAreBehind`, which fails without the report.
