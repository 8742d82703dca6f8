# While a backup followed, one busy shard held up all the others

**Found by** a model testing [the fix for a client's order](cut-broke-a-clients-order.md), which caused it. No release had it.

**How it showed.** One client kept slow inputs open at one group. With `backup --follow` running, inputs to other shards waited as long.

**Cause.** Every shard held its answers until the seal, and the seal waited until the busy shard's node had run all that lay before the cut.

**Fix.** The order needs only that the cut has its place in every committed log, since whatever an answer causes is then logged behind it. A primary's lane now answers a `place` as soon as it has committed the cut.
When all have, the gateway says `placed`, and the holds end. Neither step is logged as such. A primary that misses the word holds until the seal, as before. A lane of 0.6.0 does not know them, so they [wait for every box](cut-holds-before-the-upgrade.md).

Shortening the holds' limit was no option, since such a cluster would never get a backup.

**Cost.** Two more requests to each shard for each cut.

**Test.** `LateCut.OfAShardWhoseNodeLagsHoldsUpNoOther`.
