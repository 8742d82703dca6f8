# `status --wait` passed although a restarted box never came back

**Found by** a model testing the operator's procedures. The documented roll went on, and its third restart stopped the cluster.

**Cause.** SIGTERM drains a box, and a cluster is healthy without a drained one.

**Fix.** `--wait` also waits for each drained box to answer or be removed, and the status names it. The map does not say why a box was drained, so
this holds for one that is being retired too.

**Test.** `DrainedBox.IsAwaitedByTheStatusAndMakesNoMajority`.
