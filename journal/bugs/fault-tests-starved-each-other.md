# The fault scenarios starved each other in CI

**Found by** CI.

**How it showed.** `faults.throws` failed once under sanitizers, with an acknowledgement that took 5.31 s. The run also said that its own driver had been held up for 3.22 s.

**Cause.** Each scenario reserved four processors, so eight sanitized clusters of several GB each started together on 32 cores. The driver's client waits 1 s at each of the two silent boxes,
and the rest of the wait matches the driver's own stall. That is inferred from the output: the run's record was not kept.

**Fix.** A scenario reserves 8 processors, or 16 under sanitizers, and `throws` runs alone. No limit, timing, workload or seed has changed. CI takes some minutes longer.

**Test.** None. The failure did not repeat on demand.
