# The status said healthy just after a death, and while a stuck shard was idle

**Found by** the models that wrote that code, which noted it as a limit.

**Cause.** A box that was heard within the last second counted though it did not answer. A shard counted as stuck only once it left a request
unanswered.

**Fix.** [Healthy needs fresh proof](../healthy-needs-fresh-proof.md).

**Tests.** `StatusTest.IsNotHealthyInTheMomentAfterADeath`, `StatusRoundsTest` and `Figures.ShowAStuckShardThatNobodyAsks`.
