# A host that was refused a folder in use had deleted its etcd

**Found by** a model testing the log and the disks. The running box lost its seat.

**Cause.** Only the lanes locked their folders, after the control plane had cleared etcd's.

**Fix.** The host locks the data folder first.

**Test.** `Site.ABoxMindsItsFolders`.
