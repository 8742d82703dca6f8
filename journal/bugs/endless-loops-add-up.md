# Open: each endless loop stops its node's shards for a second

The model that wrote [the undoing of events](../one-process-pays.md) recorded it. Six processes that loop hold up their neighbours for over 5 s. Many crashes that are [not clean](stray-index-stops-every-shard.md) add up likewise.

**Cause.** A shard runs its log in order, and a handler has a right to a second.

**Why it stays.** Nothing tells a loop from a slow handler before that second is up. A shorter limit after the first loop, or parking the rest unrun, would park sound processes. No fix was tried.

**Test.** `KnownBugNode.SixEndlessLoopsHoldUpANeighbourForUnderFiveSeconds` in `tests/node`.
