# A seventeenth broadcast, or a backup, stopped a shard

**Found by** a model reading the manual for broken promises. With 6,000 receivers of 1 ms, one entry took 6 s.

**Cause.** A shard keeps 16 broadcasts pending, and a backup keeps none. So it handed the oldest out at once.

**Fix.** That now has the time of one part of a Tick, counted from the start of the entry, and the transcript says where it ended. The other receivers keep the broadcast as mail, which a backup holds and Ticks work off.
After a seventeenth, the last 16 of them press the sender, or a steady flood would grow every receiver's mail to 4 MiB first.

On five real boxes, 24 broadcasts to 2,000 slow receivers met inputs, a backup, a split and a death. A bystander waited 1.7 s at most, and every receiver had all 24 in order, also after a restore. That is one run.

At first an input to such a receiver waited for its turn among all the backlogs, which a model testing the fix measured at up to 20 s. A Tick now names those processes first.
With 20,000 receivers of 0.8 ms on an overloaded machine, all clients then still waited 3.8 to 8.2 s in two runs, where the control waited 0.6 s.

The simulator shows such a wait with three of those broadcasts and an eighth of a core for each node: 6.9 s in ten seeds, and 1.2 s with no backup. A `TickPart` is bounded by processor time, so it lasts longer on a starved node.
The cut's entry took over 3 s, and the first Tick that worked the mail off 2.5 s. Meanwhile the lead went to a backup that had yet to run that entry, and came back.
With half a core the simulated bystander waited under 1 s, so this may not be all that happened on the real machine.

**Proposed, and not tried.** A `TickPart` could also end by the steady clock, and the first Tick after the cut could be planned by what the broadcast's receivers have cost.

To let more be pending would have made every event search them all, and cuts would have needed a new item.

**What is left.** The mail may take 256 MiB, so a large message to very many slow receivers still runs at once until the rest fits. `KnownBugStorms.*` shows 18.6 s.

**Tests.** `Storms.ASeventeenthBroadcastHoldsUpItsShardForUnderFiveSeconds` and `Storms.ABackupAmidSlowBroadcastsLeavesTheRestAsMail`. `KnownBugSlowHandlers.OfBroadcasts*` has the starved nodes.

**Since [the scheduler](../one-scheduler.md),** the backup or the seventeenth waits for a slow broadcast whose copies would not fit, and the two known bugs pass as `LargeStorms.*` and `SlowHandlers.OfBroadcasts*`.
