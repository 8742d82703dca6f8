# Real faults, judged from the clients' record

The simulator runs the cores, but not the threads, sockets, disks, etcd or gateways around them, and it shares its
authors' idea of the protocol. `tests/faults` was written from the design and the manual, without reading `src/`.

**In short.** No run has given a wrong answer. [The first check of "any three of four"](#the-check-of-any-three-of-four) passed 49 of 53 scenarios at `96c298b`.
**The other four broke the 5 s**, with a box that loses packets or at the start of an overload. [After two cures](#after-the-cures) each kept the 5 s, but
**in one run of `overload` the use of disk kept growing**.

For 0.4.0, [three soaks of an hour and all 36 scenarios](#the-check-of-040) passed, with a longest wait of 3.24 s.
Both runs that had failed the 5 s before it now have cures: [kept seats](etcd-seats.md#a-silent-seat-is-kept-but-only-briefly) and [lossy boxes](lossy-boxes.md).
**Recovery from a blackout with a slow disk is still slow**, at up to 45 s in this check.

## How a record can prove one execution

| Option | Verdict |
|---|---|
| Compare final totals | Misses an output that was seen and then taken back, and a loss that a double hides (reasoned) |
| Search for a linearization of opaque operations | Exponential on busy keys, and blind to messages and timers (reasoned) |
| **Have every step emit its cause, its effect and a running digest** | Chosen. The order is given, so each rule is a pass over the record |

A step's digest covers the time, the random draw and the digest of the step that caused it. If a failover loses a step
that anyone has seen, whether a client or another process, its replacement draws differently, and the chain breaks.
`checker_test.py` tells the checker some thirty lies, and demands that the right rule rejects each.

The driver is Python with only the standard library, so it needs no build and shares no code with the gateway. It runs as
process 1 of new user, network, mount and PID namespaces: it needs no root, and however it ends, nothing is left behind.

## What it found

No run has shown a lost, doubled, reordered or contradicted answer. The faults found were in the 5 s, or in resuming at all: these
two, one in [the repeat](#the-check-repeated), [slow copies](slow-copies.md), [too few seats](etcd-seats.md),
[a stuck box among three](patience.md#wrong-guesses) and [a founding that never began](refounding-etcd.md).

| Finding | Before | After the fix |
|---|---|---|
| When every clock stepped forward, open streams fell silent. Their leases ran on the logged clock | 3.8 to 5.1 s | No wait beyond a client's 1 s timeout for a paused box |
| A flooded process held up strangers. Whoever sent one message to its shard was pressed: 19 of 32 walkers | 14.8 and 15.6 s | 0.73 s, with a kill in the same run |

When most clocks stepped back, the logged clock stood still until they caught up, and no timer fired. The `clocks` scenario
failed on that, and for a while excused it. The clock [now runs on](clock-steps.md), and the scenario excuses nothing.

## The first runs

All on one machine of 32 cores that was busy with other work (load 25 to 110), with five to seven boxes of two nodes.

| Run | Result |
|---|---|
| The short set at 22373ea, two at a time | Passed in 156 s |
| The short set under ASan and UBSan, at a291140 | No report from either. Only `clocks` failed, for the leases above |
| The other ten scenarios, at f22aa49 or 22373ea | Each passed, with longest waits of 0.7 to 4.0 s. `overload` passed twice and failed once, and `slow_reader` failed once, as below |
| Seeds 2, 3, 5 and 8 of `soak`, 4 to 6 minutes each | Passed: 169,000 inputs, 699,000 steps, longest wait 3.06 s |
| Seeds 4 and 6 | Failed the 5 s through faults of the driver, as below. Seed 6 passed on a later commit, with the client mended |

**Open:** `overload --seed 8` had one wait of 5.10 s. The machine slowed for some seconds, in which the driver was held up
by 1.5 s and the C++ client waited 2.4 s. It was a batch of twelve inputs, of which eleven were applied within
0.1 s. The twelfth was not logged until its third try, which also met the scenario's kill. The driver's delays stretched
the first two tries, of 1 s each, over 4.4 s. The same seed passed when run again with tracing, at 1.08 s. Starving nodes
of CPU gives such waits at will: see [back-pressure.md](back-pressure.md).

Killing a box leaves its unsynced writes in the page cache, so **a missing sync would pass these scenarios**; cutting the
ends off files only imitates it. Delay is missing too, since the kernel had no `netem`. The same rules judge runs
[on separate machines](separate-machines.md), which have both. Slow and stuck disks came later, from `false_disk.cpp`, which does not reach etcd.

## The first long soaks

Five boxes of two nodes, at about 120 inputs a second. Both commits are older than the last fixes.

| | One hour: a291140, seed 7 | 39 minutes: 22373ea, seed 9 |
|---|---|---|
| Verdict | **Failed** `pauses_are_short`, and passed the other 11 rules | Passed all 12 |
| Inputs, steps, excused outages | 436,115; 1,851,790; 34 | 288,504; 1,225,706; 24 |
| Longest wait | **8.14 s** | 3.80 s |
| Memory of all boxes, median of each third | 623, 672, 722 MB | 880, 988, 957 MB |
| Disk, likewise | 599, 604, 605 MB | 622, 623, 621 MB |

The hour ran with the client's timeout bug, described below. A second analysis of its record bears that out as the cause.
The 38 late inputs were five HTTP requests, at two silent deaths. Each spent 5 to 7 s in a single try on a dead box, and
was saved within 0.04 s of reaching a live one. Over the whole hour the C++ client waited 2.12 s at most, a reader 2.23 s,
and a message or timer 2.46 s. The run still counts as failed.

Disk use was flat. Memory passed the test, which allows the last third 1.25 times the middle one, but **in the hour it was
not flat**: it rose by 50 MB from each third to the next, for reasons [found later](#memory-and-disk). The shorter soak shows no such trend. Neither
can show a slow leak inside a process, since each box was restarted about once a minute.

### The second hour

At 4b98e3a, seed 547953, at the usual pace, on a machine that was also building and running full-size benchmarks: 1,035,379 inputs,
4,155,483 steps and 32 excused outages. It **failed `pauses_are_short` once**, and passed the other 11 rules. Its clock steps had no
effect, because the library that fakes the clock had been left out of the copy that ran.

Five acknowledgements waited 5.2 to 5.6 s. One box began to lose 20% of its packets 0.4 s after it had been let back in, and another was
cut off five times in four seconds. They were released when the last shard had three copies again. The lossy box was the joiner (reasoned, since the logs do not
show it), and **nothing watched a copy that was slow**, only commits that were. `lossy_joiner` now brings that about at will, and failed seven
runs of eight on 0.2.0. Since 0.3.0 such a copy is [given to two other boxes](slow-copies.md).

Memory by thirds was 939, 981 and 1,047 MB, so it rose by about 50 MB a third again. Disk was 738, 741 and 744 MB.

## The check repeated

After the fixes the rules were compared with the design and the manual afresh, again without reading `src/`, and every
scenario was run with new seeds. [The manual](../docs/checking.md#what-these-rules-do-not-check) lists what no rule covers.

| Reviewed | Finding |
|---|---|
| The client's timeout fix | Sound. A wait still runs from the first try, so no timeout can hide a pause of the cluster's |
| `clocks` | It excused nothing any more, but put the clocks right after 7 s. They now stay back, through a failover |
| Reads | One could be turned away for any time without breaking a rule. Reads now count towards the 5 s |
| `overload`, `slow_reader` | Neither demands that an input is pushed back or that a gap occurs, so look for both in their output |

Each cell has a run's longest wait in seconds, and its seed. Those not marked passed. The machine's load was 35 to 230
for the first column, apart from seeds over 300, and 11 to 62 for the rest. The soaks ran at twice the usual pace, for four
and three minutes. The new `clocks` also passed with seed 1 at dfa39e8; seed 102 and the first soak, `overload` and
`slow_reader` ran before these changes to the checks.

| Scenario | dfa39e8 | 2bcd3f7 | 9522a92 |
|---|---|---|---|
| `bad_disks` | 0.36 (109) | 0.24 (201) | 0.33 (303) |
| `blackouts` | 0.12 (110) | 0.09 (203) | 0.04 (305) |
| `clocks` | 1.08 (102) | 1.07 (205) | 1.06 (307) |
| `crashes` | 2.43 (106) | 2.09 (202) | 2.46 (302) |
| `first_message` | 1.31 (112) |  | 1.17 (313) |
| `flapping` | 1.05 (115) |  | 0.82 (316) |
| `large_state` | **failed, 5.43** (104); 2.32 (321) | 1.79 (104) | 1.83 (301); 1.28 (104) |
| `overload` | 0.68 (101) | 1.28 (204) | 1.07 (306) |
| `partitions` | 1.66 (108) |  | 1.55 (308) |
| `pauses` | 1.12 (107) |  | 1.07 (309) |
| `probation` | 3.01 (116) |  | 1.10 (317) |
| `rebuild` | 2.17 (105) |  | 1.07 (311) |
| `recover` | 0.07 (111) |  | 0.04 (312) |
| `rolling_restart` | 2.43 (118) |  | 0.18 (319) |
| `sick_boxes` | 2.52 (117) |  | 1.13 (318) |
| `slow_reader` | 2.18 (103) |  | 1.06 (310) |
| `soak` | 2.44 (120) |  | 1.15 (304) |
| `split_brain` | 1.11 (114) |  | 1.14 (315) |
| `successors` | 2.10 (113) |  | 2.09 (314) |
| `large_state` on two cores | **failed, 11.42** (322); 4.42 (323); **failed, 13.90** (324) |  | 2.48 (322); 4.00 (323); 4.24 (324) |

**`large_state` found a real fault.** With seed 104 at dfa39e8, sound boxes were taken out as `stuck lane` 24 times, one
after another, as copies of the 200 MB process moved about. That went on for the two minutes after the last fault, so the
cluster never had all its boxes up, and memory rose from 3 to 6 GB. No answer was wrong. Later commits wait longer for a box
that is copying, and copy a snapshot fewer times.

The passes that followed proved little, since the old commit also passes on a quiet machine (seed 321). So both commits
were run three times with the whole cluster and its clients held to two cores, by `taskset`. That is the last row. The new
commit passed all three, in 41 s at most, but twice with a second or less to spare. It has not been run at a load of 100.

### Planted bugs

Four of `tests/planted` were built into real boxes at dfa39e8, for one scenario each. All four were caught.

| Bug | Scenario | Caught by |
|---|---|---|
| `output-one-entry-early` | `partitions` | `one_history`, `timers_and_clock`: a reader saw a step that was taken back |
| `seed-not-logged` | `crashes` | `one_history`, `nothing_stale`, `draws_are_fresh` and others |
| `producers-not-in-snapshot` | `crashes` | `answers_are_true`, `one_history` and others |
| `commit-on-two-of-three` | `crashes` | Hosts broke an invariant before the first fault, so this says nothing of the rules |

The second and third runs were stopped after three or four minutes, and their records judged as they stood.

## The check repeated for 0.2.0

The promises were compared with the rules once more, for what this version could break.

| Not checked until then | Now |
|---|---|
| No process lay idle, so none was packed for long | `long_idle` wakes them by input, repeat, timer and message: with two boxes dead, after a drain and after a blackout |
| No entry sent more than one parcel to a shard, and no spilled backlog met a blackout | `bursts` sends 20 MB from one event, three times, and waits until it sees the spill before the last two faults |
| Disk use left out the spill files, which have no name | They count, in `overload` and in a soak |

Every scenario was then played twice, five at a time, at a load of 30 to 65. **All forty runs passed all twelve rules**, over
315,140 inputs and 1,269,372 steps. `overload` did push back, and `slow_reader` did meet a gap. Each cell has the longest wait in
seconds, and the seed.

| Scenario | 592dec1 | 2159434 |
|---|---|---|
| `bad_disks` | 0.30 (516) | 0.66 (616) |
| `blackouts` | 0.08 (515) | 0.14 (615) |
| `bursts` | 2.20 (502) | 3.64 (602) |
| `clocks` | 1.12 (512) | 1.16 (612) |
| `crashes` | 2.06 (511) | 2.12 (611) |
| `first_message` | 1.15 (518) | 1.26 (618) |
| `flapping` | 0.74 (508) | 0.65 (608) |
| `large_state` | 0.39 (506) | 0.29 (606) |
| `long_idle` | 1.16 (501) | 1.19 (601) |
| `overload` | 1.90 (504) | 2.13 (604) |
| `partitions` | 1.75 (513) | 1.66 (613) |
| `pauses` | 1.12 (514) | 1.12 (614) |
| `probation` | 1.32 (505) | 1.22 (605) |
| `rebuild` | 1.13 (503) | 1.19 (603) |
| `recover` | 0.03 (520) | 0.11 (620) |
| `rolling_restart` | 0.22 (519) | 0.26 (619) |
| `sick_boxes` | 1.18 (510) | 1.27 (610) |
| `slow_reader` | 1.12 (509) | 1.10 (609) |
| `split_brain` | 1.10 (507) | 1.17 (607) |
| `successors` | 1.15 (517) | 1.30 (617) |

`bursts` has the least to spare in those two plays. A third, at 044a4e0, ran each scenario once with seeds 701 to 720, five at a
time, at a load of 54 to 72. **All twenty runs passed all twelve rules**, over 148,386 inputs and 602,132 steps. The longest waits
were 2.31 s in `crashes`, 2.26 s in `successors`, and 2.19 s in `bursts` and `partitions`. Again `overload` pushed back, and
`slow_reader` met a gap.

To see whether the new scenarios can fail, a bug was planted for each, in one run:

| Bug | Scenario | Result |
|---|---|---|
| `producers-not-in-snapshot` | `long_idle` | Caught: a sleeper applied a repeat, and the steady load broke two more rules |
| `channels-not-in-snapshot` | `bursts` | **Not caught.** It needs an unconfirmed send to be repeated to a copy loaded from a snapshot, which the run did not bring about (reasoned). The simulator catches it |

Packing cannot be seen from outside, so `long_idle` relies on the 30 s of [idle-processes.md](idle-processes.md). Only `sick_boxes`
and `rebuild` demand that no sound box is taken down.

## The check of any three of four

The promises were compared with the rules again, without reading `src/replication` or `src/cluster`. [The manual](../docs/checking.md#what-checks-each-promise)
has the result. Two checks were missing: that a number which is used for a second input is never acknowledged, and that most clients do not wait for a slow box.
Every client that sends clumsily now also reuses its number, which adds about two requests a second to all scenarios.

### Scenarios that were restated

Three scenarios failed at `d5ad2fc` only because they described the old mechanism. Their faults, durations and seeds are unchanged, and so is the 5 s.

| Scenario | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| `lossy_box`, 20 and 30% | The lossy box is down after 30 s, and there is exactly one failover | No other box is taken down. The median acknowledgement in the 30 s is within 0.2 s. All copying comes to at most twice that box's share of the ballast | One failover copied its share away, and its return copied it back. It was taken out to spare clients TCP's 0.2 s for a lost packet, which is now checked directly |
| `lossy_box`, 3% everywhere | No failover | No box's state changes | The same demand, put another way |
| `slow_disks`, the 40 s at 0.7 s a sync | One or two failovers | The same three things as for a lossy box | Two failovers allowed four copies of its share |
| `large_state` | With one backup dead and a slow copy, the status is not healthy | The same, on a cluster with `--spares 0` | With a spare there are still three copies. `no_wait_for_a_copy` covers that case, with nothing excused |

What is no longer bounded is how often a sick box itself goes out and in. The slow disk did so five times in 40 s at `d5ad2fc`, and in three later runs the boxes copied
78 to 87 MB where 102 to 122 were allowed. The lossy box caused 19 MB in one spell of eight, and none in the others.
The first two scenarios also wait until every shard has its spare, before and after the fault, so that they count all the copying.

### New scenarios, and whether they can fail

Five were also played against 0.4.0, with the driver's few uses of new options removed. Figures are the longest wait in seconds, with seed 1.

| Scenario | 0.4.0 | `96c298b` |
|---|---|---|
| `no_wait_for_a_copy` | **Failed**, 14.68 | 2.31 |
| `throws` | **Failed**, 28.70 | 1.08 |
| `long_computation` | **Failed**, 8.68 | 0.69 |
| `return_with_disk` | **Failed**: it held 192 MB, and had been sent 40 by the time that the status was healthy | It held 256 MB and was sent 0.9. At `d59add8`, before increments, it **failed** with 31 |
| `live_copies` | **Failed**: healthy, and new messages never arrived | Passed |
| `three_boxes`, `four_boxes`, `no_spares` | | 0.09, 1.13, 1.24 |
| `one_then_two`, `lagging_member`, `lost_zone` | | 2.25, 0.12, 1.36 |
| `heavy_handlers` | | 2.26 |
| `overloaded_rejoin` | | **Failed**, 5.24 |

**Wrong guess:** that a minute of computing is enough to make a reload slow. `long_computation` first passed on 0.4.0, at 0.46 s. The driver's journal of 4 MB brings
a snapshot so often that there is little to replay (reasoned), so that scenario now has the default 128 MB.

**Wrong guess:** that restored live copies always start by themselves. At `d59add8` four shards stopped and said that their disks left a hole, which is allowed, and the scenario waited for ever.
It now runs `tandem recover` as the status advises, and then demands every new message.

### What failed

The runs of `d5ad2fc` shared a 32-core machine at a load of 30 to 550. The others had eight-core virtual machines, with one to three runs on each, and the overloads alone.
In no failed run was the driver held up for more than 2.1 s, and in most for under 0.7 s, so these are not put down to a starved machine.
Each cell has the longest wait in seconds, for seed 1 unless others follow it. Bold ones failed.

| Scenario | `d5ad2fc` | `d59add8` | `0b5b74e` | `0740014` | `96c298b` | `95eee74` |
|---|---|---|---|---|---|---|
| `overload` | **6.54** | **8.17** | **5.67** | 4.21 | **5.35**, 4.65 | 3.12, **6.32** |
| `overloaded_rejoin` | | **5.54** | | 3.13 | **5.24** | **5.32** |
| `long_sickness` | **6.37** | | **6.38** | | **6.37**, **5.17** | |
| `lossy_joiner` | 1.77 | | | | **6.61** | 4.98 |
| `two_sick` | **5.99** | | 1.57 | | 4.91, **6.96**, 4.49 | |
| `lossy_link` | **8.90** | | 1.97 | | 1.18, 1.15, 1.66 | |
| `slow_joiner` | **5.25** | | 1.42, and again 1.43 | | 2.14, 2.21 | |
| `lossy_box` | 0.90 | **A sound box was taken down** | 1.44 | | 1.04, 1.06 | |

- **The start of an overload stalls a few shards.** In the three records that were studied, the walkers of about two shards got no acknowledgement for the first 5 to 8 s of the flood. In two of them there was no fault at that time.
  A few seconds later the C++ client's waits were back under 0.5 s. On the same machines 0.4.0 had 1.07 and 2.12 s, so this is new.
- **A box that loses only large packets is never taken down.** In `long_sickness` messages between shards were freed only by the end of the fault, so that wait has no bound.
  In `two_sick` with seed 2 a sound box was taken down twice in its place.
- **A box that loses half of its packets goes late.** In `lossy_joiner` another died at the same moment, so shards needed the lossy one, and it was taken down after 6 s.
  In `lossy_link` that took 9 s.
- In `slow_joiner` a disk of 1.5 s a sync was taken down 5 s after it became slow, while another box was dead. That did not recur, and no cure was aimed at it that the check knows of.

The other 31 scenarios that were played at `d5ad2fc` passed, and so did the other 49 at `96c298b`, where the longest waits were 4.91 s in `two_sick`, 3.18 in `steward_links` and 3.13 in `healed_cuts`.
Eleven older scenarios also passed with `--spares 0` at `d59add8`, `two_sick`, `lossy_joiner` and `slow_joiner` among them, within 3.38 s. No soak has been run on the new protocol.

### After the cures

These runs shared a 32-core machine at a load of 45 to 90. Each figure is the longest wait in seconds, for seed 1 and then seed 2.

| Commit | Its cure | Result |
|---|---|---|
| `08194c0` | A link's stalls add up | All passed: `long_sickness` 1.31 and 2.32, `two_sick` 3.27 and 3.17, `lossy_joiner` 2.14, `slow_joiner` 2.16, `lossy_box` 0.95, `sick_boxes` 1.09 |
| `fcb1ca8` | At most 4,096 letters are logged ahead of the primary's node | `overloaded_rejoin` passed at 1.17, and `overload` at 1.78. **With seed 2 `overload` failed**: it waited 4.21, and the boxes' disks held 1,119, 1,744 and 2,268 MB over the thirds of the flood, where the last may be a quarter above the middle |

The rule for links changed again between those two commits, and the first row was not played again.

## The check of 0.4.0

These runs are of `2746f83`, on machines like those of [the checks before](#the-check-repeated-for-030), under Linux 7.3.
[Seven machines](separate-machines.md#version-040-on-seven-machines) passed too.

### Three soaks

Each is `run.py soak --seconds 3600 --faults KIND`. **All three passed all twelve rules.** The first has the seed that
[failed before](#two-deaths-just-after-a-lossy-link), though a seed does not repeat the timing. Memory and disk are megabytes over all five boxes.

| Kind and seed | `hurried`, 461208599 | `hurried`, 853238572 | `spaced`, 705092570 |
|---|---|---|---|
| Inputs; steps | 870,279; 3,511,736 | 881,832; 3,553,244 | 914,559; 3,683,691 |
| Longest wait, s | 2.58, after two silent deaths | 2.59, after two silent deaths | 3.19, with 50% loss on one link |
| Excused outages, and their seconds in all | 53; 1,025 | 44; 941 | 33; 550 |
| Memory, by thirds | 864, 890, 886 | 823, 887, 882 | 946, 955, 968 |
| Hosts | 430, 439, 443 | 411, 451, 434 | 459, 482, 491 |
| Nodes | 181, 189, 196 | 182, 188, 189 | 211, 210, 208 |
| etcd | 252, 262, 247 | 230, 248, 260 | 276, 262, 268 |
| Slope over the last 40 minutes, for each hour: hosts, nodes, etcd | -17, +9, +18 | -49, -1, -43 | +13, -30, -34 |
| Disk, by thirds | 816, 841, 848 | 783, 829, 848 | 846, 843, 842 |

The last third is within 1.4% of the middle one in memory, and 2.3% in disk. The 5 s went unjudged for 15 to 28% of each hour.

### All 36 scenarios

**All passed all twelve rules** at the first try, one at a time, over 592,136 inputs and 2,391,744 steps. `overload` pushed back 12,655
inputs, and `slow_reader` met a gap. Each has its longest wait in seconds, and its seed, which was drawn at random.

| Scenario | Wait | Scenario | Wait | Scenario | Wait |
|---|---|---|---|---|---|
| `bad_disks` | 0.25 (463644129) | `large_state` | 0.64 (621099606) | `recover` | 0.05 (870449819) |
| `blackouts` | 0.06 (713729817) | `lone_learner` | 0.08 (552922257) | `rolling_restart` | 0.23 (568040826) |
| `bursts` | 3.13 (988567454) | `long_idle` | 1.12 (893295656) | `sick_boxes` | 1.17 (690680293) |
| `clocks` | 1.10 (203763285) | `long_sickness` | 2.12 (179238312) | `slow_disks` | 1.77 (731490244) |
| `confirmed_changes` | 0.04 (87955139) | `lossy_box` | 1.00 (587615081) | `slow_joiner` | 3.24 (651253785) |
| `crashes` | 1.17 (806588816) | `lossy_joiner` | 1.40 (963359180) | `slow_reader` | 1.08 (952396091) |
| `deploys` | 2.14 (771880767) | `lossy_link` | 3.19 (964261810) | `slow_recovery` | 0.21 (317562166) |
| `exits` | 2.15 (398454638) | `overload` | 1.10 (900367835) | `split_brain` | 1.15 (815204542) |
| `few_seats` | 2.27 (804355018) | `partitions` | 2.34 (763832556) | `steward_links` | 3.08 (425609023) |
| `first_message` | 1.10 (93090390) | `pauses` | 1.12 (791722034) | `successors` | 2.08 (934110599) |
| `flapping` | 0.41 (848499870) | `probation` | 1.21 (679727091) | `three_left` | 2.10 (137918508) |
| `healed_cuts` | 2.33 (210087822) | `rebuild` | 1.17 (700490062) | `two_sick` | 2.20 (438161744) |

The waits leave out excused time. The three recoveries of `slow_recovery` took 13, 12 and 39 s, from the restart until the status was healthy and
every walker had taken an input. So [that is still open](#two-new-scenarios).

### How strict the new scenarios are

| Scenario | Finding |
|---|---|
| `steward_links`, `healed_cuts` | Sound and strict. They excuse nothing, and kill as soon as the status is healthy, without the half second that the manual allows. Neither has a one-way cut, or limits how soon the status is healthy to less than 120 s |
| `lossy_box` | **It was looser than its description**: one or two failovers of any box would do. Since `b7c7a20`, as played above, it demands that the lossy box alone goes, once, and is still out after 30 s, and that 3% loss on every link takes none out |

The rules never start fewer than five boxes, and never add one. So a change that is confirmed from two disks, a repeated `box add` and the pacing of
recoveries are left to `tests/simulation` and `tests/cluster`. Nor does any rule check [how soon](../docs/detection.md#when-a-box-is-taken-down) a box is taken down.

### Earlier runs, at `dd83edb`

That commit had [a fault](etcd-seats.md#a-silent-seat-is-kept-but-only-briefly) that could stop failovers for 13 s, and **none of these runs showed it**.
`healed_cuts` was written for it afterwards.

| Run | Result |
|---|---|
| The 35 scenarios of the time | All passed. The longest waits were 3.21 s in `bursts`, 3.17 in `slow_joiner` and 3.12 in `steward_links`. The slow recoveries took 45, 14 and 37 s |
| Three soaks: `hurried` with seeds 461208599 and 853238572, and `spaced` with 705092570 | Interrupted after 28 or 29 minutes, with no verdict. No unexcused acknowledgement or read had taken over 3.14 s |
| One box loses 10, 15, 20 and 30% each way, for 30 s each; seed 206142 | Passed. That box alone was taken out, after 20.5, 14.9, 3.3 and 1.0 s, and came back 3 to 4 s after the loss had ended. It goes only when it holds another up |
| In the same run, every link loses 3%, and then 10% with the 5 s excused | No box was taken out |
| Three disks of five stick one after another, twice; seed 889434 | Passed. With one or two stuck, a new token was confirmed within 0.05 s. With three the answer was 503 and `unknown`, after 8.0 s |

The last three rows are not scenarios.

## The last check of 0.3.0

These runs are of `033d21c`, the code as released, on machines like those of [the check before](#the-check-repeated-for-030).
[Seven machines](separate-machines.md#version-030-on-seven-machines) passed too.

### Three hours

Each is `run.py soak --seconds 3600 --faults KIND`. Memory and disk are megabytes over all five boxes.

| Kind and seed | `spaced`, 520694621 | `spaced`, 707766879 | `hurried`, 461208599 |
|---|---|---|---|
| Verdict | Passed all 12 | Passed all 12 | **Failed** `pauses_are_short`; passed the other 11 |
| Inputs; steps | 1,060,736; 4,259,147 | 1,009,354; 4,054,210 | 955,622; 3,847,211 |
| Longest wait, s | 2.14, as two boxes lost their large packets | 3.18, with 50% loss on one link | **8.06** |
| Excused outages, and their seconds in all | 35; 418 | 30; 439 | 57; 1,007 |
| Memory, by thirds | 943, 965, 1,013 | 948, 962, 974 | 890, 919, 884 |
| Slope over the last 40 minutes, for each hour: hosts, nodes, etcd | -1, +20, +150 | +19, 0, +16 | -70, -25, +4 |
| Disk, by thirds | 865, 881, 881 | 867, 872, 853 | 848, 860, 846 |

Disk, hosts and nodes show no trend. **etcd's memory follows the time since it was last founded**, which happened every minute or two. The median
seat had 20 to 28 MB of private memory in a founding's first half minute, and 42 to 48 after four minutes. The first run's slope comes from
its last founding, which lasted eight. No database file passed 0.5 MB, and no snapshot's index 1,100, so these runs never reached the
5,000 entries at which [a seat levels off](etcd-for-the-map.md#memory-and-disk). At equal ages a seat was mostly a few megabytes larger in the second half hour.

### Two deaths just after a lossy link

**[Cured in 0.4.0](etcd-seats.md#a-silent-seat-is-kept-but-only-briefly).** For 7 s the link between b3 and b1 lost half of its packets. No box was taken out, but b3 removed b1's seat of etcd four times, and kept
inviting it back. The link healed, every box said that the cluster was healthy, and 0.2 s after the healing b2 and b3 died silently. The last
removal was logged about 0.15 s before that. So two of four seats were left (reasoned from the logs), and no failover was made. **Clients got no
acknowledgement until the two were started again**, 7.3 s later, and etcd was founded afresh. Had they stayed dead, it would have taken an operator (reasoned).

The deaths fell within the half second for which b1 still [counts as failing](../docs/promises.md#where-it-ends). But the driver makes no such
allowance, and the status gave no warning, so the run counts as failed. It was not repeated. No other unexcused acknowledgement in that hour took over 3 s.

### Two new scenarios

Each is aimed at a fault that the simulator found. To see whether they can fail, both also ran against `73557e2`, which has those faults.
Two runs shared eight cores.

| Scenario, seeds 1 to 3 | `73557e2` | `033d21c` |
|---|---|---|
| `confirmed_changes` | **Failed all three**, at the first blackout: a revoked token came back, or a new one was gone | Passed all three |
| `slow_recovery` | **Failed 1 and 3**: eight shards still waited for the slow box after 120 s. Seed 2 passed | Passed all three |

A killed box keeps its page cache, so `confirmed_changes` sees an answer that comes before the write, but **not one that comes between the
write and its sync**. It makes two changes in a row on slow disks, so that the second's write waits for the first's sync.

**Recovery with a slow disk is slow, and that is open.** At 0.7 s a sync, the longest acknowledgement was 7 to 16 s in six of nine blackouts,
and 43, 46 and 49 s in the others. In the last of those, the slow box was let in with the rest, stayed for 44 s, and was taken out 0.1 s before
every shard was whole. It probably held some shards' only complete copy, and so could not be removed (reasoned). No limit is promised after a blackout.

### The other scenarios

**All 31 passed all twelve rules** at the first try, one at a time, over 450,953 inputs and 1,819,981 steps. `overload` pushed back 9,547
inputs, and `slow_reader` met a gap. Each has its longest wait in seconds, and its seed.

| Scenario | Wait | Scenario | Wait | Scenario | Wait |
|---|---|---|---|---|---|
| `bad_disks` | 0.25 (885032679) | `lone_learner` | 0.04 (431706483) | `rolling_restart` | 0.18 (26362367) |
| `blackouts` | 0.03 (185199928) | `long_idle` | 1.06 (958551619) | `sick_boxes` | 1.11 (826456791) |
| `bursts` | 2.09 (515578143) | `long_sickness` | 2.30 (665655136) | `slow_disks` | 2.04 (885967934) |
| `clocks` | 1.09 (943400196) | `lossy_joiner` | 3.50 (1057618380) | `slow_joiner` | 3.06 (438342213) |
| `crashes` | 2.12 (17867103) | `lossy_link` | 2.41 (518677459) | `slow_reader` | 1.08 (745367905) |
| `deploys` | 2.09 (828546053) | `overload` | 1.09 (805960868) | `split_brain` | 1.14 (130477256) |
| `exits` | 1.05 (420060552) | `partitions` | 2.30 (877192795) | `successors` | 2.09 (474163606) |
| `few_seats` | 2.09 (454099023) | `pauses` | 1.06 (343515958) | `three_left` | 2.16 (563995849) |
| `first_message` | 1.20 (480519452) | `probation` | 1.10 (697287392) | `two_sick` | 3.28 (140129245) |
| `flapping` | 0.44 (311266118) | `rebuild` | 1.07 (312538801) |  |  |
| `large_state` | 0.40 (165501491) | `recover` | 0.02 (656943780) |  |  |

## The check repeated for 0.3.0

These runs are of `73557e2`, and say nothing of later commits. Each had an AMD EPYC virtual machine to itself, with four cores for a soak
and eight for a scenario, and five boxes of two nodes and one lane. The seeds were drawn at random.

### Four hours

Each is `run.py soak --seconds 3600 --faults KIND`. **All four passed all twelve rules.**

| Kind and seed | `spaced`, 301392 | `spaced`, 404329 | `hurried`, 547820 | `no-deaths`, 739163 |
|---|---|---|---|---|
| Inputs | 1,119,745 | 1,109,592 | 1,074,444 | 1,130,112 |
| Steps | 4,494,142 | 4,449,874 | 4,313,442 | 4,534,906 |
| Longest wait, s | 2.64 | 2.50 | 2.48 | 2.06 |
| It was for | An acknowledgement, with 50% loss on one link | An acknowledgement, with 20% loss at one box while another flapped | An input's record, after two silent deaths | An input's record, with 50% loss at one box |
| Excused outages, and their seconds in all | 32; 455 | 34; 419 | 64; 1,086 | 0 |
| Longest acknowledgement, counting excused time, s | 8.69 | 8.37 | 9.09 | 1.59 |
| Kills of one box, of two, of all | 74, 18, 16 | 90, 5, 26 | 149, 23, 41 | |
| Kills of a host, node or seat alone | 35 | 43 | 77 | |
| Disks that came back empty, old, torn or flipped | 73 | 56 | 113 | |
| Slow disks, full disks | 9, 7 | 6, 4 | 17, 19 | |
| Pauses, starvations | 30, 11 | 33, 16 | 77, 18 | 70, 0 |
| Cuts, spells of packet loss | 70, 16 | 83, 31 | 177, 37 | 380, 71 |
| Clock steps, deploys, drains | 7, 12, 8 | 5, 10, 8 | 10, 21, 13 | |

The second column's wait came in the same pair of faults that failed [the second hour](#the-second-hour). The false clocks and disks did
act: logs have lines dated an hour or a day off, and verdicts of `stuck disk`. An excuse lasts until every box is readmitted, which took up
to 39 s, so the 5 s went unjudged for 12 to 30% of the first three hours.

### Memory and disk

Megabytes over all five boxes. Memory is resident, shared pages included. A list of six has the median of each ten minutes.

| | 301392 | 404329 | 547820 | `no-deaths` |
|---|---|---|---|---|
| Memory, by thirds | 948, 983, 1,044 | 968, 992, 1,017 | 888, 915, 940 | 1,124, 1,179, 1,193 |
| Hosts | 441, 484, 524, 474, 525, 512 | 455, 482, 505, 502, 492, 501 | 416, 456, 512, 443, 500, 465 | 512, 571, 587, 589, 600, 601 |
| Nodes | 189, 229, 227, 223, 241, 225 | 199, 222, 227, 231, 232, 224 | 185, 212, 209, 208, 207, 208 | 213, 238, 241, 246, 252, 239 |
| etcd | 286, 253, 253, 286, 322, 276 | 260, 284, 268, 256, 296, 287 | 256, 249, 231, 244, 233, 280 | 335, 334, 344, 348, 354, 295 |
| Slope of all memory over the last 40 minutes, for each hour | +82 | +74 | +13 | -21 |
| Disk, by thirds | 885, 894, 891 | 889, 894, 889 | 864, 879, 880 | 882, 896, 891 |

Disk is flat, and so are the nodes after ten minutes. **Memory as a whole is not strictly flat**: the last third is 1 to 6% above the middle
one in every run. Where boxes die, the median process is a minute old or less, and the sum swings by up to 100 MB from one ten minutes to the
next. Most of the slope there is etcd's, whose seats [keep 5,000 entries](etcd-for-the-map.md); without deaths its slope is negative.

Only `no-deaths` can show a leak in a host or node. There the median host's private memory was 61, 68, 71, 73, 74 and 74 MB, beside a steady
45 of shared and mapped pages. That looks like levelling off, but an hour cannot rule out a few megabytes an hour. An earlier trace, whose
record is lost, found no leak either: a node grew to 26 MB by its twelfth minute, from kept output and idempotency keys, and etcd levelled off.
It had a host at about 43 MB, and why these were larger is not known.

### Every scenario

**All 31 passed all twelve rules**, one at a time, over 489,541 inputs and 1,969,421 steps. `overload` pushed back 8,024 inputs, and
`slow_reader` met a gap. Each has its longest wait in seconds, and its seed.

| Scenario | Wait | Scenario | Wait | Scenario | Wait |
|---|---|---|---|---|---|
| `bad_disks` | 0.24 (576463) | `lone_learner` | 0.02 (262668) | `rolling_restart` | 0.09 (727724) |
| `blackouts` | 0.02 (46155) | `long_idle` | 2.07 (269588) | `sick_boxes` | 1.05 (30619) |
| `bursts` | 2.07 (414074) | `long_sickness` | 1.47 (816909) | `slow_disks` | 1.86 (517245) |
| `clocks` | 1.04 (152441) | `lossy_joiner` | 2.35 (356408) | `slow_joiner` | 3.11 (952122) |
| `crashes` | 2.07 (69607) | `lossy_link` | 2.50 (820645) | `slow_reader` | 1.05 (460289) |
| `deploys` | 3.00 (977361) | `overload` | 0.57 (603904) | `split_brain` | 1.10 (725961) |
| `exits` | 2.08 (480454) | `partitions` | 1.99 (919539) | `successors` | 2.07 (585180) |
| `few_seats` | 2.07 (669457) | `pauses` | 1.05 (724458) | `three_left` | 2.07 (218113) |
| `first_message` | 1.10 (877871) | `probation` | 1.08 (445368) | `two_sick` | 2.07 (661383) |
| `flapping` | 0.76 (374567) | `rebuild` | 1.05 (737709) |  |  |
| `large_state` | 0.24 (824736) | `recover` | 0.02 (557965) |  |  |

The 3.00 s in `deploys` is three of the clients' timeouts in a row: the sender met a paused box, and the reader a mute one and then the paused one.

### Other runs

Only the first two rows still have their records.

| Commit | Run | Result |
|---|---|---|
| `73557e2` | The first start of the three soaks with deaths | Ended within 12 s, since `run.py` dies with the shell that starts it. Started again with the same seeds |
| `73557e2` | The first try of `large_state` and `rebuild` | The kept folders of the other 29, at 0.8 GB each, had filled the disk. In one every host stopped and said so, and the other could not start. Both were played once more, `large_state` with the same seed |
| `73557e2` | An earlier play of all 31 | Passed. The longest waits were 3.86 s in `two_sick`, 3.34 in `bursts`, 3.14 in `slow_joiner` and 3.02 in `lossy_link` |
| `73557e2` | Three earlier soaks of an hour | Interrupted, with no verdict |
| `f3ee13e` | Eight short soaks | All passed |
| Not noted | `bursts` and `overload` on three slow cores | **Failed the 5 s** for want of CPU: `bursts` twice of two, at 5.3 and 6.2 s, and `overload` once of two. Both passed on eight cores |
| `92fd7f0` | A run with 30% loss | **Failed the 5 s**, at 5.21 s. A second round of rerouting came up to 2 s late, and the client spent 2 s in one try. The same seed gave 3.96 s on a later commit, with nothing aimed at it. Since 0.4.0 such a box [is taken out](lossy-boxes.md) |

## Wrong guesses

- **libfaketime** for clock steps. A host started with an offset never dialled its peers. With `false_clock.cpp`, which
  shifts only the time of day, it does. The likely cause is that libfaketime also shifts monotonic timers' deadlines.
  With restarts between steps of 8 days, the cluster failed to heal in 4 runs of 4 under libfaketime, and in 0 of 2 with only the time of day shifted.
- **Filling a running box's disk** did nothing in 7 s, since its files are allocated ahead. The box now returns on a disk
  that is too small, and stops with "No space left on device".
- **Killing two of seven boxes and then their two successors** stopped the cluster, rightly: three is no majority of
  seven. In `successors` the first two return before the next two die.
- **Firewall rules in each box** took a call for each, too slow for a cut of 100 ms. One router now cuts all links at once.
- **That the driver is never the bottleneck.** Two runs failed the 5 s, with 6.2 s in a soak and 10.5 s in `slow_reader`.
  Meanwhile the C++ client, a process of its own, waited 0.40 and 0.57 s, and the driver's one-second sampler took 3.7 and
  18.6 s. The hundred readers now have their own processes, and each run prints how long the driver was held up. The limit
  is unchanged, so a starved machine can still fail a run.
- **That a client's timeout needs no test.** The HTTP clients grew more patient with each refused connection in a blackout,
  and a socket then kept its 8 s. At the next silent death it waited that long, while the C++ client waited 2.1 s. Now only
  timeouts make them patient, and only until the next answer.
