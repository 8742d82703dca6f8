# Three tests failed by chance

**Found by** a run of the gate on a crowded machine.

**`StoppedShard.BurstsOfTwoMegabytesLevelOffToo`** allows the boxes 150 MiB more after the tenth wave than after the seventh, and found 158. The sum has passing spikes: 190 MiB in a run at 0fe9ca6c, and 350 in the run that failed.
One of 160 had gone five seconds later. Snapshots, which hold a whole backlog while they are saved, are the likely cause, but that was not traced.
The bound is the same, and memory now has 5 s to come under it. The backlog stays all that time.

**`test_a_device_that_confirms_gets_each_command_until_it_has`** waited for the bridge's subscription to readings, and then sent a confirmation, which comes on another connection.
One that precedes that subscription arrives as retained, and rightly makes no outbox. That cause was read from the code. The test now confirms until the outbox shows it.

**`FiveBoxes.AKilledOrFrozenSeatIsReplacedWithoutAFailover`** once found no etcd to signal on the box that the status named as the leader, at a load of 100. A stale status is the likely cause. It now waits until the leader has one.
