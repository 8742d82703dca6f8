# Many narrow broadcasts stalled every shard

**Found by** a model testing mail. Each of 20,000 feeders broadcast an order to its own 15 meters. Inputs to other processes waited 12 to 19 s.

**Cause.** Each broadcast walked every name of every shard.

**Fix.** After 64 walks that found few names, a shard sorts a copy of its names and searches that. New names go into a set beside it, and those that have left are filtered out of each result.
The copy is dropped after a sweep's interval with no use, or when a quarter more names have come. Receivers were always sorted afterwards, so no replay changes.

**Cost.** The copy takes the names' bytes and 16 more for each, outside the memory budget. Sorting it holds up the shard about as long as the 64 walks did.

**Test.** `ProcessTable.FindsFewNamesByTheirPrefixWithoutAWalkOnceItIsOftenAsked` and `Storms.ManyNarrowBroadcastsReachJustTheProcessesOfTheirTime`.
