# A move put three of a shard's members in one zone

**Found by** a model testing the operator's procedures. Losing that zone during the copy stopped the shard.

**Cause.** The box that joined and the one that left were chosen apart.

**Fix.** If the joiner's zone has two members, one of those leaves.

**Test.** `Zones.NoneHoldsThreeMembersWhileShardsMoveToAnAddedBox`.
