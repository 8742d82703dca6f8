# Real faults, judged from the clients' record

The simulator runs the cores, but not the threads, sockets, disks, etcd or gateways around them, and it shares its
authors' idea of the protocol. `tests/faults` was written from the design and the manual, without reading `src/`.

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

No run has shown a lost, doubled, reordered or contradicted answer. The faults found were in the 5 s: these two, and
one in [the repeat](#the-check-repeated).

| Finding | Before | After the fix |
|---|---|---|
| When every clock stepped forward, open streams fell silent. Their leases ran on the logged clock | 3.8 to 5.1 s | No wait beyond a client's 1 s timeout for a paused box |
| A flooded process held up strangers. Whoever sent one message to its shard was pressed: 19 of 32 walkers | 14.8 and 15.6 s | 0.73 s, with a kill in the same run |

When most clocks stepped back, the logged clock stood still until they caught up, and no timer fired. The `clocks` scenario
failed on that, and for a while excused it. The clock [now runs on](clock-steps.md), and the scenario excuses nothing.

## Runs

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
ends off files only imitates it. The same rules judged one run [with true losses of power](separate-machines.md). Delay and
a stuck disk are missing too: the kernel had no `netem`, and freezing a file system needs real root.

## The long soaks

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
and a message or timer 2.46 s. The run still counts as failed, and no hour was run with the mended client.

Disk use was flat. Memory passed the test, which allows the last third 1.25 times the middle one, but **in the hour it was
not flat**: it rose by 50 MB from each third to the next, and the cause was not traced. The shorter soak shows no such trend. Neither
can show a slow leak inside a process, since each box was restarted about once a minute.

### The second hour

At 4b98e3a, seed 547953, at the usual pace, on a machine that was also building and running full-size benchmarks: 1,035,379 inputs,
4,155,483 steps and 32 excused outages. It **failed `pauses_are_short` once**, and passed the other 11 rules. Its clock steps had no
effect, because the library that fakes the clock had been left out of the copy that ran.

Five acknowledgements waited 5.2 to 5.6 s. One box began to lose 20% of its packets 0.4 s after it had been let back in, and another was
cut off five times in four seconds. They were released when the last shard had three copies again. Reasoned, since the logs do not
show it: the lossy box was the joiner, its copy links had to be dialled and used through the loss, and **nothing watches a copy that is slow**,
only commits that are. Links have since stopped doubling their retransmission times, but this case has not been repeated and is **open**.
The cure would be to report a download without progress as a stall, or to give the shard another joiner.

Memory by thirds was 939, 981 and 1,047 MB, so it rose by about 50 MB a third again, still untraced. Disk was 738, 741 and 744 MB.

## The check repeated

After the fixes the rules were compared with the design and the manual afresh, again without reading `src/`, and every
scenario was run with new seeds. [The manual](../docs/promises.md#what-these-rules-do-not-check) lists what no rule covers.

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

Packing cannot be seen from outside, so `long_idle` relies on the 30 s of [idle-processes.md](idle-processes.md). No scenario
has a slow disk, and only `sick_boxes` and `rebuild` demand that no sound box is taken down.

## Wrong guesses

- **libfaketime** for clock steps. A host started with an offset never dialled its peers. With `false_clock.cpp`, which
  shifts only the time of day, it does. The likely cause is that libfaketime also shifts monotonic timers' deadlines.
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
