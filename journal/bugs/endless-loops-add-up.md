# Each endless loop stopped its node's shards for a second

The model that wrote [the undoing of events](../one-process-pays.md) recorded it. Six processes that loop hold up their neighbours for over 5 s. Many crashes that are [not clean](stray-index-stops-every-shard.md) add up likewise.

**Cause.** A shard runs its log in order, and a handler has a right to a second.

**Fix.** Nothing tells a loop from a slow handler before that second is up, so it is only partly mended: [a handler that has looped twice gets less time](../slow-handlers.md#endless-loops). Crashes still add up.

**Test.** `Node.SixEndlessLoopsHoldUpANeighbourForUnderFiveSeconds` in `tests/node`.
