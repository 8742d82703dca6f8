# `now()` ran ahead after a backup had stalled

**Found by** a model [checking 0.6.0](../checking-0.6.0.md) on an overworked machine. 0.5.1 has it too.

**How it showed.** No clock was stepped. At a failover, `now()` of some shards jumped 1.06 s ahead of real time, so their timers were early by as much. The gap then closed by 0.1 s a second.

**Cause.** A lane reads its clock once, when its turn begins. If it stalls and then reads its links, it gets entries that were logged during the stall.
[The shard's clock](../clock-steps.md) ran on from such an entry's time as of the turn's start, and so counted the stall twice. That showed if the backup became primary before the gap had closed.
The simulator cannot find this, since its turns take no time.

The first guess was the cluster's clock, which pairs two readings in the same way. But that takes a median, and only the shards that changed their primary had jumped. Its readings are now in the safe order all the same.

**Fix.** A time that another box has logged runs on from when its packet was read. That costs one reading of the clock for each packet.

| Rejected, by reasoning | Why |
|---|---|
| Read the clock anew within a turn | A primary's entries and the times that it tells clients would no longer agree within that turn |
| Stop every shard's clock from the turn's start to its last packet | After a step back, a busy primary's timers would be far more than a tenth slow |

**Test.** `ShardClock.DoesNotRunAheadAfterAStallInTheMiddleOfATurn`. On five real boxes, a preloaded `recv` held the backups' lanes for 0.15 s, and the primary was then killed.
An input was acknowledged before its own `now()` by 57 ms on 0.5.1, and by 164 and 219 ms before the fix. In two runs after it, none of 3,428 was.
