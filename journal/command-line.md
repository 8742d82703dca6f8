# One program, and how it keeps a local cluster in hand

## One binary for commands, hosts and nodes

A host starts its nodes from its own executable, so an installation cannot mix versions of the two.
The price is that a node maps libraries that it never calls.

Measured at the entry of `main`, from `/proc/PID/smaps`: 908 KiB of private memory, of which 404 KiB is libcrypto's
relocations and 56 KiB libssl's. Starting and ending takes 6.6 ms (100 runs, on a busy machine). A thousand nodes pay
0.9 GB, beside the 14 GB that three copies of the full-size state take. A second, leaner binary would save about 0.5 GB
(reasoned from those figures), which did not seem worth a second thing to install and keep in step. `main` does hand over
to the node before it builds the argument parser.

## Leaving no process behind

`tandem up`, the benchmark and the tests all kill and freeze boxes, and may be killed themselves.

| Option | Why not, or why |
|---|---|
| Clean up in a signal handler | Nothing runs after SIGKILL or a crash |
| A pid namespace or a cgroup | Needs root or a systemd session |
| A pipe whose closing tells the host to exit | A frozen host cannot read it |
| **`PR_SET_PDEATHSIG` with SIGKILL**, from launcher to host to node | The kernel does it, frozen or not |

All were reasoned; only the last was built, and tests kill and interrupt `up` to check it. It has a trap: the signal comes
when the *thread* that started the child ends, and a fault injector restarts boxes from short-lived threads. So each box
gets a thread of its own, which starts it and waits for it. The launcher is also a subreaper, so "killed" can mean that
every node and seat is gone and their ports are free, and not only that the signal was sent.

`down` finds `up` through a POSIX record lock, which names its holder and ends with it. A pid file could name a stranger
after a reboot.

`up` does not restart a box that dies: people kill boxes there on purpose, to watch. Running `up` again does.

## Healthy, but not yet aware

For a moment after a kill the cluster still says that it is healthy. A test that kills a box and then waits for health would
pass at once and prove nothing. So the launcher's wait also requires that every running box lists as down just those that
the launcher has killed or frozen.

## Where the authority's key lives

Whatever the authority signs can join the cluster and its etcd. With the key on every box, `box add` would work from
anywhere, but any stolen disk could mint boxes for ever. Throwing the key away after `init` would fix the set of boxes. It
stays in the folder that `init` wrote, and only `box add` reads it. That command makes the keys before it changes the map, so
a missing key leaves no half-added box.

Certificates are valid from 2000 to 9999. Boxes' clocks may be stepped, and an expiry would stop all boxes in the same
second, years later. The cost is that there is no rotation and no revocation yet.

## What the commands' tests found

Typing commands in the order that an operator would found two faults that no component's own tests had.

- A refused `box remove` was carried out later. Standby coordinators had kept the request, and one acted on it when
  draining that same box made it the coordinator.
- A rolling restart at under two seconds a box was taken for a shutdown of the whole cluster, so the last box left
  without draining.

## Linting

clang-tidy's path analyzer was tried on all of `src/`. Most of its findings were in Asio's own headers or in code
that passes callbacks around, and the whole lint took 41 CPU minutes. It now runs only on the folders without Asio,
with a shortened search.
