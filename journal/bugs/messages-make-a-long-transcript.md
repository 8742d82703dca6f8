# Messages and timers could make a transcript of any length

**Found by** a model reading [the notes on long transcripts](../long-transcripts.md). The shard's answers wait until all of it is saved, which took 7 s for 400 MB.

**Cause.** Only inputs were turned away after 32 MiB.

**Fix.** From protocol 10 on, the event that passes that size gets a line. The entry's further messages become mail, and its Tick ends. The primary already holds Ticks back until the transcript is saved.
To have each copy measure the transcript would need no line, but within a Tick that length depends on other processes' handlers.

**What is left.** One event may still emit 128 MiB, and entries that are logged already each have their own 32 MiB.

**Tests.** The suite `LongTranscripts`.
