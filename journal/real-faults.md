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

No run has shown a lost, doubled, reordered or contradicted answer. The two faults found were in the 5 s.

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

Not tried here: separate machines, and with them a true loss of power. Killing a box leaves its unsynced writes in the
page cache, so **a missing sync would pass these tests**; cutting the ends off files only imitates it. Delay and a stuck
disk are missing too: the kernel had no `netem`, and freezing a file system needs real root.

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
