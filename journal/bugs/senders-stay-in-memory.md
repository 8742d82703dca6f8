# Senders to a slow process stayed in memory

**Found by** a model testing memory. 40,000 cold meters each sent one report to a slow collector, or watched a process that exited. A box held 99 MiB of state on a budget of 8.

**Cause.** A process could not rest while it was pressed, had lately been told of an exit, or owed a reply.

**Fix.** It can. Its record already had those fields, and every letter or request that changes them looks the process up by name. Its mark makes each sweep wake it, so no replay changes.
One that is pressed leaves the timers' queue, or each Tick would wake it again. A process that is parked, or has mail, unsent letters or debts, still stays awake.

**Cost.** Each sweep reads such a process, as long as it is held. The nodes still grew to about 120 MiB in the find, though the state was within its budget. That is probably heap which one large entry had used.

**Test.** `ColdShard.LetsProcessesRestThatAreHeldAndFiresTheirTimersAfterwards`.
