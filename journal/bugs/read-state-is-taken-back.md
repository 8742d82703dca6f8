# Open: a large state that was read is taken back if its handler is not deterministic

**Found by** a model reading [what transcripts leave out](../transcripts.md#what-is-left). A handler uses an address, a client reads the state, and the primary dies before the copies have compared digests.

**Cause.** That state exists only in the primary's memory. Two runs that leave different states can leave the same bytes on every disk, so any whole fix must log the state before it is shown, and each message before it leaves.

**Fix, for states of up to 64 KiB.** From protocol 10 on, a state that is read goes into the transcript, once for each version. A copy that has run as many events and has another state takes the logged one.
Its own goes into its digests, so the handler is still found. Reads pass no admission, so a shard logs 1 MiB of them in a second at most, and none while its disks are full.

To answer only once a backup's digest agrees was rejected. It costs up to 280 ms for each read, stops reads while the backups lag, and does not cover a blackout.

**Cost.** A read of a changed state is saved on every copy and written to every member's journal.

**Two attempts at the rest**, both built and taken back:

| Attempt | Its test | What it broke |
|---|---|---|
| Log every state that is read, with no bound on size or rate | Passed | A box that restarts was sent more than a tenth of its state: 315 kB for 310 kB, with states of 100 kB that compress to almost nothing |
| Log every message in the transcript, for the copies to send in place of their own | Passed | The same promise, with 327 kB. So did `Pressure.OneThatFloodsItselfLevelsOff`, `Transcripts.AnInputThatWasTurnedAwayIsNotTakenOnAReplayThatHasRoom` and one story of overload, which were not traced |

**Two more, with hashes in place of bytes** (`4d1b750c` has both). A copy cannot take a state from its hash, so it parks.

| Attempt | What it did | What it broke |
|---|---|---|
| Log a hash of each state that is too dear to log, and park a copy that has another | After a blackout the process parked | The events after the read had already run, and now became its mail. A plain resume ran them again, which repeated a message and a record. [That is guarded](../transcripts.md#a-failure-that-comes-only-on-replay) only for a process that parks on the event that differs, and a read does not know which one that was |
| Log 16 bits of each message, and refuse a send that differs | The event failed on replay, so the process parked and sent nothing | Ten runs of `UnfaithfulReplay`, in which a replay sends fewer or more, and `Spares.WithOneBackupASpareDecidesWhetherAProcessIsDeterministic`, where nothing parked any more. Neither was traced. It also leaves out events whose effects are held, and adds a line to every event that sends |

Neither covers scans, which read a cut and log nothing. A whole cure would compare each event's digest as it is replayed, and so park on the very event. That moves the digests into the transcripts and makes every event undoable, which we did not try.

**What is left.** Larger states, those beyond that rate, those in scans, and messages.

**Tests.** `ShownStates.*` and `OneProcess.AStateThatWasReadOutlastsItsPrimaryThoughTheHandlerIsNotDeterministic`. `KnownBugUnsteadyHandlers.*` show what is left.
