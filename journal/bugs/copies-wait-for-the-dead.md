# Acknowledgements waited for copies that waited for dead boxes

- **Found by** the gate, on a quiet machine. In `faults.growing`, one acknowledgement took 5.16 s. The same commit had passed elsewhere.
- **How it shows.** Two boxes return empty, and two others die while those still fetch their 128 MB. Acknowledgements must then wait for copies. That took 1.7 to 2.7 s in three runs, though the bytes need about 0.7 s.
  The test's clients give a box one second, and two from their fourth try on. So a pause of just over 2 s, which outlasts two live boxes, becomes 5.16 s if the next two are the dead ones. The failed run's logs were lost, so that is inferred from its figure and from runs that waited 3.16 s in the same way.

## Causes

All of them went by the map, which shows a death after 0.5 s, or after 1.4 s if the coordinator and etcd's leader are the dead.

| Cause | Cost | Cure |
|---|---|---|
| A copy stayed paced until the map or the primary said that clients wait for it | 0.4 to 0.5 s | A lane counts the complete members that it still hears (`LaneContext::awaits_copies_of`) |
| A joiner chose dead boxes as sources, and gave each a second | 1 s for each, and again for later shards | It chooses among those that it hears. A source that is missed is given only as long as its chunks have taken so far |
| Paced copies held the lane's four turns | As long as they did | Awaited copies have eight turns of their own |
| Three joiners all began with the same shards, of which each needed one more copy | Up to three times the bytes before the last shard was safe | The shards are divided among the joiners, and each does its own first |
| A pressed source put each snapshot off for 5 s, and a pressed joiner asked for one at a time | A returned box copied nothing for 4.5 s, not even 16 kB | The 5 s count from when the pressure began, and a snapshot of up to 512 KiB does not wait |

## Measured

| | Before | After |
|---|---|---|
| Simulated, with the map store down: all acknowledged after two deaths, three seeds, s | 2.9, 3.1, 3.1 | 0.4, 0.6, 0.6 |
| Simulated, with every node late: an emptied box has its 40 shards, s | Over 15 | 2.5 to 2.8 |
| Real, under a load average of 30 to 95 on 32 cores: the C++ client's longest wait, which has no timeouts of a second in it, s | 1.7, 2.3, 2.7 | 1.1, 1.2, 1.7, 1.7 |
| The same runs: the longest wait of any client, s | 2.4, 3.2, 3.2 | 2.0, 2.2, 3.1, 3.1 |

In the one run that was traced afterwards, what was left was the copying itself, on six cores that other work shared. **It was not run on a quiet machine,** and 1.7 s is not far from the 2 s at which the test can fail. The cures were not measured one by one.

**Wrong guess:** that the splits or the backups' cuts held the answers, since the scenario is about those. No trace showed that.

## The gate's other scenarios

Each was run once after the first of these cures, on seed 1 or its own, on six cores of a machine with a load average of 30 to 100. `upgrading` was not run.

| Longest wait, s | Scenarios | Why |
|---|---|---|
| 2.7 | `two_sick` with one spare | A shard of four members had one that lost its large packets and one that lost 1% of all. It paused for that long, which was not traced further |
| 2.1 to 2.3 | `growing`, `interrupted_splits`, `two_sick`, `erasing`, `heal_then_two`, `drain_then_two` | About the second that a client gives each of two silent boxes |
| Under 1.5 | The other 19 | |

A shard's pause of over 2 s beside two dead boxes is what breaks the bound, so that is the margin to watch.

**Tests.** `RepairPace.CopiesThatTwoDeathsMakeUrgentDoNotWaitForTheMap` and `RepairPace.UnderLastingPressureOnlyTheFirstCopiesWaitToBegin`.
