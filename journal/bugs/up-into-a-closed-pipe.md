# `up --detach | head` left no cluster

**Found by** the models that wrote that code, which noted it as a limit.

**Cause.** The process that stays to run the boxes printed the greeting, and died of the closed pipe.

**Fix.** Its parent prints it.

**Test.** `Up.ADetachedClusterOutlastsOutputThatNobodyReads`.
