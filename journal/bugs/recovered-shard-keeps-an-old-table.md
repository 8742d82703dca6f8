# A recovered shard kept a table's old value

**Found by** a model testing the fixes of `recover`.

**How it showed.** Shards were destroyed while `table set` spread its value. After `recover` the command returned 200, but one shard kept the old value, and backups failed. A shard that went back to before a deploy
with `--drop` of a table kept that table. A `table set` that had waited for shard 0 took the version from 3 back to 1.

**Cause.** The reviver copies only current values of a higher version, and deletes none. A shard that is set back holds off inputs, and not changes of tables.

**Fix.** From protocol 9 on such a shard takes only the reviver's requests, and the reviver replaces its tables with their coming value ([set-back-shards.md](../set-back-shards.md)).

**Test.** `Recovering.AShardThatIsLostWhileATableSpreadsGetsTheNewValue`, and the three after it.
