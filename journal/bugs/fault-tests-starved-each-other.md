# The fault scenarios starved each other in CI

**Found by** CI.

**How it showed.** `faults.throws` failed once under sanitizers, with an acknowledgement that took 5.31 s. The run also said that its own driver had been held up for 3.22 s.

**Cause.** Each scenario reserved four processors, so eight sanitized clusters of several GB each started together on 32 cores. The driver's client waits 1 s at each of the two silent boxes,
and the rest of the wait matches the driver's own stall. That is inferred from the output: the run's record was not kept.

**Fix.** A scenario reserves 8 processors, or 16 under sanitizers, and `throws` runs alone. No limit, timing, workload or seed has changed. CI takes some minutes longer.

**Test.** None. The failure did not repeat on demand.

**A second case.** `faults.guild_faults` then failed once under sanitizers, beside other tests. The driver's readers saw a record up to 7.48 s after the C++ reader had, and the driver was held up for 33 s.
It had taken 58 s to damage two disks in a blackout, and was still working off that backlog. The scenario now runs alone too. A fault of the product is not ruled out, since the late readers used other boxes.
Doing the damage in a process of its own cut the blackout to 5 s. That was undone: a second model judged that it shrinks the backlog, and so weakens the test.
