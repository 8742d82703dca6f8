# Telling a busy box from a dead one

**Problem.** 0.4.0 had about 55 rules and 73 constants for slowness ([detection](detection.md), [patience](patience.md), [lossy boxes](lossy-boxes.md),
[slow copies](slow-copies.md)), because a wrong verdict cost a copy of a box. With [any three of four](any-three-of-four.md) a late backup needs no verdict.
Two decisions remain: when backups should unseat a primary, which must be quick, and when the map should drop a box, which need not be.

## Unseating a primary

| Option | A silent kill at full size, one run each | Verdict |
|---|---|---|
| Miss a primary after 50 ms without a packet from its lane | 235 ms to 1.2 s, and 1.2 s when the box returned | The lanes that took over the dead box's shards were busy, so they were missed in turn |
| A longer limit | Not run | It is added to every real death |
| **Ping the late box's control thread, and wait a second if it answers** | 138 ms, and no long wait at the return | Chosen, in `4e30381` |

The same commit raised the lag at which a primary yields to a backup to a second, so the gain is of both. The control thread does little and has a link of its own, so it
answers while a lane works through a backlog. The price is a lane that is really stuck on a live box: its shards now wait about 520 ms in the simulator, until the
box reports the stall itself, where they waited under 150 ms. The target was 250 ms. We kept the miss, because backlogs are common and stuck lanes are not.

## Dropping a box

One measure replaced the trial writes, padded heartbeats, TCP counters and floors in MB/s: for how long something has stood still, compared with what sound boxes suffer.
The first version took a link's stall from its latest heartbeat alone. Real faults showed that this is too little.

| Scenario | A stall ends with each heartbeat | Stalls add up, fading over 4 s (`f56da23`) |
|---|---|---|
| `long_sickness`: a box loses only its large packets | Failed four runs of four. The wait lasted as long as the fault | 2.57 s |
| `lossy_link`: one link loses up to 80% | Up to 8.9 s | 1.05 s |
| `lossy_joiner`, seed 1 | 6.61 s | 2.17 s |
| `two_sick`, seed 2 | 6.96 s | 2.21 s |

The right column is one run of each. A stuck link is dialled afresh, and each new connection passed one heartbeat before it stuck again, so no stall ever lasted a second.
We considered reporting the age of the oldest unconfirmed message instead. That also grows while the receiving shard is stopped or overloaded, and would blame a sound box for it.

In `two_sick` the sound end of a link was sometimes blamed, as only one of the sick box's links was stalled at that moment. A link is now reported between its stalls too.

## What is left

| Where | Rules |
|---|---|
| A lane | A partner is missed when it is late and its box answers no ping. It is missed after a second if the box does answer. Patience follows the middle partner's lateness. A lane's own stalls count against nobody. A link's stalls add up. A shard that keeps changing primaries doubles its waits |
| The coordinator, on silence | Several neighbours accuse a box. Nobody has heard of it. The verdict waits longer on a noisy fleet. A majority must have reported first |
| The coordinator, on stalls | A disk or lane is over the limit, or a link over twice that. The limit is three times what two faulty boxes cannot explain, with a cap. A silence or a return explains earlier stalls. The end with more stalled links is blamed. Three boxes are always kept. A box that takes a copy is spared once two have been set aside. Probation doubles |

That is 17 rules and about 30 constants. They take 835 lines, where the files that they replaced had 989, so the gain is in cases far more than in length.
