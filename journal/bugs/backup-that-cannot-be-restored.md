# A backup could succeed and never be restored

**Found by** a model testing backups, and another testing deploys.

**How it showed.** After a deploy that had needed `--drop` for a far enumerator, or once a module of 0.4.0 with a run-time static had run, every `backup` exited 0 and every `restore` failed with a deploy's refusal.

**Cause.** A restore sent each module that the cluster had ever run through `POST /v1/deploy`, and so through today's checks, with no drops.

**Fix.** A restore has a route of its own, which checks no module again. It is refused unless the shards are held for that backup and still empty.

**Test.** `MixedCluster.ABackupOfThePreviousReleaseIsRestoredThoughADeployWouldRefuseItsModules` restores a backup that 0.5.0 makes and would refuse.
