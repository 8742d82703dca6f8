# After a recovery had repeated an erasure, a keyed repeat stayed on disk

- **Found by** a model testing erasures beside recoveries.
- **How it showed.** A shard went on from a copy from before an erasure. A client then repeated a keyed input of that process, and its text stayed in three journals.
- **Cause.** Only the first erasure noted its time, by which [a late repeat](late-repeat-after-erasure.md) or a service's late answer is known.
- **Fix.** From protocol 10 on, a repeated erasure notes it too, for each name that the shard has.
- **Cost.** One idempotency key for each such name, for a day.
- **Test.** `LateRepeats.WithAKeyNeedAPurgeAfterARepeatedErasureToo`.
