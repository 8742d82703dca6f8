# A primary that led again while loading logged an entry's records as empty

- **Found by** simulator seed 7100013745, about one in 20,000. Two members that could not reach each other took the lead in turn for six seconds. 0.6.1 has the same code.
- **How it shows.** A process's state has all its events, but the records and replies of some are gone for good, and later records are numbered as if those had never been.
- **Cause.** A new primary follows transcripts that are not committed yet, and makes its own for the entries after those. If the next term cuts the followed ones, its node is loaded or mended. But what the node had made was forgotten only when the load arrived.
  If the copy led again before that, it logged those transcripts. A preface says that all transcripts up to its last are logged, so the followed entries were declared to have empty ones, and every copy adopted that.
  In 0.6.1 the window is one read of the disk. A mend that gets no patch widens it to 3 s.
- **Fix.** What a node has made is forgotten with the node (`Replica::forget_node`). A copy whose handler has failed is now also loaded again when a followed transcript is cut. That was found by reading, and no seed showed it.
- **Test.** `NewPrimary.ThatLosesATranscriptWhichItFollowedLogsNoneOfThoseThatItMadeAfterIt`, and the seed.
