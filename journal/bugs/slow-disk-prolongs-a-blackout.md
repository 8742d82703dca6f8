# Open: one slow disk prolongs a blackout

**Found by** the model that tested real faults.

**How it showed.** With one disk at 0.7 s a sync, a cluster took about a minute to resume.

**Cause.** After a blackout a claim needs every member's answer, since any two disks may be old, and the slow one may be the only one that has the last commit.

**Fix.** None was tried. Going on without that disk could lose acknowledged inputs.

**Test.** `KnownBugRepair.OneSlowDiskDoesNotProlongABlackout`.
