# An erased process came back if `tandem recover` went on from a box that was away

**Found by** a model testing backups and erasures.

**How it showed.** A member was away during an erasure, and the other members were then lost. After the recovery the process ran with all its data, and every box called the erasure finished.

**Cause.** The erasure is an entry of the shard's log, which the recovery loses with all else after that copy. The map has only its position, and a snapshot of a later term passes for proof that it has run.

**Fix.** From protocol 9 on the map keeps hashes of erased names, and the shard repeats those erasures before it serves ([set-back-shards.md](../set-back-shards.md)).

**Test.** `ErasuresAndRecoveries.*`.
