# A shard that was set back past a deploy with `--drop` parked its processes

**Found by** the model that wrote [the revival of such shards](../set-back-shards.md).

**How it showed.** After `tandem recover`, each process whose state still had the dropped field parked.

**Cause.** The map forgot a deploy's drops when it ended, so the reviver repeated the deploy without them.

**Fix.** From protocol 10 on the map keeps them by module. Each repeated step may drop what it or a later step was allowed to, since a rollback changes the order of the modules.
Asking a sound shard was no option: it knows only its latest drops, and there may be none.

**Cost.** The map grows by the names that were dropped. Deploys from before the upgrade stay forgotten.

**Test.** `Recovering.AShardThatIsSetBackPastADroppedFieldParksNothing`.
