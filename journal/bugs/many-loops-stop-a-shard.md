# Open: over twenty endless loops stop a shard for more than five seconds

**Found by** a model reading [the bounds on slow handlers](../slow-handlers.md#endless-loops). Thirty loops of one handler take 6 s.

| Option, all reasoned | Verdict |
|---|---|
| Halve the limit further | It only moves the number, and parks more sound events |
| Leave the rest of the entry to Ticks, as after a long transcript | Each loop restarts the node, so its clock is lost, but the logged parks could be counted. Yet thirty inputs are usually in thirty entries before the first has run |
| Put off every event of that handler until the log's time has passed the last loop | This should work. It needs a new reason to park that ends by itself, and the habit in the shard's state. It was not built |

**Test.** `KnownBugLoops.*`.
