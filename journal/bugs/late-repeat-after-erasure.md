# A late repeat put an erased input back on disk

Since 0.7.0 [no such repeat is logged](../guarded-erasures.md), and the purges that this page describes are gone.

**Found by** a model checking what the manual admits. A client repeated an input after its process had been erased. It was not applied, but five data files had its text again.

**Cause.** Every request is logged before the shard reads it, and an erasure purged only the log up to itself.

**Fix.** From protocol 10 on, a shard that meets a repeat for a lately erased name says so with its answer, and the gateway has the boxes purge again. [A service's late answer](answer-after-erasure.md) takes the same way.
Any sender can cause this, so a gateway's pause between such purges doubles from 1 s to 10 minutes.

A first cure remembered the erasure for 12 to 24 hours, and took any repeat to that name for an erased one. Now each producer keeps the last number that was erased, for good.
For keys the shard remembers the erasure for 23 to 24 hours, and a key itself lasts 24.

**Cost, and what is left.** An erased process's producer takes about 200 bytes. A keyed repeat to a new life of that name causes a purge too, which shortens the past that `replay` has of its shard.
At first the purge was lost [if that gateway died](repeat-outlives-its-gateway.md).

**Test.** `LateRepeats.*` and `LatePurges.*`.
