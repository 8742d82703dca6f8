# A deadline overtook earlier messages or never fired, while any process had unsent letters

Three models found it apart, testing the runtime, backups and a history of requests. With no fault, a deadline fired before 42 of 8,000 bids that were sent before its time.
While one process worked by messages to itself, no deadline fired in any other shard, and `tandem table set` failed.

**Cause.** A process with unsent letters answers a [roll call](../roll-calls.md) itself, behind those letters. That answer names no process, and `send_within_run` took its two empty names
for one group. So the answer was handled at once in the answering shard: ahead of the letters if that shard had called, and in the wrong place if another had.

**Fix.** From protocol 8 the answer goes through the log, as the letters before it do. No other letter with two empty names is ever kept as unsent.

**Tests.** `RollCalls.*` in `tests/runtime`, which fail under protocol 7.
