# A service's late answer brought erased data back

**Found by** a model reading the runtime. A service answered after its asker had been erased. The answer lay in three boxes' journals, and a new process of that name got it as `Late`.

**Cause.** An erasure was one pass, and a shard did not remember when it had made it.

**Fix.** From protocol 10 on, a shard keeps the time of each erasure with the name's keys. It drops an answer whose call was handed out before then. The answer is in the log by that time,
so the shard tells the gateway where, and the gateway has every box purge its files again. It does not erase again, which would kill the new life.
Such purges are [paced](late-repeat-after-erasure.md).

**What is left.** The answer is in the journals until that purge has run. If the calling box dies between the answer and its request for the purge, it stays until the journal is trimmed.

**Test.** `Services.AnAnswerThatComesAfterAnErasureReachesNoNewLifeAndNoFile`.
