# Open: a state that was read is taken back if its handler is not deterministic

**Found by** a model reading [what transcripts leave out](../transcripts.md#what-is-left). A handler uses an address, a client reads the state, and the primary dies before the copies have compared digests.

**What cannot be done.** That state exists only in the primary's memory. Two runs that leave different states can leave the same bytes on every disk, so after a blackout no rule can bring back the right one.
So any whole fix must log the state before it is shown, and each message before it leaves.

| Option, all reasoned | Verdict |
|---|---|
| Answer a read once a backup's digest agrees | It covers a failover, at up to 280 ms for each read. Two copies can agree where a later replay does not, and reads would stop while both backups lag |
| Put each state that is read into the transcript, for the copies to adopt | Sound for single reads. But each read would write up to 80 MiB to five disks, and each scan the whole cluster's state. The timers would still be the copy's own |
| Log a digest of each event's sends, and park before one that differs | No wrong message would leave, at eight bytes for each event. The right one is still lost |

None was built.

**Test.** `KnownBugOneProcess.AStateThatWasReadOutlastsItsPrimaryThoughTheHandlerIsNotDeterministic`.
