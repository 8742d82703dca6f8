# After a split, a repair waited for the child's spare to give up on checkpoints

**Found by** the simulator, on seed 13013827.

**Showed as** no acknowledgement for 14 s, in a cluster with three members for each shard. One copy of a shard was damaged two seconds after the shard had split.

**Cause.** The repair needed a snapshot, which a parent takes only once three members of its child have saved. The third only logs, and its checkpoints kept failing, since their takers had no room.
It tries five times, with pauses that double to 8 s, before it executes its own log.

**Fix.** While the parent has fewer than three complete copies, the spare gives up after half a second.

**Test.** `Checkpoints.ThatFailHoldUpNoRepairOfANewShardsParent`.
