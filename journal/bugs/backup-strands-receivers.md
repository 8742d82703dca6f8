# A backup during a slow broadcast held up its receivers' timers and inputs

**Found by** a model testing the core. With 6,000 receivers of 4 ms a timer was 32 s late, and with 600 of 40 ms an input waited 9 s.

**Cause.** The backup turns the rest of the broadcast [into mail](seventeenth-broadcast-stops-a-shard.md), which Ticks work off by turns. Nothing named a process sooner for a timer that was due.
Those at which an input waited got half of a Tick's places, which is none when it has time for one.

**Fix.** A due timer counts as a waiting input does, and a Tick then has two places at least. Only the primary's plan changes.

**Tests.** `OutOfTime.AnInputDoesNotWaitForTheOtherReceiversOfAVerySlowBroadcast` and `OutOfTime.NorDoesATimer`.
