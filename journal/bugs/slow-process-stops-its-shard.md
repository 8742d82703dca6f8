# A slow process stopped its shard for 9 to 20 s

A model testing the runtime found three ways, with no fault and no handler of over 10 ms.

**Cause.** Work was bounded by counts and not by time. [Pacing](../back-pressure.md) covered only messages, and only those that were logged after its note.

| Trigger | Fix, from protocol 8 |
|---|---|
| Timers that are due at once, of which a Tick ran 1,024 | The primary times each process's waiting work, and the next agenda gives it as many steps as fit 10 ms. It begins with 16. This covers mail and messages to itself too |
| A first burst of messages in one parcel | A process that has 256 events in a second, beyond twice those of the second before, is *on trial*. Its messages wait as mail until a Tick has found them quick, or a note paces it |
| A batch of inputs | A process that is paced or on trial takes about 100 ms of inputs between two Ticks, and at least 64. The rest get Busy |

Lifting a pace while mail waits begins a trial too, since the quick events may have been inputs that overtook slow mail.

Counting inputs in the primary's window was rejected: it holds back the whole shard's inputs in order, so the neighbours would wait as before. Bounding what one run sends to one process leaves a window of 4,096 letters, which is 4 s at 1 ms each.

**Cost.** The onset of a burst to a quick process takes two Ticks more, and its inputs may be sent again once. A batch of inputs that take over 2 s in all now has its last lines answered `unknown`, to be sent again.

**Tests.** `SlowProcesses.*` in `tests/runtime`.

**What was left.** A process that is already busy with quick messages has had its trial, so a burst of slow ones ran whole. We took that for incurable, since the copies must agree on where an entry stops.
Transcripts [have since made it possible](../slow-handlers.md).
