# A host stopped when it won a claim for a shard that it had just left

**Found by** a model testing replication and storage.

**How it showed.** A lane took the map that moved it out of a shard, and the promises for its claim, in one turn. The host stopped with `bad_alloc`.

**Cause.** A claim of an earlier epoch was ended only at the end of the turn. The promises won it first, and the new primary took four followers from the new line-up.
A claimant that was still a member did not crash, but led a term of the old epoch on the new line-up.

**Fix.** `Membership::on_map` ends such a claim as the map arrives.

**Test.** `TakeOver.AClaimEndsWithItsEpochThoughThePromisesComeInTheSameTurn`, for both cases.
