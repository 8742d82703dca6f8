# Many erasures at once stopped the other processes of their shards

**Found by** a model testing backups and erasures.

**How it showed.** With a consumer's backlog of 100 MB, 1,000 erasures made other inputs wait 9 s.

**Cause.** Each erasure rewrites every backlog of its shard, and hundreds were logged ahead of an input.

**Fix.** A gateway sends one erasure at a time, so an input waits for at most one from each gateway. An erasure whose client has left is dropped, and if one fails those behind it fail at once. The longest wait fell to 1.3 s, but the 1,000 erasures took 60 s in all, on a busy machine.

**Test.** `Erasures.ReachAShardOneAtATimeAndOnlyWhileTheirClientsWait` and `Erasures.FailTogetherBehindAStoppedShard`.
