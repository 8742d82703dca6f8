# What the simulator found

**Design.** One process type emits a hash-chained note of every event, so a run is judged by what its clients saw, and
the checker knows nothing of the protocol. Looking into logs and disks would catch some bugs in fewer seeds, but would
restate the rules that it is meant to test (reasoned). Only the map's changes are checked from inside.

| Commit | Seeds | Result |
|---|---|---|
| ba718c3, with looser checks | 100,000 from 1,000,000 | Clean, after two runs that each failed once |
| Between these, with the checks below | 100,000 from 1,000,000, then 150,000 from 2,000,000 | 3 and 5 failed |
| The cures of those | 150,000 from 3,000,000; 27 of 1,000 nodes; 9 of 400 boxes | Clean |
| 07f5a76 | 100,000 from 4,000,000 | One failed: a sound box was taken down for half a second |
| **be6a056**, which cures that | The same 100,000 | Clean: 559,530 simulated seconds in 247 s on 10 threads. The longest promised wait is 4.3 s, up from 3.3 s |

Most new batches have found something. In [the largest](#millions-of-seeds), about one seed in 500,000 failed. [Credits then raised that to one in 1,450](#with-spares-and-the-lean-path), by one bug.

## Findings

None of these was a wrong answer. All but one are of liveness.

| Finding | Cure |
|---|---|
| One swap marked a joiner complete and promoted it, so no stored map had it complete first | A rejoin waits one swap |
| A cut between two boxes that share no shard stalled their messages for as long as it lasted | Lanes ping the peers that they send to |
| A flood of inputs starved reads and subscriptions, which were turned away with it | Only inputs are refused at the first bound |
| A swap was made but its answer lost, and no box ever learnt of the map | The proposer swaps until it knows |
| A box just readmitted was condemned by its own stale stalls | Stalls count from the last change of any box |
| After a park, a snapshot made the primary forget its verdict and give up a sound backup. One more fault then stopped the shard | It remembers the latest verdict |
| A node that froze just as it was told to lead had no lag, and was never restarted | That order counts as lag |
| One long retransmission got the sound end of a lossy link taken down | See [detection.md](detection.md) |

It missed three bugs that real processes showed: a refused change that a standby coordinator granted later, a double
failover on a quick restart, and slow detection with many boxes down. It had no check for any of them. Each is now a story.

## A later round

New seeds, run while [patience](patience.md) was being written, found these.

| Finding | Cure |
|---|---|
| Two boxes were cut off together for just over a second. On their return each was the only observer that the other had heard of, so two accusers were enough, and three sound boxes fell | Accusers are counted against every observer that serves |
| That cure left out a box on probation, so two deaf boxes were most of the other three observers | One that is heard counts too |
| Every box died before any had synced the first map, and the simulator's stand-in for etcd never founded again | It now does, as the real one always did |
| A box was blamed for waiting on two dead ones, and a shard lost its last live copy for 6 s | Nobody is blamed for awaiting a box that has not reported since |
| A disk stuck during a repair, and the next copy went over a slow link: 5.04 s | Such a disk gets 2 s, not 2.5 |
| A new box had read only its own wrong clock and one other, and dated a shard's first events 23 minutes early | It gets no shard until it has read three, or for 2 s |

At 4b98e3a, with all these cures, 318,054 new seeds from 9,000,000 were clean, as were six of 1,000 nodes and two of 400
boxes. The batches before it had failed one to three times each, so a rarer fault may well remain.

### Two independent batches

At 63072c0, 100,000 new seeds from 72,000,000 gave no wrong answer, and **one broke the 5 s**. (29,688 more, from 71,000,000,
were clean on the same code.) In seed 72081220 a box died as its successor's links slowed to a round trip of 120 ms, and an
acknowledgement waited 10.2 s for the third copy. A download keeps one request in flight, and this seed shrinks a chunk to
2 KiB, so 161 KB took some 80 round trips.

Since 5e1a835 a chunk may grow to 16 times that setting, and the unchanged seed waits 0.64 s. That raises the simulator's
largest chunk 16 times but the real one only 4; with 4 times, the seed waited 0.61 s. A download still keeps one request in
flight, so a lane copies at most 16 MiB in each round trip.

At 9f6b268, 56,786 new seeds were clean. At 2159434, 100,000 new seeds from 73,000,000 were clean, with a longest promised wait of 3.6 s. They too reach 40 rare paths, and
miss the same seven.

### Slow disks and narrow links

0.3.0 added these faults, and congested links. They found that [a slow disk was excused without end](patience.md#slow-disks). Two parts of the
new faults were themselves changed after seeds had failed, and a second reader checked both:

| Change | Why | The reader's verdict |
|---|---|---|
| A slow disk on windows of 750 bytes is excused the 5 s | A sync of 0.17 s for each 750 bytes carries less than the load | Too wide, as it covered disks that must be taken out. Now only those under 0.35 s |
| A link's delay does not count as congestion | 77 ms of delay made a link look full for good, and the log waited 6.4 s | Right: the real test counts queued bytes |

### Millions of seeds

The code of `73557e2` passed 100,000 seeds from 132,000,000, and that took under a minute. So we went on, and the rarer faults came out.

| Code | Seeds, and from | Failed |
|---|---|---|
| `73557e2` | 155,000 from 133,000,000 | Five waits of 5.1 to 9.4 s, and then a crash of the test |
| A draft of `0f510d8` | 500,000 from the same | None |
| `0f510d8` | 1,000,000 from 140,000,000 | One wait of 14 s |
| `367b309` | 700,000 from 150,000,000 | One sound box taken down |
| `1bb60df` | 500,000 from 160,000,000 | One wait of 6.1 s, and one sound box |
| `033d21c` | 500,000 from 170,000,000 | One sound box, at the 448,845th. The longest promised wait is 4.6 s |
| `033d21c` | 24 of 1,000 nodes, and 8 of 400 boxes | None |
| `db7f85f`, which also loses 15% of packets at times | 60,000 from 180,000,000 | One wait of 5.9 s |
| `3b2be87` | 200,000 from the same | None |
| `dd83edb` | 100,000 from 181,000,000, and 500,000 from 182,000,000 | None. The longest promised wait is 4.5 s |
| `dd83edb` | 24 of 1,000 nodes, and 8 of 400 boxes | None |

| Seed | Finding | Cure |
|---|---|---|
| 133155644 | **A loss.** A blackout undid an operator's confirmed change | [It is confirmed from three disks](confirming-changes.md) |
| 140960574 | A recovery waited for a slow disk to become quick | [That box gives its files while it is out](patience.md#slow-disks) |
| 133105922 | A third box stuck as the repair of two ended, and the pauses added up | Its wait is shorter. The seed now goes another way, and such chains remain possible |
| Four more of the first row | The test counted two boxes while a third's slow sync was still running | The test, as below |
| 150008685 | A stall from before a restart was held against the partner | It counts from the box's return |
| 160313038 | A box that waited on two slow disks was blamed | Nobody is blamed for that |
| 160308867 | All three disks of a shard were bad: flipped bits, stuck and empty. The test had forgotten the first, which lay unnoticed | **None.** The wait is right, and counting such damage for good would excuse too much |
| 170448844 | A box was cut off from three others while the map store was down. Both ended at once, it coordinated, and a partner was out for 36 ms | **None.** One stalled link does not show which end is at fault |
| 180019558 | The backlog of a 6 s outage took 12 s to work off. It looked like too small a window, but most of the log was refused inputs: the open entry did not count towards their limit, so they filled the room for messages, whose senders then stayed pressed | It counts. The backlog takes under 2 s |

**The test was changed** in `0f510d8`: a slow disk counts as faulty until its last slow sync has ended, and for the 300 ms that every fault gets. A
second reader agreed, and found that faults and timing were unchanged over 12,000 seeds. In 1.4% of them more time is excused, and 1.2% of those that checked
for sound boxes no longer do. One of the four, 133012564, passes only by the 300 ms: its disk was taken out 0.2 s after it had healed, as two other boxes failed.

That reader also found one seed in 12,000 that did not replay exactly. The runtime knew a slow process by its address, which the allocator could give
to another. It now uses the name.

### With spares and the lean path

At 1f23d70, 11 of 15,916 seeds from 500,000 failed, and 29 of the next 43,241. At cc7fa42, before those changes, one of 8,214 did. The gate's seeds found none of them. **None was a loss or a wrong answer,** and they had three causes.

| Seeds | What the checker said | Cause | Cure |
|---|---|---|---|
| 501036, 503724, 504360; 505392, 507552, 507996, 508548, 509340; and 27 later ones | Inputs were never applied, or waited up to 24 s | A paced process turns inputs away until its next tick. A primary logged a tick only if its tail had room when the alarm rang, but held inputs took that room after every commit. They were turned away, and came again | An owed tick gets the first room. This alone cured all 35. Story: `HeldInputs.LeaveRoomForTheTickThatTheirProcessAwaits` |
| 510923, 500791, 507001, 548717 | A consumer's stream was reset, or the cluster never became healthy | A damaged disk had a hole among entries that never committed, so the test's operator ran `recover`. That lost nothing, and the reset was the one that follows any recovery. In 500791 and 507001 the test gave up after one refused `recover` | [The shard goes on by itself](bugs/hole-among-uncommitted-entries.md), which alone cured all four. The seeds have no operator any more |
| 526622, and later 607030 | A message waited 6 and 13 s | A box with a stuck disk was excused as harmless, since it was taking a split's copy and no shard relied on it. But it led shards, and could save no map | A primary with a stuck disk hands over. Both seeds had moved by then. Story: `SickBoxes.AStuckDiskGivesUpItsPrimariesThoughItIsNotBlamed` |

**Wrong guesses.** Spares were the suspect, and 501036 seemed to stop at a change from four members to three. Neither had a part. All 35 seeds of the first row divide by four, which draws a slow process and an allowance of one input, and 34 are contests.

### With sites

| Code | Seeds, and from | Failed |
|---|---|---|
| The first two cures above | 22,488 from 600,000 | 607030 |
| Those, and the cure for [a slow disk in a blackout](bugs/slow-disk-prolongs-a-blackout.md) | 8,035 from 700,000 | None |
| With cold processes, and 10 to 25 ms between zones | 21,990 from 800,000 | In 15 a shard never went back to its home. In 820888 the sound end of a lossy link was replaced |

In those 15 the home box was further away than the three members that commit, and a consumer kept polling. The home then always looked late, since the seeds had shrunk a timeout below its round trip.
The default timeouts do the same at 70 ms, so the product was changed and the seeds were not. A partner's best round trip to another zone no longer counts as lateness. Story: `FarBox.IsHandedItsShardsBackUnderLoad`.

Two of the next 37,301 seeds failed, from 900,000 at fee01ab. So did two of 30,000 from 1,200,000 at 0b0ae47.

| Seed | Finding | Cure |
|---|---|---|
| 929375 | **A stop for good.** After a blackout a split went ahead while only the parent's fourth member was complete. The child had its first three, so none could get a half, and the parent could give its joiners no snapshot | A child prefers its parent's complete members. Test: `ChildPlacement` |
| 1205380 | Every disk was slower than the seed's shrunken timeout. The home box counted as late whenever it answered last, and never got its shard back | It must be seen behind at two sweeps. Story: `HomeBox` |
| 902842 | A timer waited 7.2 s in the backlog of two outages in a row, 13 s in all, on windows of 750 bytes | **None.** The test excuses each outage for as long again, and those times overlap. It was left as strict |
| 1229001 | A copy differed from its primary, in a seed whose copies time their handlers differently. It was [the false alert of a new primary](slow-handlers.md) | That primary is loaded again, which alone cures this seed |

One of 11,998 seeds failed from 1,300,000 at 9862574, one of 9,328 from 2,000,000 at a129a7a, and two of 18,922 from 3,000,000 at 8e7a26b.

| Seed | Finding | Cure |
|---|---|---|
| 1303778 | An acknowledgement waited 18 s. A far box needed copy after copy, and the room for snapshots always went to the shards that the lane looked at first | Copies that clients wait for take turns (`log/snapshot_line.hpp`) |
| 2009068 | One waited 11 s. A child's copy was to wait 0.5 s for its half and then fetch a snapshot. But the log kept outrunning its idle node, and each reload began the wait anew | The wait goes on through a reload |
| 3014449 | **A split never ended,** for the same reason. The child also held the turn to read, which its parent needed to make the half | The same, which alone cures this seed. Such a child now holds no turn either |
| 3007449 | A false alert that a copy differed. The digests were logged before the last piece of a long transcript, so a backup that had run ahead of it was judged by them | Notes wait behind such a transcript |

One of the next 37,644 failed, from 3,100,000: [a sound box was blamed for a lossy link](standing-aside.md#what-is-left).

## Checks that had been loosened

Three checks were switched off where seeds failed them. A second look, independent of those changes, found each gap too wide.

| Case | Was excused | Is excused | Why that much |
|---|---|---|---|
| Windows of 750 bytes under a heavy load | The whole run | While a link is slow or an outage is excused, and for as long again | 750 bytes for each 200 ms round trip is less than the load. In one seed, the backlog of a 22 s outage took 9 s to work off |
| The map store is down | Until the cluster was healthy; and sound boxes could be taken down | Only the outage itself | No failover can be made in it |
| Frames vanish with no broken link | Until 8 s after it was healthy; and likewise | Only while they vanish | TLS over TCP cannot do this, and any number of retries may be lost. With no excuse, a few seeds in 100,000 waited over 6 s |

An excused time also used to wipe out the part of a wait before it, which now counts. The check of sound boxes stays on in all
three cases, and a seed fails if a copy is given up over a fault that all share. With these checks, and more variety, seeds found:

| Finding | Cure |
|---|---|
| **A wrong state.** A shard whose birth was begun again kept the first attempt's snapshot. Loaded after a park, it gave the primary another random seed than its backups had. One seed in 150,000 | A birth drops the shard's files |
| A former primary reported a fault on an entry that was then replaced, and lost its sound copy | Only committed faults are reported |
| A late report of a fault outlived two verdicts, likewise | A report counts only if its sender knew every verdict |
| A disk stuck while a primary was being loaded. No write was in flight, so nothing showed it | The primary logs a Tick meanwhile |
| A box restarted while the map store was down, and its partner was blamed for the stall | A restarted box explains its stalls |
| A box was cut off while the map store was down. When both came back, its partner was blamed | Silence explains a stall up to its end |
| The partner of a box that lost frames was taken down, probably for four lost pings | An overdue ping is repeated every 100 ms |
| One damaged chunk began a whole copy again, for 12 s | Each chunk has a checksum |
| Outputs and entries shared one bound, which starved inputs on a slow link: 37 of 300 such runs waited over 5 s | Outputs have their own, twice as wide: 0 of 300 |
| A paced process on a slow node got one slice a turn, and its timer waited 19 s | An overdue slice begins with any entry |

Subscriptions are now renewed every 3 s, not 5, since only a renewal finds a lost last record (reasoned).

### Tests that were changed for 0.2.0

| Test | As strict as before? | Now |
|---|---|---|
| Twenty kills and rejoins | No. It came to wait out each probation, so no box was killed during one | A second story does that, and counts the failovers exactly. The first checks that its kills do fall among moves |
| Lanes agree on the beat | Yes: one sample moved with the release step | It samples both sides of that step |
| A lane may run or block for 1.8 s, not 2 | Yes. The product's patience fell from 2.5 s to 2, and the story's upper bound fell with it | |
| The overload stories, which are new | All were excused the 5 s | The one with a single slow box is not. The two of `Chains` still are, though just two boxes are affected at first: they show where the promise ends |
| The map store is founded afresh if no box has a map | Yes. If a box had acted on a lost map, the history would show it | |
| `OnlyOnReplay` waits for health after its power cut | Yes. No check was dropped, and a shard that never recovers fails that wait | |
| [Spilling](spilling.md) levels memory off | No. With 2 MB bursts to a stopped shard it still fails: 164 MiB over waves 4 to 6, where 112 are allowed | See below |

That growth does end. Over twenty such waves, memory was 965 MiB after the sixth and 1,091 after the last, while the disks went
from 357 to 1,874. So a test of 2 MB bursts was added with the same bound, but ten waves, a number chosen after that run. It
measured 44 MiB over its last three. After delivery the boxes held 1.6 to 2.5 GB, which no test bounds.

## Failures that were the test's

- One seed stopped messages at a lower bound than inputs, which no real setting does, and inputs crowded them out for
  good. Bounds now shrink together. It shows a real weakness, though: after one input is turned away, those behind it
  are still logged, only to be answered "gap", so overload wastes much of what capacity there is.
- A damaged disk can show a hole among entries that never committed. The shard stopped, and the test played the
  operator. That was the system's fault after all, and [is cured](bugs/hole-among-uncommitted-entries.md).
- A `resume` that was refused because nothing was parked yet could be repeated by the gateway and take effect later. The
  test was made to look first, but the fault was the system's: a refusal is now remembered.
- The story of twenty first messages demanded "saved" of every client. Three left a box that was still joining and sent again,
  and rightly heard "duplicate" with the first reply. Only a client that has reconnected may hear that, and the events are now counted too.

## Planted bugs

They are now [switches](restating-the-stories.md#planted-bugs). Until 0.4.0 a script patched each in and ran the same seeds, until 20 had failed or 2,000 had run. All twelve were caught at the first try,
at be6a056, and again at `033d21c` and `dd83edb`. The counts are from 63072c0:

| Bug | Failed seeds | First sign |
|---|---|---|
| Output released one entry early | 20 of 356 | A record does not follow from the one before |
| Commit on two of three | Among the first | An invariant of the log |
| No epoch check | 20 of 839 | A copy differs from its primary |
| No epoch check on answers only | 17 of 2,000 | The cluster never heals |
| No sync | 20 of 1,475 | A copy on a sound disk is damaged |
| An incomplete copy promoted | 27 of 218 | The rules of the map |
| An old copy promoted in recovery | 20 of 2,000 | A record does not follow from the one before |
| Producers left out of a snapshot | 27 of 39 | A copy differs from its primary |
| Channels left out of a snapshot | 20 of 825 | A timer never fires |
| Confirmation before commit | 20 of 1,006 | Fewer messages arrive than were sent |
| Seed not logged | 27 of 27 | A copy differs from its primary |
| Timer not logged | 27 of 30 | A record does not follow from the one before |

## Rare paths

At `dd83edb` the 500,000 seeds reach 43 of the 50 marked branches.

| Path | Times |
|---|---|
| A backlog spills to disk | 4,463,026 |
| A message of another version is converted | 773,276 |
| A shard recovered from disks | 427,565 |
| A slow copy is given to other boxes | 304,452 |
| A process parked | 200,634 |
| A slow process is paced | 117,512 |
| A log cut | 79,394 |
| A former primary discards its state | 44,920 |
| A transfer fails its checksum | 9,466 |
| A box is blamed for losing packets | 4,014 |
| Many boxes are slow at once | 3,117 |
| A joiner catches up from its journal | 2,824 |
| A message switches a shard's code | 1,964 |
| Recovery finds a hole | 41 |

Four more need code that misbehaves, and each has a story in `user_code_test.cpp`: a diverged copy, a fault on one copy only,
parking by a deploy, and parking at a quota. The last three are in the upkeep of etcd, which is not simulated.
Packing an idle process is not marked, so these counts say nothing of it; [`long_idle`](real-faults.md) tries it on real boxes.
