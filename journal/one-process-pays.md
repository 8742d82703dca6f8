# A handler's fault costs its own process

## Problem

In 0.4.0 a throw left a half-changed object, and the only way back was to load the whole shard again, on every copy at once, while it waited. So 100 throws in a shard
of 128 MiB cost its other processes 18 s, and 25,000 stopped a cluster for 13 minutes. A process that emitted an address made every backup drop its state ten times a
second, so the shard had one complete copy for 37 to 88% of the time.

## Undoing an event

| Option | Verdict |
|---|---|
| Save every state before every event | Reasoned. Saving 16 KiB costs several events, and the ordinary path would pay |
| Replay only that process, from the snapshot and its own events | Reasoned. Runs make it possible, but each throw still reads the shard's journal |
| Fetch the state from a backup that has not run the event | Reasoned. It needs a second mechanism for when that backup dies, and a state of 256 MiB does not fit an entry |
| Fork before each entry while there is trouble | Reasoned. It covers every crash, but copies page tables for each entry, and the node shares memory with its host |
| **Hand over for the first fault, and save states for a minute after it** | Chosen |

**The first fault.** One backup, the *vanguard*, replays whatever is committed. The other two replay only what some copy has survived. So a bad event stops the primary and
the vanguard, which is the second opinion that tells a bad handler from a bad box. The primary logs a `Park`, the other two take it before they reach the step, and one of
them leads while the first two reload. Holding back every backup would spare one more copy, but a sick box would then park sound processes. Asking one backup only after the primary
had failed would make an endless loop cost two seconds.

**The rest.** A shard that has parked a process is *cautious* for a minute. It saves the state before each event with that type of message, or any type after a second surprise,
and holds the event's effects until the handler returns. A throw is then undone on the spot by every copy. States of over 4 KiB are saved within 64 MiB a second for a process and 512 for the shard. A fault
that is not covered goes the first way.

A crash is undone in the same way if it is *clean*: the module's own code divided by zero, followed a null pointer, trapped or failed an assertion. No library is then half-way through a change.
The object is leaked, up to 256 MiB for each node. Any other crash may have broken the heap, and ends the node.

Caution was first left out of snapshots, on the reasoning that it never changes a result, and guessed from the parked processes on loading. Five of eight batches of simulator seeds failed, because a copy
threw where its primary had not and was taken to be sick. Saving it cured them.

## A copy that differs

Since [runs](isolation.md), a copy that differs is still right about every other process, so it carries on, and reports the process and its running total.

| Reports | What the primary does |
|---|---|
| Two backups name one process | Logs a `Divergence`, which parks it |
| All backups have the same total, and not the primary's | Gives up its own state, and hands over |
| Otherwise | Has the backups that differ fetch a snapshot, one at a time |

Logging the primary's record of the one process would copy less. But a difference can also lie in the outbox, the keys, the order of the table and 256 MiB of output, and
a snapshot covers all of it with no new code. A process is named only if the totals agreed where the note begins, since after an earlier difference the events are out of step and the first unlike byte is an innocent's.

Parks are no longer counted in the notes. By reasoning, a copy that had missed one would have ignored every later note, and never been checked again.

## Measured

A bystander's longest wait in `tests/containment`, on five boxes of a shared 32-core machine at a load of 40 to 100. Each is one run, and the figures of 0.4.0 are from the checks that found the faults.

| Case | 0.4.0 | With caution alone | With the vanguard too |
|---|---|---|---|
| 100 processes of a 128 MiB shard each throw | 18 s | 480 ms | 20 ms |
| They follow a null pointer | | 485 ms | 436 ms |
| They abort | | 121 ms | 48 ms |
| 25,000 of 100,000 throw, and the fix is deployed | 13 minutes | 827 ms | 408 ms |
| One emits an address ten times a second | One complete copy for most of the time | | 67 ms, and healthy in each of 30 looks |

## What is left

- An endless loop holds up every shard on the primary's node for its second of CPU time, and each further one costs the same. Where it stops cannot be the same on every copy, so it cannot be undone on the spot.
- Each crash that is not clean costs two nodes. A node that loads a large shard again holds up its other shards meanwhile, which is probably the 436 ms above.
- Only the first process that differs is named in each round of repairs, so a whole type that is not deterministic parks slowly, with a copy of the shard for each.
- Where the backups agree against the primary, the records that it had released for that process are replaced by theirs.
