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

A box that loses only large packets shows nothing until a second fault makes it send some, and then one link stalls first, with no sign of which end is at fault.
In `long_sickness` the sound end was taken down. That left three boxes, so the sick one stayed in until the other's probation was over, and a client waited 6.23 s.
Letting any box that is down for a link stand in for another made two lossy boxes take turns, with up to 17 failovers where a story allows 4. So a box stands in only for
the other end of its own link, and only if no second link had pointed at it.

## What came back

[A review](checking-the-changed-tests.md) found that stories about slow boxes demanded less than in 0.4.0. The right column is of 24 seeds, or 8 for the slow disk, with a spare and without.
The scenarios of `tests/faults` were not run for it.

| Story | Before | Change | After |
|---|---|---|---|
| Every box turns slow | Up to five sound boxes replaced | A silence waits 0.8 s more while the lanes of three boxes stall | None taken down in 47 runs of 48, and one in the other |
| A stuck disk among those | Found in 6 s | The limit is twice the common stall and up to 0.5 s, where it was three times | 5.5 s. An earlier version of this change missed 4 s in 4 runs of 48 |
| A copy stalls its taker | Three or four takers | After one box is set aside, a taker that no commit needs is excused, and so are the reports that trail its stall | One taken down |
| A slow disk | Six failovers; back in 31 s | The box writes its map again and again, and its probation waits while that takes over 0.25 s | One; back in 2 s |
| A lossy box | Two or three failovers; back in 31 s | Probation waits while half of its links miss four echoes, and begins at 2 s | One; back in 5 s |
| Two lossy boxes of four | Five failovers | The same | Four at most |

A failed trial only holds up probation, and only for two minutes. At first a slow trial write counted as a stall, and then the box was not let in even when it was the third that was needed.
With a probation of 0.5 s, and more than half of the links late, the lossy box still came back in 12 runs of 16.

Two other measures of overload failed. The rise of the stall limit delayed real deaths just after a start of 45 boxes, on one seed.
The median box's stall, with no memory, let sound boxes go in all 48 runs.

A box that lost 5% of its packets was on some seeds always taken for silent, and so had no trial and came back five times in 20 s. A second silence now brings the trial of its links too. That alone
did not cure it, as half of its links were seldom late at once, so two late links now fail the trial.

**Wrong guess:** that the sound boxes went for their stalls, and needed a longer limit where a verdict costs a copy. In the two runs that we traced, every one of them was `silent`.

**Not cured:** with no spare, a lane that is busy for 1.8 s is still replaced. Reports do not tell a busy lane from a stuck one, and a stuck one must be hidden within a second.

## What longer runs found

| Finding | Cause | Change |
|---|---|---|
| Twenty kills at full size, after the journals had been trimmed, took 12 sound boxes down. Short runs had taken none | A restarted lane copies its 40 shards' logs into memory, in turns of 0.1 to 0.75 s. It was taken down for that, let in, and taken down again | `47969b8`: such a box is left alone for 15 s unless a shard relies on it, and is handed no shard until its whole lane has loaded |
| `two_sick` broke the 5 s in five runs of eight with a spare, and in none of three without | Read from the code: on a noisy fleet every verdict on a silence waited 0.8 s, and each shorter silence excused the box's stalls. A box that lost half its packets met neither limit | `42fcc9a`: the verdict waits only for a box that no shard relies on, and a silence with no verdict excuses nothing |

We had measured only short runs until then, and wrongly took them for the steady state. The long turns themselves remain: a lane should load its journal in pieces, as a node
saves a snapshot.

Letting the other end stand in did not cure the blame for a link that loses only large packets: waits of 6.2 and 6.3 s were seen afterwards, where 0.4.0 had 3.6 s at most. So dropping
its padded heartbeats was a mistake, and they are back in a smaller form. A lane pads them only while one of its links has lately stalled and moved again. With that rule the same two seeds of `long_sickness` waited 1.4
and 2.6 s, in one run each. The padding was first a field of the heartbeat. That one byte changed the simulator's timing, and the story in which every box is slow then took a box down on 2 seeds of 10: the first
box to stall can pass the limit before the others show theirs. A frame of its own leaves ordinary packets as they were, but that weakness is still there.

[The last check](checking-0.5.0.md) found two more waits of over 5 s, and the cure of one brought that weakness back.

| Finding | Cause, from the logs | Change |
|---|---|---|
| `long_sickness`, seed 205: 6.4 s with one fault | Two links of a box that lost large packets stalled from the start, and never moved again, so nothing was padded. The two sound ends had more strikes and were blamed | A lane pads during any stall, so all of the sick box's links stall before the first verdict |
| `two_sick --spares 0`, seed 101: 7.7 s | A box with a stuck disk was excused for taking a copy, because two boxes had lately been set aside. One of them was back already | Only boxes that are still out count |
| Every box being slow took one down, on one of CI's seeds | The limit came from stalls that were going on at one moment | It also counts each lane's longest stall of the last two seconds |

## What is left

| Where | Rules |
|---|---|
| A lane | A partner is missed when it is late and its box answers no ping. It is missed after a second if the box does answer. Patience follows the middle partner's lateness. A lane's own stalls count against nobody. A link's stalls add up. A shard that keeps changing primaries doubles its waits |
| The coordinator, on silence | Several neighbours accuse a box. Nobody has heard of it. The verdict waits longer on a noisy or slow fleet. A majority must have reported first |
| The coordinator, on stalls | A disk or lane is over the limit, or a link over twice that. The limit is two to three times what two faulty boxes cannot explain, with a cap. A silence or a return explains earlier stalls. The end with more stalled links is blamed. Three boxes are always kept. A box that takes a copy is spared once two have been set aside, or one if no commit needs it. Probation doubles, and waits for a trial of the disk or the links |

That is about 20 rules and 30 constants. Before the changes of the last section they took 835 lines, where the files that they replaced had 989, so the gain is in cases far more than in length.
