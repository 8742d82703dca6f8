# Parked processes never rested

**Found by** a model reading the manual for broken promises. 10,000 parked processes kept 21 MB in memory, with a budget of 1 MB.

**Cause.** A process at rest could have no mail, and listings, scans and the census counted on finding a parked one awake.

**Fix.** One that waits for an operator now rests, with up to 4 KiB of mail in its record. Longer mail lies in the spill. Its habit says that it is parked, which is all that a listing or a scan needs.
It leaves the timer queue, or its overdue timer would wake it at every Tick. Deleting a producer no longer wakes all parked processes first.

At first all mail then counted as memory, even on disk, and a box with a budget of 8 MiB reported 30. `ColdShard.DoesNotCountSpilledMailAsMemory` guards that.

**What is left.** The shard keeps their names in memory, about 100 bytes each.

**Test.** `ColdShard.LetsParkedProcessesRest`.
