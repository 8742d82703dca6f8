# A `recover` that failed kept the cluster from its etcd

**Found by** a model testing the operator's procedures. With the operator's etcd away, the status advised `recover`. That failed, and the cluster
stayed stopped once etcd was back.

**Cause.** The recovery fenced every box for a founding that could not be stored.

**Fix.** A recovery changes nothing while that etcd is away, and the status names the etcd. If it goes away in the middle of a founding, `recover`
must still be run again.

**Test.** `OperatorsEtcd.CountsAsAwayWhileItIsFullAndARecoveryThenChangesNothing`.
