# A recovery without a majority made no new cluster from the folders of an old release

- **Found by** a model testing upgrades.
- **How it showed.** Three of seven boxes of 0.4.0 were started with this version, and the other four were named to `recover`. The three took inputs without `tandem release`. If the four had served on before, new records took the ids of undone ones, and 24 of 24 readers missed a record with no `reset`.
  The folders of 0.5.0 and 0.5.1 showed it too. For 0.4.0 it came with [another fix](folders-of-0-4-taken-for-copies.md).
- **Cause.** `Recover` parted from the majority only in a map of protocol 9 or later. A coordinator raises an older map, but only after the recovery has given it a quorum.
- **Fix.** `Recover` parts in a map of any protocol. The condition was for boxes of 0.5.1, and those cannot link with this version.
- **What that broke.** The command had the same condition, so it did not speak of the new cluster or keep the former one's files. A model testing the fix found that. The condition is gone there too.
- **Cost.** None.
- **Tests.** `RecoveryChanges.NamingAMajorityPartsFromItInTheMapOfAnOldReleaseToo` and `SavedFolders.MakeANewClusterWhenMostOfThemAreNamedAsGone`.
