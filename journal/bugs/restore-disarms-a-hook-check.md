# After a restore, a deploy passed though its hook did not run

**Found by** a model testing the operator's tools.

**How it showed.** A cluster was made with the newest build, whose hook had a wrongly copied struct. A backup of an older module was restored into it, and the newest build was deployed. A total stayed 5, which the hook would have made 5000.

**Cause.** A gateway refuses a new hook that would not run, unless the deploy is a rollback. It took every module that the map knows for one that had run on these states.

**Fix.** From protocol 10 on, the map notes its modules when a restore begins, and takes each off that list once it is deployed again. The gateway leaves the others out of its precautions.
To leave out just the first module would be wrong where the backup has run that too.

A model testing this fix found the same mistake in `rollback`, which took the cluster's first module for the oldest, and could go back to it though it had never run on these states.
Such a module now takes its place among the known ones when it is deployed again, and is never the previous one until then.

**Cost.** A list in the map. A restore from before `tandem upgrade` has none.

**Test.** `RestoredModules.*` has the map's part. The gateway's was checked on real boxes with the finder's case.
