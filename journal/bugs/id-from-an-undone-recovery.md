# A reader skipped kept records after a recovery was undone

- **Found by** a model testing the operator's tools.
- **How it showed.** `recover` lost a shard, the historian read on, and the operator restored a backup. The historian never got 10 of the 20 kept records, and acknowledged them. After a start from old copies, and then from the later folders, it lost all 20.
- **Cause.** An id whose recoveries differed from the cluster's got `reset`, but kept its place. That is right only if the cluster has had more. A reader that has had more has passed the stamps of records that were missing there.
- **Fix.** An id keeps its place only if this history has had its recoveries. A backup has only their hash, so in a restored cluster the id must have that hash, or no recovery at all.
- **Cost.** Some good ids now begin at the acknowledgement, with `reset`: one from between two starts from copies, one from between two recoveries that precede a backup, and any of a recovered cluster whose backup 0.6.0 took.
- **Test.** `Bookmarks.AreGoodOnlyInTheirOwnLineOfHistory`, which had expected the wrong answer, and `Bookmarks.StayGoodThroughLaterRecoveriesAndAStartFromCopies`.
