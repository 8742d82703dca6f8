# One slow disk prolonged a blackout

**Found by** the model that tested real faults.

**How it showed.** With one disk at 0.7 s a sync, a cluster took up to a minute to resume.

**Cause.** After a blackout a claim needs every member's answer, since any two disks may be old, and the slow one may be the only one that has the last commit. That cannot change, but the answer took far longer than it had to.
The real boxes and the simulator were slow for different reasons.

| Where | Cause | Fix |
|---|---|---|
| Real boxes | A killed host may leave a write that can be read but is not synced. So a starting one synced every snapshot that has increments, one after another, and its journal files four at a time | It syncs them 128 at a time, and the map's two files with their folder |
| The simulator, whose slow disk also reads slowly | A box voted for a shard only once it had read that shard's files | The survey at the start already shows how far each shard goes. A box that has been dropped votes on that, if it has nothing which the claimant lacks |

`slow_recovery` has three blackouts. These are the seconds until the cluster was healthy, old and new in turn, on a busy machine. The slow box was in before the first blackout, and out before the others.

| Seed | Before | After |
|---|---|---|
| 1 | 13.5, 7.5, 6.7 | 6.0, 5.9, 5.2 |
| 2 | 22.9, 6.6, 6.4 | 6.1, 5.2, 5.2 |
| 3 | 23.3, 6.4, 6.7 | 5.9, 5.2, 5.9 |

That scenario slows only syncs, so its gain is the first fix's (reasoned). The second alone cures the story: its 200 shards were served seven for each sync, and are now healthy within its limit of 6 s.

**What remains.** A start takes about eight syncs in a row. A shard whose slow disk is the furthest still waits for its read, in the order of the shards.
A box that is still a member does not vote early. Its primary would then wait for it to open, and might give it a whole copy.

**A wrong guess.** [An earlier check](../real-faults.md) supposed that the slow box held some shards' only complete copy. Its log showed it taken out within a second, and then silent for 15 s.

**Tests.** `Detection.OneSlowDiskDoesNotProlongABlackout`, and the scenario `slow_recovery`, which now allows twenty syncs.
