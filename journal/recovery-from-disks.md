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
ever cut, and `src/replication/chain.cpp` finds the furthest position and walks back to a snapshot. Splicing several
disks, ignoring abandoned branches and reloading a crashed node are then the same forty lines.

Each keeper sends all that it has of the shard. Asking for inventories first would move about a third of the bytes, but
needs a second protocol for an event that should happen once in years.

The recovered entries are treated as uncommitted, so they reach two more disks before anything that they cause leaves.
