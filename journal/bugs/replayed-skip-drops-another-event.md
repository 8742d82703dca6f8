# A logged skip dropped another event on a replay

**Found by** a model testing the core. Input 2 was applied, and input 4 threw and was skipped. After a blackout input 2 failed on the replay, and the logged skip dropped it.

**Cause.** A resume acts on whatever the process is parked on, and the replay had parked earlier than the primary.

**Fix.** From protocol 10 on, a transcript lists the resumes that took effect, with a hash of the event that each skipped. A copy that is parked on another event, which has run before, stays parked, and drops the skipped one from its mail.
Ignoring every resume that is logged before the park would need no line. But not every such park is logged, and a process could then never be resumed.

That missed [timers and broadcasts](skipped-timer-fires-again.md).

**Test.** `Reruns.ALoggedSkipDropsTheEventThatItHadDroppedAndNoOther`.
