# A shard that was set back past a deploy with `--drop` parked its processes

**Found by** the model that wrote [the revival of such shards](../set-back-shards.md).

**How it showed.** After `tandem recover`, each process whose state still had the dropped field parked.

**Cause.** The map forgot a deploy's drops when it ended, so the reviver repeated the deploy without them.

**Fix.** From protocol 10 on the map keeps them by module. Each repeated step may drop what it or a later step was allowed to, since a rollback changes the order of the modules.
Asking a sound shard was no option: it knows only its latest drops, and there may be none.

**Cost.** The map grows by the names that were dropped.

**What cannot be mended.** Protocol 9 keeps the drops only in the shards. Take a cluster of one shard, and two histories. In the first, the operator drops a field. In the second, inputs move its
values elsewhere, and the deploy needs no `--drop`. Both lose the log from before that, which leaves the same disks and the same map. The first should now drop the values. In the second they are the only copy, which nobody has allowed to be lost.
So the processes park with their states whole.

**Test.** `Recovering.AShardThatIsSetBackPastADroppedFieldParksNothing`. `KnownBugEarlierDrops.*` shows the rest.
