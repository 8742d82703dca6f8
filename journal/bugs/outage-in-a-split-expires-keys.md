# An outage during a split counted against the processes that moved

**Found by** a model testing the runtime.

**How it showed.** A blackout of 25 hours caught a seed on its way. The 7 of 16 processes that moved lost their records, and applied a keyed input again.

**Cause.** `plant_seed` took the child's later `now`, and the parent's unserved time from the fork.

**Fix.** `ShardState::skip_to` moves both together, for a seed and for a restore. Protocol 8.

**Test.** `Keeping.NoKeyExpiresInABlackoutThatCatchesASeedOnItsWay`, which fails under protocol 7.
