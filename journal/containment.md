# Containment, tried on real boxes

The runtime's own tests step one shard by hand and count nothing in seconds. They showed that a bad handler parks the right
process, but not what that costs its neighbours. So `tests/containment` keeps an account busy on each of 20 shards, on five
boxes of two nodes, checks every reply, and records the longest wait while something else goes wrong. The figures are single
runs on a shared 32-core machine at a load of 20 to 90.

## What it found

| Case | Longest wait | Cause | After the fix |
|---|---|---|---|
| A handler throws | 1,030 ms | Parking loads the shard again, which loses the answers to requests already logged. Gateways learnt that from timeouts of 1, 2 and 4 s | 50 to 100 ms: the primary tells them to resend |
| 23 handlers fail at once | 7.2 s, on a stalling machine | The same | 1.5 to 1.8 s, of which one loop is 1 s |
| 1,000 senders feed one slow process | 9 s on other shards, 14 s on its own | Pressure began only after a second, by when ten seconds of work were in the log | 0.3 to 1.2 s, by [pacing](back-pressure.md) the slow process |
| `inspect` on a state of over 256 MiB | 38 s and 54 s, with 6 and 2 needless failovers | The answer shared a packet with the log. The link dropped it whole for its size, and the gateway asked again | 0.5 s: a state over 16 MiB is not sent |

States of up to 80 MiB were later made readable in parts of 2 MiB. The node keeps one saved copy while the gateway fetches
it, and parts are asked for by the copy's checksum, so a failover can only restart a read and never mix two states. Saving the
state again for each part would need no copy, but would never end for a busy process. While 64 MiB were read twice, the longest
wait was 20 ms in one run. A larger limit would hold up the gateway, which copies the whole in one turn.

That test later took 16 to 18 s under sanitizers, and at a load of 30 or more often failed. There were two causes, and the node
was neither. The HTTP client read 512 bytes at a time, which is what Beast does with an empty buffer. And the gateway's two copies
of the state held up its heartbeats for longer than a binary client waits, so that moved to another gateway and asked again, for
30 s. A helper thread now builds that batch. With only the first cured, three runs of three failed; with both, in runs between
those, they took 6.4, 8.6 and 11.9 s at a load of 65 to 150. An HTTP answer is still copied on the gateway's own thread.

A wrong guess about the flood: that the node shared its time unfairly, because it counts steps and not their cost. Making slow
shards rest for an eighth of the time changed nothing (9.2 s against 9.0 s), and was dropped. Pacing has a price: in the same
flood the slow process was sent 32,000 to 48,000 messages, against 83,000 to 89,000 without it.

## What held

| Case | Longest wait |
|---|---|
| A crash, a smashed heap, endless recursion | 60 to 125 ms |
| An endless loop, or endless allocation | 1.2 to 1.5 s; 1.9 s with a box's death in the middle |
| A deploy over 20,000 small processes (target 100 ms) | 5, 7, 15, 18 and 39 ms, no more than just before it |
| A primary dies while versions are mixed, with 100 MB to copy | 0.6 to 0.8 s alone; 3.4 s and 5.1 s when the machine was busier |
| An address in every record of one process | 30 to 60 ms |

A wait in the tests with hundreds of megabytes depends on the machine. Run four at once beside compilers, they stalled it for
seconds, so that even SIGKILL took 2 to 6 s, and boxes were rightly taken for dead.

## Fuzzing

Nineteen targets, 20 s each and 40 s more for the six deepest, about nine million inputs, found nothing. The checks go beyond
"does not crash": what the gateway accepts the handler must decode, JSON must survive a round trip and satisfy a second parser,
and a primary and a backup must save the same bytes. The HTTP framing is Beast's and the configuration's syntax toml++'s, so
neither has a target. A binary session's handling of whole frames needs a socket, and is mutated only by the gateway's tests.

## A crash that comes only on replay

The test of a handler that crashes on some copies only lost one message in 4 of 99 runs, and the message was still missing
8 s later. The explanation (reasoned): a node's restart replays the journal, an event that had run and sent can crash this
time, and if no complete copy disagrees it is parked after the fact, which takes back its send. Now a primary that has once
run the entry loads the shard again instead, up to 16 times, and raises an alert. After that 0 of 127 runs failed, and 10 of
them raised the alert. A primary that had not yet run the entry itself can still park it.

Whatever such a handler does, it no longer shifts its neighbours' messages: see [send-numbers.md](send-numbers.md).

## Code outside a step

Resting, snapshots, kills and deploys destroy, load and save processes outside any step, so no `Park` can name the place. A
destructor that looped, or crashed in a kill or a deploy, stopped its node on all three copies for good. The first cure,
starting a node that had died of a signal without resting, covered one case of these.

| Option | Verdict |
|---|---|
| Make each a step | Reasoned. Who rests and when a snapshot is taken differ between copies, and old `Park` entries count steps |
| Jump out of the signal handler and carry on | Reasoned. It may leave `malloc` half-way, or a heap that the destructor has broken |
| Never run a destructor, and free the fields one by one | Reasoned. A field's own destructor still runs, and so do modules already built |
| **The node names the *chore* as it dies, and the next does without it** | Chosen. The log and the snapshots do not change |

A destructor can have no effect but on memory, so leaving it out only leaks. Loading moves into the process's next step, where
it parks as a handler does; a resting process is now always loaded there, so a loop there runs once and not twice. A state
that cannot be saved is saved after each of its events, so the replay fails at the event that made it.

`tests/containment/chores_test.cpp` has the cases. A bystander's longest wait, in single runs at a load of about 30:

| What fails | By a crash or a throw | By a loop |
|---|---|---|
| A destructor, in a rest, a kill or a deploy | 29 to 47 ms | 1.5 to 2.3 s |
| Loading, on waking | 60 to 170 ms | 1.3 s; 4.1 s when waking loaded at once |
| Loading, on a joiner | 137 to 204 ms | 1.8 to 2.0 s |
| Saving: in an audit; in a snapshot for a joiner | 0.3 to 0.9 s; 0.5 s | |

The last of these once took 5.1 s on a busy machine, and failed its test. The event had run before, so the primary tried it 16
times more, with a new node each time. A failure in saving is now reported as such, and is not tried again: 430 to
475 ms in six runs.

A wrong guess: that a default constructor could fail only when a state is loaded. The module's description constructs every
type for its defaults, so such a module does not build. The tests use a set's comparison.

**What is left.** A copy that still has an unloadable state in memory runs its events, so the verdict goes against a joiner
that cannot, once for each such event. Testing every state by loading it would double the cost of a snapshot.

**A loop on a machine with no free core.** Under sanitizers on a crowded machine, `BadLoading.DoesNotKeepAJoinerFromLoadingTheShard` once waited 6.7 s. Its three copies' nodes ended 2.4 and 4.3 s apart, so we guessed that they had looped in turn.
They most likely looped at once. That run was so slow that the culprit had been quiet for 10 s, and every copy then tries to load its state before it may rest. The wait began at about that moment, and ended with the first node.
We repeated it with a pause of 24 s in the test. With free cores, two copies ended within 0.13 s of each other and a third box a second later, and the wait was 1.5 s. On two cores shared with eight busy loops, three ended within 1.5 s of each other, and the wait was 20.7 s.

So the wait is the time that one second of CPU takes there. A limit on the wall clock would take a starved node for a looping one. Copies could try such a load at different times, and the first to die could warn the others, but that needs a new frame. Nothing was changed.
