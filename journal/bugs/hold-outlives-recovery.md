# After a recovery, a feeder refused every input for good

A model testing the operator's tools found it. `tandem recover` took back the shard of a process that was pressing its feeder. The feeder, on an intact shard, answered 429 from then on, even after a kill.

**Cause.** A hold stands until its receiver lifts it, and the receiver no longer knew of it.

**Fix.** From protocol 8 a held process asks each receiver whether its hold stands: when it turns an input away, at most every 5 s, and in each sweep. The hold stays meanwhile, so nothing leaks through as it would with a lease.
It does not ask a shard whose letters lag, or the questions would pile up while that is stopped.

**Test.** `Pressure.AHoldEndsThoughItsReceiversShardHasGoneBack` in `tests/runtime`.
