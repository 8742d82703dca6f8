# Before `tandem upgrade`, one busy shard still held up all the others in a cut

**Found by** the model that made [the earlier fix](cut-spreads-a-slow-shard.md). No release had it.

**How it showed.** With the new program on protocol 9, a backup or a scan held every shard's answers while one shard's handlers were behind, for up to 4 s.

**Cause.** The holds began with the program, but the steps that end them early waited for protocol 10.

**Fix.** Both now go by the programs that the map shows. Once every box that serves runs 0.6.1, gateways send `place` and `placed`.
Until then no primary holds anything, since a box of 0.6.0 does not either, and so the order is not kept anyway.

A box may have just gone back to 0.6.0, and then logs those steps. That is safe: the nodes of both programs take an unknown step for `keep`, and answer `Done` only once the cut is taken and committed.

**Cost.** None beyond that of the earlier fix.

**Test.** `LateCut.OfAShardWhoseNodeLagsHoldsUpNoOtherBeforeTheUpgrade`.
