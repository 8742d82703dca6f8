# A restore before `tandem upgrade` dropped part of the backup

**Found by** a model testing the tools.

**How it showed.** A cluster of 0.5.1 ran 0.6.0 and had not been upgraded. A restore exited 0, and the producers' positions were gone.

**Cause.** Nothing compared the backup with the cluster's protocol, and a shard skipped the items that its protocol lacked.

**Fix.** From protocol 10 on, each shard's part of a backup names its protocol in its second item. The command refuses before it has touched the cluster, and names `tandem upgrade`. If an older command sends it anyway, the shard refuses at that item.

Working the protocol out from the items was rejected, since a process's record can hold new things too. Older backups need no mark: this version runs no protocol below 9.
The finder's script rolls from 0.5.1, which this version cannot do box by box, so it was run with 0.6.0 as the older program.

**Test.** `MixedCluster.TakesABackupOfThisReleaseOnlyAfterTheUpgrade`.
