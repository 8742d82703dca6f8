# After slow inputs, only the primary put a message off

**Found by** a model testing [the respite](many-loops-stop-a-shard.md), on the day that it was written. A sound process parked as not deterministic.

**Cause.** Events are put off on the careful way. After a loop the shard's caution sends all of them there, but slow inputs raise none. Only the primary took that way, for the events that it timed.

**Fix.** No event is routine while the shard has any reason to put one off.

**Test.** `PuttingOff.AfterSlowInputsIsTheSameOnEveryCopy`.
