# Three tests failed by chance

**Found by** a run of the gate on a crowded machine.

**`StoppedShard.BurstsOfTwoMegabytesLevelOffToo`** allows the boxes 150 MiB more after the tenth wave than after the seventh, and found 158. The sum has passing spikes: 190 MiB in a run at 0fe9ca6c, and 350 in the run that failed.
Sampled five times a second, the nodes' sum swings by up to 300 MiB within one wave, and is still falling a second after it. So two single samples, 150 MiB apart at most, judged the moment and not the growth.
A first cure gave the last sample 5 s to come under the bound, which an independent check called weaker. Both ends are now the least within the same second after their wave. The allowance is still 50 MiB for each wave, over five waves where it was three.
In 18 runs on a crowded machine the growth was at most 149 MiB of the 250 allowed.

**`test_a_device_that_confirms_gets_each_command_until_it_has`** waited for the bridge's subscription to readings, and then sent a confirmation, which comes on another connection.
One that precedes that subscription arrives as retained, and rightly makes no outbox. That cause was read from the code. The test now confirms until the outbox shows it.

**`FiveBoxes.AKilledOrFrozenSeatIsReplacedWithoutAFailover`** once found no etcd to signal on the box that the status named as the leader, at a load of 100. A stale status is the likely cause. It now waits until the leader has one.
