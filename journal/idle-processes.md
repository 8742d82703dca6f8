# Idle processes rest as bytes, and a dropped shard's heap goes back

## Problem

Ten million processes of 100 bytes cost 395 bytes of overhead a copy, against a target of 200. By `/proc`, and by adding up
the allocations:

| Part | Bytes a copy |
|---|---|
| The record, and its places in the list and the index | 169 |
| The user's object and its vector, beyond the 100 bytes | 92 |
| Hosts | 37 |
| Each node's relocated libraries, 0.8 MB | 28 |
| The rest of each node's heap, with half of its last huge page | 69 |

## Options

| Option | Overhead | Verdict |
|---|---|---|
| A record of 88 bytes in place of 128 | About 350, reasoned | Not enough, and one more miss for timers and outputs |
| That, with an idle state kept in its saved form | About 280, reasoned | Not enough |
| **Record and saved state in one block** (`36997ee`) | 211 | Chosen |
| That, with type and producer named by one byte (`fa48433`) | 217 | Kept. Nodes shrank by 13, but by then the lanes kept a reserve of heap, which is 21 |

**The target is still missed.** A resting process itself now costs about 66 bytes beyond its state; the other 150 are the
1,000 nodes and 25 hosts, spread over the copies, and the processes that the load keeps awake.

A node that has just started holds 968 KiB of its own, by `smaps`. Of that 532 KiB are the relocations of libraries that only the
host and the commands use, 404 of them libcrypto's. A separate program for nodes would so save about 18 bytes a copy, which is
the whole miss (reasoned). It was not built: a host starts its nodes from its own running file, so the two cannot differ in version.

Waking must give back an equal process. That was already needed, since any copy may have come from a snapshot, and
`TANDEM_FIELDS` refuses a struct with a member left out. So who rests is no part of the log, and copies may differ in it.
Snapshots, lists and a deploy's trial read a resting process without constructing it.

**When.** Waiting for idleness alone would not do (reasoned): a shard that is filled in seconds would reach its full size first,
and the holes that packing leaves are too small to go back to the system. So a process rests straight after its first event,
and its record is reused by the next. A busy one pays for that once. Any other rests after 30 s without an event.

**Costs.** In `runtime_benchmark`, a snapshot of 2,500 small processes takes 145 µs, up from 93, and creating a quarter of a
million takes 210 ms, up from 148. A woken process's parts lie wherever the heap had holes, so they share fewer cache lines.
The benchmark's grouped case on 16 nodes went from 111 µs to 151, and to 91 once states were
[really prefetched](event-path.md).

**A wrong guess: that resting runs no risk.** It runs the user's destructor, outside any step. One that asserted what holds
only at an exit crashed its node on all three copies, and again on every replay: a real cluster never answered. [containment.md](containment.md#code-outside-a-step)
has the cure.

## Dropped shards

A node kept its heap at the largest it had ever been, and each rejoin moves copies through other nodes. It now calls
`malloc_trim` after a drop, once its reports are out and it has no backlog. An arena for each shard would free without
running destructors, but a huge page for each of a node's six copies would waste 6 GB at full size (reasoned), and the
module's own allocations would have to be steered into it. `tests/node` shows the memory going back.

Loading a large shard was left alone. It is a checksum and one copy of each state, into pages that may be fresh, and keeping
touched pages ready in 1,000 nodes would undo the above.
