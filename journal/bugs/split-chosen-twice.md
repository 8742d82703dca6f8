# A split was chosen twice, differently, and its shard never resumed

**Found by** a model testing maps that few disks have.

**How it showed.** A split was in the logs while one disk had its map. A blackout lost that disk, and the new founding split another shard. Shard 0 and the child stayed stopped.

**Cause.** The parent and the point were chosen in the very map that made the split, from wishes that the surviving map might lack. Logs, lanes and gateways compare only the numbers of splits.

**Fix.** The map that adds a standby also fixes the point at which its range will begin. A round goes on only once the standby has three complete members, and each of them has that map on disk.
So every founding leads to the same split. The point is kept in the standby's `wish`, which 0.5.0 ignores, so no format changes.

**Test.** `SplitPlanner.EveryMapThatHasAStandbyLeadsToTheSameSplit`.

Logging a split only once three disks have its map would have cured the logs, but not a gateway that lives through a founding.
A shard that asks to be split during a round now waits for the next. A standby that a coordinator of 0.5.0 has added still gets its point late.
