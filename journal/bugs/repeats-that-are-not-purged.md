# Open: two kinds of late repeat stay in the journals

- **Found by** a model testing erasures. No fix has been tried for either.
- **The erasure came before `tandem upgrade`.** Protocol 9 marks no number as erased, so the repeat looks like one to a process that has exited. The map's last 256 hashes could mark some. Erasing again cures it.
- **A restored cluster is still held.** The request is logged and turned away before the shard looks at its number. A repeat after the release purges both. The shard would have to judge such inputs, also while it is half loaded.
- **Tests.** `KnownBugLateRepeats.OfAnErasureFromBeforeTheUpgradeNeedAPurge` and `KnownBugHeldRepeat.*`.
