# Slow timers that were due together stopped their shard

**Found by** a model testing pauses. 250 processes each had one timer of 40 ms. Inputs to other processes waited nearly 10 s.

**Cause.** A Tick was bounded by a count of runs, and so was a shard's turn on its node. Pacing looks at one process at a time, and each had only one event.

**Fix.** The primary sizes each part of a Tick (timers, broadcasts, backlogs) for 50 ms, by what the last one cost. That misses the first slow Tick. So from protocol 10 on it also ends a part
that has run for 250 to 750 ms, and the transcript says where. An entry's time now counts against its shard's turn on the node.

That cured one shard, but 2,000 such timers over 40 shards still cost 8 s, since a node ran each shard's first slow Tick in a row. With a bound of 75 ms for a second after a long Tick
it was 5.5 s. With the node also reporting, and taking new entries, after 50 ms of work it was 4.9 s. Each of those is one or two runs on a machine that was busy with builds, so the margin is unproven.

Ending every Tick by the clock would be simpler. But a backup runs ahead of the transcripts once its primary is 100 ms late, and is loaded again if it then ends elsewhere.
With both bounds that can happen about once for each storm. Copies prefer to end at a power of two, so that they mostly agree even then.

**Cost.** A storm of slow handlers takes more Ticks.

**Test.** The suite `SlowStorms`, and `Node.SlowEntriesTakeTurnsAndEachIsReportedBeforeTheNext`.
