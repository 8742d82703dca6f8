# After a blackout, wait for every disk

**Problem.** When no complete member stayed up, the shard must be rebuilt from disks, and any disk may be old, empty or
damaged without saying so.

| Option | Verdict (reasoned) |
|---|---|
| Go on with two disks of three | Both can be old. An output that was let out would then be contradicted. |
| Wait for all of them, or for an operator to name the missing as gone | Chosen. |

**A disk holds a set of entries, not a log.** The first sketch replayed the journal in order, with a later record at the
same index cutting what followed. That fights with copying a stopped shard's entries forward, and with a box that holds
both an old complete copy and a joiner's fresh entries. So each entry names its predecessor's epoch, nothing on disk is
ever cut, and `src/replication/repair/chain.cpp` finds the furthest position and walks back to a snapshot. Splicing several
disks, ignoring abandoned branches and reloading a crashed node are then the same forty lines.

Each keeper sends all that it has of the shard. Asking for inventories first would move about a third of the bytes, but
needs a second protocol for an event that should happen once in years.

Nothing that a recovered entry causes may leave until three disks hold that entry.

## The first blackout at full size

Every earlier blackout had been small. When 25 machines lost power after 70 s at 2 million messages a second, the map was back in
0.8 s, but 203 shards were still short of copies four minutes later. No answer was wrong; it was a livelock.

A recovered shard's whole journal tail is uncommitted, and the 4 MiB window is for each shard. A lane that led more than sixteen
with one partner put over 64 MiB into one packet, which the link dropped. The probes of all those shards were answered together,
so they were sent again together, for ever. The simulator has no largest packet, and its shards are small.

A link now sends a large outbox before it takes more, so some of any burst gets through, and a primary ships nothing while 16 MiB
wait for that peer. Our first guess was another fault, found by reading and fixed too: between lanes whose turns take over
200 ms, every chunk of a copy timed out and the next was asked for smaller. A download's patience now follows its last chunk.

## Shipping less

That cure left recovery at 119 s and up to 9.4 GiB a host. Every shard's journal since its snapshot was held in memory on three boxes,
shipped to two and written again, although the joiners then got a snapshot that covered it all.

| Option | Verdict |
|---|---|
| Count the whole recovered log as committed | The Spin model of 0.4.0 refutes it: an entry that one disk alone held is let out, and two more losses leave a hole |
| Hold all outputs until three copies are complete | Reasoned. It must outlive a change of primary, so it needs a flag in the map |
| **Count as committed what two other disks could also rebuild** | Chosen. Keepers keep their files until three copies are complete, so this is as safe as any repair. Only the last few entries are shipped |

The commit point moves only as the box takes the lead. Sooner, a snapshot could be saved of entries that no entry of the new epoch
stands behind, and would trim what a rival branch needs. [docs/performance.md](../docs/performance.md) has today's figures.
