# A full disk threw inside a handler

**Found by** a model testing mail. With 10 MB left on two disks, one event sent 30 MB, and its sound process parked. A handler that caught exceptions told its client that sends had failed, and they all arrived.

**Cause.** A failed write of the spill file unwound through `ctx.send` or `ctx.emit`, and the module took it for the handler's own exception.

**Fix.** A page that cannot be written stays in memory, and is offered to the disk again after later entries. The guard does not charge that memory to the running event.
Any other error within a call is kept, that call and the later ones do nothing, and it is thrown again once the handler has ended. The copy then stops as damaged, and nothing of the entry leaves.
Stopping the copy alone would not do, since each reload meets the same full disk.

**Cost.** While a disk is full, backlogs grow in memory. Inputs are held back then, but messages and timers only by each process's own limits.

**Test.** `FailingDisk.WhatAFullOneCannotTakeWaitsInMemoryUntilItCan` and `AnyOtherErrorStopsTheCopyAndBlamesNoHandler`.
