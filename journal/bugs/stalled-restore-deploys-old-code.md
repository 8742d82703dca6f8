# A restore that had stalled deployed old code into the live cluster

**Found by** a model testing the operator's tools.

**How it showed.** The first `restore` was suspended, and the operator ran it again and released. The first then woke and went on through the backup's modules. 15 to 22 of 50 inputs were handled by code that had been replaced before the backup.

**Cause.** Its deploys were not tied to the restore.

**Fix.** See [the route for a restore's modules](backup-that-cannot-be-restored.md), which a released cluster refuses.

**Test.** The end of `MixedCluster.ABackupOfThePreviousReleaseIsRestoredThoughADeployWouldRefuseItsModules`.
