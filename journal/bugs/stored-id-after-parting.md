# A reader's stored id was dropped after a recovery without a majority

**What was open is closed in protocol 11** by [branches](../branches.md). The rest is about protocol 10.

- **Found by** a model checking clients' records against the promises.
- **How it showed.** The recovery had lost nothing. A reader that resumed after record 100 got `reset`, and then records 11 to 100 again, which it had not yet acknowledged.
- **Cause.** Such a recovery makes a new cluster, so `standing_of` took the id for a stranger's, and began at the acknowledgement.
- **Why the plain cure is wrong.** The majority may have served on, and an id that it gave out later would skip the new cluster's own records.
- **Fix.** From protocol 10 on, each shard notes how far it has answered readers. Its first term in the new cluster logs `Parted`, which fixes that stamp. An id of the former cluster is good if it is at or below that stamp in every shard of its stream.
  The time of the shard's last entry would be simpler, but a primary that is cut off goes on logging inputs that the majority never has. It logs questions too, so the stamp [stops at the first entry in doubt](parted-tail-is-skipped.md).
- **Cost.** An event in each term of such a cluster. Acknowledging such an id asks every shard once more.
- **Where it ends.** If the survivors lack a reading that the id rests on, the reader still begins at the acknowledgement. They cannot tell that they merely lagged, since a majority that served on leaves them the same logs (`BranchBookmarks.StayGood*`).
- **Test.** `Bookmarks.StayGoodThroughARecoveryWithoutAMajorityOnlyIfTheyPrecedeIt`, `ConsumerStreams.AreToldHowFarTheShardHadBeenReadWhenItsClusterParted`.
