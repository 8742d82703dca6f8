# The bridges to and from Kafka exited after errors that would have passed

- **Found by** two models, one testing connectors and one trying the faults which other systems' users have reported.
- **How it showed.** `in` exited after one fetch that was answered with `REQUEST_TIMED_OUT`, and with `--accept-gap` when Kafka deleted records under it. `out` exited after one write that got `NETWORK_EXCEPTION`.
- **Cause.** `in` bore six errors and `out` none, and only the start of a reader knew of `--accept-gap`.
- **Fix.** After any other error the bridge finishes what it can, and starts again from its positions or its acknowledgement with a new reader or writer. It exits only for a listed error about a record, a right or a setting.
  A longer list of errors to bear would not do, since librdkafka goes on past records after some.
- **Cost.** A new writer repeats what the old one had written since its last acknowledged id.
- **Test.** `KafkaIn.ReadsOnAfterEachErrorThatKafkaCallsRetriable`, `KafkaIn.GoesOnPastAGapThatOpensWhileItRunsIfItMay` and `KafkaWrites.GoOnAfterEachErrorThatKafkaCallsRetriableAndEndAtOneThatLasts`.
