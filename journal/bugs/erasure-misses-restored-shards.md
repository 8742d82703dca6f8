# In a restored cluster an erased process's records stayed on disk

**Found by** a model testing backups and erasures.

**How it showed.** After a restore into more shards, and an erasure, a record was still in 16 journal files.

**Cause.** A restore logs a consumer's backlog in every new shard that overlaps the old one. An erasure purged only the shards that descend from the same first shard as the process's.

**Fix.** From protocol 8, every restored shard takes part in every erasure. That costs each a snapshot. Filtering the backlog in the restore would have missed clusters that are restored already, and keys that name no process.

**Test.** `Restore.ARestoredShardPurgesItsFilesForTheErasureOfAnyProcess`.
