# Founders that could write no mark started again empty

**Found by** the models that wrote that code, which noted it as a limit. If their disks later failed to mount, a new, empty cluster acknowledged
clients.

**Cause.** A host that could not write the mark only warned, and took its absence for a first start.

**Fix.** A founder with no data that can write no mark joins only boxes that have data. Running clusters are not affected, and a new one does not form
until every founder can write. A folder that becomes writable only after the disks are lost is still not noticed.

**Test.** `Site.FoundersStartNoClusterWhileOneCannotRecordThatItHasRun`.
