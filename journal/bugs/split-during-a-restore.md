# A split during a restore spoilt the cluster

**How it showed.** `tandem split`, or a new box, split a shard that had part of a backup. The restore failed, and that cluster could take no other.

**Cause.** The command divides the backup by the ranges that it is told at the start. Only the shards knew of the restore, and the coordinator plans splits from the map.

| Option | Verdict |
|---|---|
| Refuse `tandem split` if a shard says that it is held | It races with the restore's start, and misses the splits that a new box brings |
| Have the command start both halves afresh | Each shard would need a way to forget half a backup, and the work is done twice |
| **Record the restore's stage in the map** | Chosen. A split is accepted, and waits |

**Fix.** The gateway holds the shards, sets the stage to `loading`, and answers with the ranges of that map. The restore's end sets it to `loaded`, and so does `tandem release` if that step broke off.
The stage only rises, so a request that comes late cannot put splits off for good. A cluster from 0.5.1 has this only after `tandem upgrade`.

**Test.** `Split.WaitsForARestoreThatIsUnderWay`.
