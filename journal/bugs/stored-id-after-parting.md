# Open: a reader's stored id is dropped after a recovery without a majority

**Found by** a model checking clients' records against the promises. The recovery had lost nothing. A reader that resumed after record 100 got `reset`, and then records 11 to 100 again, which it had not yet acknowledged.

**Cause.** Such a recovery makes a new cluster, so `standing_of` takes the id for a stranger's, and begins at the acknowledgement.

**Why the plain cure is wrong.** The consumer's birth shows that the id is of the former cluster. But the majority may have served on, and an id that it gave out later would skip the new cluster's own records.
The id is good only if it is from before the parting, and the map does not keep that time. No cure has been built.

**Test.** `KnownBugPartedBookmarks.*`.
