# A step of the clocks during a split fired the child's timers

**Found by** a model testing [the fix for stepped clocks](timers-and-stepped-clocks.md). Half of 100 timers of 30 minutes fired after 3 s.

**Cause.** The child logged the step before it took its half, and then replaced its sum of steps by the one that its parent had at the split.

**Fix.** It adds its own, but no more than the time since the split. So a step that the parent has counted makes a timer late by the hand-over at most.

**Test.** `SavedTimers.InAHalfArePutOffOnceByAStepOfTheClocksBeforeOrAfterTheSplit`.
