# `kafka in` took a handler's refusal for an operator's drop

- **Found by** a model testing the bridge. It came with [the fix for waiting records](kafka-refusal-after-parking.md), so 0.6.0 does not have it.
- **How it showed.** A handler's reason quoted a record that said "the meter broke when an operator dropped it". The record was not applied, and was in no topic and in no log.
- **Cause.** The cluster answers for a dropped input as for a refusal, with a fixed reason. The bridge searched the whole answer for the last four words of that.
- **Fix.** The whole reason must equal the cluster's. It costs nothing.
- **Still open.** A handler whose whole reason is "the input waited at a parked process, and an operator dropped it" is still misread, as one that gives a record's text alone can be.
  The shard keeps the same bytes for both, so no bridge can tell them apart. The cure is a notice of its own for a drop, which changes what shards store and what every client reads.
- **Test.** `KafkaRefusals.AreReportedThoughTheirReasonSpeaksOfAnOperator`, and for what is open `KnownBugKafkaRefusals.AreReportedThoughTheirReasonIsThatOfADroppedInput`.
