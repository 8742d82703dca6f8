# Patience: failing over only where it helps

This describes 0.4.0. [Another design](busy-or-dead.md) has replaced it.

**Problem.** Sound boxes were taken down for being slow, and each such failover started more copying on boxes that were
already busy. On [separate machines](separate-machines.md) one loss became a chain of twelve, with waits of 42 s, and an
overloaded cluster of 400 took down 184. A [200 MB process](real-faults.md#the-check-repeated) was handed on 24 times.

The jury then had one exception for each incident: more than two slow boxes, an unborn shard, a lagging lane during a copy.
Each bought the same 3 s, after which every slow box fell at once. An overload lasts longer than that.

## Options

| Option | Verdict (reasoned) |
|---|---|
| Longer limits | A stuck disk must be hidden in 1 s, and any fixed limit is passed by enough overload |
| No failover for slowness during a repair | A stuck disk can be what stops the repair, and two faults must be hidden in 5 s |
| A budget of failovers for each minute | Spent on the first wrong ones, and then missing for a real fault |
| Have lanes report progress from inside long turns | Every long loop must remember to, and a page fault or a wait for a processor cannot |
| **Ask whether a failover can cure it** | Chosen. It cures a box that has stopped while the others are well |

## The rule

**Only two boxes are faulty, so the third worst is sound.** Each stall is an edge between two boxes, or from a box to
itself. Take away the two boxes that leave the shortest longest edge; that edge is what sound boxes suffer. A stall must
last three times as long as the worst such edge of the last 2 s. Choosing the two greedily can pick a sound box that waits
for both culprits, so the choice is exact: one end of the longest edge must go, which leaves four cases.

**Work is not a stop.** When a lane's report is 150 ms late, the control thread reads the lane thread's state from
`/proc`. Running, or waiting for a processor, is work. A frozen disk or a deadlock is not.

| The trouble | Counts after |
|---|---|
| A disk or lane has stopped; links to several boxes have; one link has | 0.45 s; 0.6 s; 1.5 s |
| The lane is running. Or it has stopped, but the box was copying or many boxes' nodes lag | 2 s |
| Both; or two other boxes have fallen since every shard last had three copies; or a shard is unborn | 15 s |

The last row is what ends a chain: the promise covers two faults, so a third may wait. At 15 s, links cost two boxes at
most and then the count starts again. While half the boxes are stuck, no time counts.

**Silence** gets the same treatment twice. An observer waits for three times the lateness that it, or its third worst
link, has shown again and again, up to 1 s. The jury adds what sound boxes suffer beyond 300 ms, up to 2 s.

## Slow disks

Patience was granted to each stall by itself, and that left three holes. Adding a slow disk to the simulator's faults showed the first
in 8 of 15,096 seeds, with waits of up to 9.7 s. Real processes showed the others.

| Hole | Cure |
|---|---|
| Syncs of 1 s dragged out the copying that excused them, for as long as the fault lasted | Slow syncs in a row share one excuse of 1.5 s |
| Syncs of 0.35 s never reached the limit, and every hop through that box took up to 0.7 s | Syncs of 0.3 s count too, if sound boxes wait under a third as long |
| A disk of 0.7 s a sync was let back in four times in 40 s | A box that is down for its disk keeps writing the map, and stays out while that is slow |

A box's rest after copying also excused its disk, though by then every copy is synced. One seed stuck a third disk at the moment that the
repair of two ended, and its 2 s made an acknowledgement wait 5.06 s. The rest now excuses only lanes and links. Pauses that follow one another
with no gap still add up, and no tuning can prevent that.

Keeping a slow disk out went too far, as one seed in a million showed. A recovery asked only keepers that were up, so **a blackout followed by one
slow disk stopped the cluster for as long as the disk was slow**; so did a death among four boxes. Such a box now gives its files while it is out,
and is let in when fewer than three serve. Letting it in for the recovery too was rejected (reasoned): the jury would take it out again at once.
At first such recoveries took up no turn to fetch, in case the box never answered. So nothing limited them, and one simulated lane held the files of
64 shards at once. Four turns for all of them let a disk that had stuck for good starve 52 shards that did not need it. Each set of boxes that are
out now has four.

The price is that a lone box whose disk really is saturated by copies for 1.5 s is taken out.

The first version (`aa785aa`) had the coordinator watch for such runs, and one slow sync was enough against a disk that had failed before.
It sampled too rarely to see most syncs of 0.35 s. A box that had just entered the council knew of no run, and let the slow disk back in.
And one sync of 0.33 s in every five seconds kept a box out for good. Each box now watches its own syncs, and it takes two in a row.

## Measured

One machine of 32 cores, one run each.

| Run | Needless failovers | Other |
|---|---|---|
| 100 boxes of one node at 500,000 messages a second, beside builds. The median wait was 1.4 s | 0; about 10 before, in another run | The real death took 2.1 s to condemn, not 0.2 |
| Full size with 1 KiB states, two kills and rejoins | 0 | New map after 164 and 191 ms |
| Large state, one kill, at `4b98e3a` | 0; 8 before | Longest wait 0.39 s. Copying had been made gentler too, so the credit is shared |
| Seven small boxes: a frozen file system; a pause; a cut | 0 | Longest waits of 0.62, 0.20 and 0.18 s |
| Twelve boxes at 400,000 messages a second, a one-way cut | 0 | New map after 0.26 s, longest wait 0.57 s |
| The same with 5% loss | 0 | Longest wait 1.49 s |

The lossy box stays, since no stall of its lasts 0.6 s and a box with brief hiccups would look the same. Its long waits
were the 200, 400 and 800 ms of TCP's retransmissions to consoles. The client port now has a floor of 50 ms and no
doubling, and the longest wait was then 0.45 s.

## What it costs

- A death in an overloaded cluster is found in up to 3 s.
- Three boxes that stick at once look like a common cause, and stay for 15 s.
- A lane that spins for ever while its box copies stays for 15 s.

## Wrong guesses

- **That a lane which is not running is stuck.** In a full-size run that was seconds behind, the first version took down
  two boxes as `stuck lane`. Its log did not say for how long, so blocking on a saturated machine is only the likeliest
  cause. Lagging nodes now count as overload, and the log gives each verdict's evidence.
- **That one long gap shows overload.** A box that had been cut off for 0.7 s saw it on every link, and then took a second
  to accuse two dead partners. The jury blamed it for waiting on them. Lateness now at most doubles with each heartbeat,
  and a box is never blamed for awaiting one that has not reported since.
- **That a box which is out looks well only if it is.** On a real machine, a disk capped at 10 operations a second was taken
  out in 0.46 s and let back 3 s later, since with no shards it wrote nothing. Copying then excused its syncs of up to 1 s for
  17 s, and waits reached 11.4 s. A disk that has lately failed now gets no such excuse, and each return takes twice as long.
- **That after a pause of its own, the coordinator should distrust every stall.** One that paused once a second never let a stuck disk's stall
  grow. Over 16 seeds of that story the disk was found in up to 5.6 s, and now in 3.4. We first blamed the factor of three, and changed it to no effect.
- **That a slow box is always better than too few.** With three serving and a well box on probation, a stuck one was never taken out, and
  waits lasted as long as its fault: 9.4 s in a soak. Boxes on probation now count, and are let in as it goes.
- **That probation could end by the clock.** A box that had died 75 ms before was let in and given shards. It now ends only with a report.
- **2.5 s for the middle row.** A second fault in a repair, and then a slow link for the copy, came to 5.04 s in the simulator.
- **That strained boxes should take no moves.** A returning box may be what relieves them, so they only rest longer.
