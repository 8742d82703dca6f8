# A restore after a split lost the replies of keys, and recent exits

**Found by** a model testing backups.

**How it showed.** Deferred replies came after a split. In the restored cluster 6 of 40 repeats got `deferred` for good. Likewise 19 of 40 watches on a process that had just ended got no `Exited`.

**Cause.** Keys and endings are kept by hash, so a split gives all of them to both halves. The half that does not own a process keeps a stale copy, a backup has both, and the order of loading chose between them.

**Fix.** The restore reconciles them, so backups of 0.5.0 are cured too. A key that names its process wins. Of two without a name, an outcome wins over a notice that one is to come.
Of two endings the later counts. Protocol 8.

**Test.** `Keeping.ARestoreHasTheRepliesThatCameAfterASplit` and `Keeping.ARestoreHasTheEndingsThatCameAfterASplit`, which fail under protocol 7.

**Wrong guess.** A split cannot just drop the other half's keys. A process is placed by its group, which the hash of its name does not tell.
