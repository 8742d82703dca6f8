# A dropped table's versions started again

**Found by** a model reading the code of tables. After a deploy with `--drop`, the next value had version 1 again, so an old `If-Match` could fit it.

**Cause.** The drop removed the table's version with its value.

**Fix.** From protocol 10 on, shard 0 keeps the table with an empty value and the next version. Snapshots, backups and recoveries carry that as any table, so no format has a new field.
The checksum by which a backup compares shards leaves it out, since the others do not keep it.

**Test.** `DroppedTable.NeverHasOneVersionForTwoValues`.
