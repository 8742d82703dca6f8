# Replies and keys aged while no repeat could reach their shard

- **Found by** a model testing the core.
- **How it showed.** A client had lost an answer, and kept repeating its input while full disks turned every input away. After 50 s the kept reply was forgotten. After 28 hours, on fast clocks, so was the key, and the input was applied twice. The same happened while half of six boxes were paused, so that no box took clients though the shard kept three members.
- **Cause.** A primary logged an outage only when it could not commit. In both cases reads or timers went on committing, so the shard took the time for served.
- **Fix.** It is also an outage if for 5 s the primary has turned all inputs away, for full disks or because it is set back, or if its box has taken no clients (`Primary::log_outages`). The event and its replay are unchanged.
- **Wrong at first.** Records and readers' leases age by the same clock as keys. A model testing the fix killed processes, and acknowledged a backlog, and neither freed the disks any more. So time runs again for ten minutes after each kill, erasure, acknowledgement or deletion of a consumer.
- **Still so.** Replies age in those ten minutes, and keys would expire if such requests kept coming for a day of full disks. The whole cure is a second clock in the shard's state, for inputs alone, which changes a format and came too late.
- **Cost.** Full disks do not free themselves by waiting. Each new primary counts its first 5 s as served.
- **Tests.** `Keeping.TimeRunsOnFullDisksForAWhileAfterAKill`, `Keeping.NoReplyExpiresWhileFullDisksTurnInputsAwayAndReadsGoOn` and `Keeping.NoReplyExpiresWhileAShardCommitsAmongTooFewBoxesToTakeClients`.
