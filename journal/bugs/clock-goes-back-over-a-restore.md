# `now()` went back over a restore

**Found by** a model testing backups.

**How it showed.** The first cluster's clocks were a minute fast. In the restored one a process saw `now()` go back by 52 s.

**Cause.** A backup did not hold the shards' time.

**Fix.** From protocol 8 on each shard's part has an `item::Clock`, and the restored shard moves up to it. It then runs a tenth slow until the cluster's clock has caught up.
A backup that 0.5.0 made does not have the time, so nothing can be done for it.

**Test.** `Keeping.TimeGoesOnFromABackupInAClusterWhoseClockIsBehind`, which fails under protocol 7.
