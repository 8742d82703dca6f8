# `init` and `up` overwrote a cluster's keys

**Found by** a model testing the operator's procedures. After `cluster.json` had been moved away, `up` wrote new keys and a new id, and the hosts
refused their own data.

**Cause.** Only that file showed that a folder held a cluster, so that an interrupted `init` could be run again.

**Fix.** `init` writes that file first, as `cluster.unfinished`, and renames it last. Keys are overwritten only beside that name. A separate mark
would have outlived a crash just after the end.

**Test.** `Folder.KeepsItsKeysOnceTheOperatorsFilesHaveBeenMovedAway` and `IsMadeAgainAfterAnInterruptedInit`.
