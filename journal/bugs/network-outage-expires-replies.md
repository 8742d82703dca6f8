# An outage of the network counted against kept records, replies and keys

**Found by** a model testing the runtime.

**How it showed.** No box reached another for 70 s. Afterwards 3 to 10 of 16 repeats were `duplicate` with no reply. After 340 s, streams began with a gap of
records that nobody could have read. A blackout of the same length lost nothing.

**Cause.** A shard took only a silence of 35 s in its log for an outage. A primary that can commit nothing is not silent: it logs a Tick for each sweep, and its log may stand.

**Fix.** The primary logs `event::Outage` when an entry has not committed for 5 s, or when it has missed so many members for 5 s that fewer than three are left. It logs the end too.
In between nothing ages and nothing is swept. Protocol 8.

**Test.** `Keeping.NoReplyExpiresWhileTheNetworkIsOut`, which fails under protocol 7.

**Wrong guesses.** Logging no Tick while nothing commits is not enough, since resent requests break the silence as well. Watching commits alone is too late for an idle shard,
whose first entry in the outage is the very sweep that expires its replies.
