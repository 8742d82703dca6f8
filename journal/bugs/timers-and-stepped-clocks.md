# Open: timers fire early when most clocks step forward

**Found by** a model reading the manual for broken promises. After a step of an hour, a timer of ten seconds fires at once. After a step back, timers run a tenth slow.

**Cause.** A timer is a time of the cluster's clock, which follows most boxes. It is never early by `now()`, only by a stopwatch.

| Option, all reasoned | Verdict |
|---|---|
| Log each step, and put all timers off by it | `ctx.at(time)` is `ctx.after(time - now)` inside the module, and the manual teaches that form for midnight. So the node gets the same call for a duration and for a time of day. Books would close an hour late in place of a watchdog that barks early |
| Follow a step forward slowly | Timers are then a tenth early, and `now()` is wrong for ten times the step |
| A new call for durations | It is sound only for rebuilt programs that use no such subtraction, and needs a second queue of timers |
| Do not slow down after a step back | `now()` would stay ahead for good |

No rule can be whole. A step during a blackout, or a suspended machine, looks just like time that has passed.

**Test.** `KnownBugOneProcess.ATimerIsNotEarlyWhenEveryClockStepsForward`.
