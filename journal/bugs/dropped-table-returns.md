# A table that a deploy dropped came back

**Found by** a model testing the runtime.

**How it showed.** A table was set during a deploy with `--drop` of that table. Then 8 of 10 readers parked with "was set for another module".

**Cause.** The drop excused the new value from waiting for the deploy. But a switch drops only the current value, and not one that is on its way.

**Fix.** From protocol 10 on, that `table set` waits as any other does.

**Test.** `EventsBeforeASwitch.ATableThatTheDeployDropsIsNotSetMeanwhile`.
