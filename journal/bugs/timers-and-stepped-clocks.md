# Timers fired early when most clocks stepped forward

**Found by** a model reading the manual for broken promises. On five real boxes, a timer of 8 s fired after 2.4 s, as the clocks stepped by an hour.

**Cause.** A timer was a time of the cluster's clock, which follows most boxes. It was never early by `now()`, only by a stopwatch.

**Fix.** From protocol 10 on, a timer that was set for a delay keeps it. The same run now gives 8.0 s.

- A heartbeat has both of its sender's clocks, so a step can be told from a delay. Each box adds up how far steps have moved its median.
- Every copy of a shard notes how far that moved the shard's clock. The primary logs it, or its successor does if no later entry came.
- The shard only adds it to a sum. A process's timers are put off when one is next set or comes up, so a step wakes no more processes than it did before.
- `at` marks its timer, which then follows the clocks. The mark is the value that the id has before the call, because a box of 0.6.0 would refuse a module with a new call.

| Rejected | Why |
|---|---|
| Take any jump of the cluster's time for a step | A host that has stalled reads stale heartbeats, so its time dips and jumps. Every timer would drift |
| Follow a step forward slowly | `now()` would be wrong for ten times the step |
| Put all timers off in the entry of the step | It would wake every process at once, cold ones too |

**A wrong guess.** The test kit's `skip` stepped the clocks to pass time, so for ten minutes it fired no timers. Its steps now count as time.

**Cost.** Eight bytes for each process with timers that is awake. `after(midnight - ctx.now())`, which the manual taught, is late by the step, and so is `at` in a module of 0.6.0 or from before `tandem upgrade`.

**What cannot be done.** After a step back, timers still run a tenth slow. `now()` may not go back and must meet the clocks again, so it must run slow. A timer that kept its delay would then be early by `now()`, which the promise forbids, while late it may be.
A step during a blackout leaves the same disks and clocks as a longer blackout.

**Tests.** `OneProcess.ATimerIsNotEarlyWhenEveryClockStepsForward` and the four after it, and `Keeping.AStepOfTheClocksPutsATimerOffOnceThroughASplitAndARestore`.
