# The upgrade test did not notice a change of replay

**Found by** a model testing the operator's tools.

**How it showed.** The commit f2ae180 and 0.5.0 replayed a slow process's timers differently, and the test that rolled from one to the other passed. f2ae180 was never released.

**Cause.** The test's bank has no slow process, deadline, ask or deploy.

**Fix.** A second test runs both programs side by side on processes that do all of those at random, and fold every event into their state. The copies' digests must agree.

**Test.** `MixedCluster.BothProgramsReplayEveryKindOfEventAlike`.
