# Version 0.6.0 on many machines

**Problem.** One machine of 32 cores and 78 GB of disk leaves these questions open. Each was written down before its machines were borrowed.

| Question | Why one machine cannot say | The fewest machines that can |
|---|---|---|
| Do memory and disk level off in 30 minutes of the full grid, with 20 kills and returns? | The load fills its disk in about 165 s. 0.5.0 grew from 26 to 32 GiB of memory, and from 40 to 69 of disk | The grid's 25 boxes, with four cores each since [two were too few](separate-machines.md#full-size-then), and five for the load |
| Does everything that was acknowledged outlive a power cut of two boxes, and of all, under load? | Killing a program keeps what it has not synced, and the syncs and files are new | Those of the rows above and below, for a few minutes more |
| Do 24 machines in three sites hold 41 million processes, and how long does an ordinary reading wait when a site dies in a storm? The targets are 1 s, and a steady p99 of 150 ms | The real rate is 7.3 million events a second, which needs about 75 cores. One machine has run an eighth of it | 24 of eight cores, since 16 must carry it all, and enough for the load |
| Do 400 machines still carry their load through a death, with no sound box taken down? | 400 boxes on one machine pass the audit, but fill its cores with a tenth of the load | First 100 of two cores, which already use the relays. Then 400, once, since the map, the judges and the odds of a slow machine grow with the fleet |
