# etcd could lose its quorum to a restart, or be founded from an old map

**Found by** the models that wrote that code, which noted it as a limit. With two of five boxes silent, a third's restart ends failovers. And old
disks can found etcd without a box that was drained in their time and has the latest map.

**Cause.** Seats never restart from their disks, and a founding must choose between waiting for absent boxes and trusting those present. See
[etcd-over-the-links.md](../etcd-over-the-links.md) and [refounding-etcd.md](../refounding-etcd.md).

**Fix.** A founding now waits for a drained box as for one that is down ([old-disks.md](../old-disks.md)). A planned restart now keeps the quorum. A crash [cannot](crash-beside-two-silent-boxes.md), unless another promise goes.

**Test.** `OldDisks.FoundNoEtcdWithoutABoxThatWasDrainedThen`.
