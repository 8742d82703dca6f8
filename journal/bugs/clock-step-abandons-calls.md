# After a step of the clocks, a service was no longer called

**Found by** a model testing [the fix for stepped clocks](timers-and-stepped-clocks.md). An ask of 40 s made its last attempt at 1.2 s, just as the clocks stepped by a minute.

**Cause.** A queued call has a copy of its ask's first due time, and was dropped by that. Only the timer was put off.

**Fix.** The call is open until the timer is due.

**Test.** `ServiceCalls.OneIsMadeAgainUntilItsTimeoutThoughTheClocksStepPastThat`.
