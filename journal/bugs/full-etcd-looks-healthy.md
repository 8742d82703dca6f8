# The status said healthy while the operator's etcd refused writes

**Found by** a model testing the operator's procedures. At its space quota that etcd answers reads, and no failover could be made.

**Cause.** The quorum rested on reads alone.

**Fix.** Every 4 s a box sends a transaction whose put is in the branch that is never taken. etcd refuses that as it would a swap, and it adds no
revision. No reading counts until it passes. It costs one proposal for each box in that time.

**Test.** `OperatorsEtcd.CountsAsAwayWhileItIsFullAndARecoveryThenChangesNothing`.
