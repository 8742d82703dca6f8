# After a blackout during a split, neither half ever served again

**Found by** the simulator, with uneven handler times on every seed.

**Showed as** two stopped shards. Three boxes lost power just after a split, and two came back with empty disks.

**Cause.** Those two fetched the child from the third box, which could not serve that without the parent's half. The parent had to be spliced from the disks first, and that waited for a turn to copy, which the child's fetch held.
The seed allows one copy at a time. A real lane would need as many such children as it has turns.

**Fix.** The parent of a shard that is being born needs no turn for its recovery, as the child already did not.

**What failed.** A story with 150 such blackouts never met the moment.

**Test.** `Recovery.OfAParentWaitsForNoTurnWhileItsChildIsBeingBorn`.
