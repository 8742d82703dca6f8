# Open: an erased process comes back if `tandem recover` goes on from a box that was away

**Found by** a model testing backups and erasures.

**How it showed.** A member was away during an erasure, and the other members were then lost. After the recovery the process ran with all its data, and every box called the erasure finished.

**Cause.** The erasure is an entry of the shard's log, which the recovery loses with all else after that copy. The map has only its position, and a snapshot of a later term passes for proof that it has run.

**What a fix needs.** None was tried, for lack of time. The map would keep each erased name and its key until no absent box holds an older copy, and a recovered shard would run them again before it serves. Holding `erased_through` back instead would make every later `tandem erase` wait for ever.

**Test.** `KnownBugErasures.OutlastARecoveryFromABoxThatWasAway`, which is expected to fail.
