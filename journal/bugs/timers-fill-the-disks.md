# Timers filled the disks

**Found by** a model reading [the design for full disks](../full-disks.md). Only inputs were held back, so a state that grew by timers stopped every host.

**Fix.** From protocol 10 on, a primary logs when it begins and ends refusing inputs for lack of room. No timer fires in between, as for a pressed process.
To hold back whole Ticks would need no event, but mail, sweeps and the leases of deploys would stop too.

**Cost.** Timers, and so the timeouts of asks, are late for as long as the disks are full.

[Messages](messages-fill-the-disks.md) were dealt with later.

**Test.** `OneProcess.TimersWaitWhileEveryDiskIsFull`.
