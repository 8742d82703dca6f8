# A change made just before a blackout was in no history

**Found by** a model testing the operator's tools.

**How it showed.** Every host was killed just after a token was made. The token existed afterwards, and no box's history told of it.

**Cause.** The answer left before the entry was written, and the write was put off if another was under way.

**Fix.** The answer waits until the box's own disk has the entry, or for 5 s if that disk is stuck. A change that was never answered can still be missing.

**Test.** `ClusterHistory.AnActionIsOnDiskBeforeItIsAnswered`.
