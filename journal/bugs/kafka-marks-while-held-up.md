# `kafka in` stored no marks, and did not stop, while its partition was held up

- **Found by** a model testing [the asking between the tries of a batch](kafka-refusal-asked-after-too-late.md).
- **How it showed.** One parked process's full mail held up the partition, and another was erased. After a restart of the bridge, 201 records of the erased process were in `--refused-to` as `perhaps:`.
  And with no `--refused-to`, a resumed process's refusal did not stop a bridge that was held up for ten minutes.
- **Cause.** Marks were stored only with the position, which a bridge that is held up never reaches. It asked after waiting records meanwhile only if it had `--refused-to`.
- **Fix.** Between the tries of a batch it always asks, and then stores the marks. A mark waits while an earlier record of its process has no answer.
- **Cost.** One blank for each process that is marked meanwhile.
- **Test.** `KafkaRefusals.AreNotSuspectedOfAProcessThatWasErasedWhileThePartitionWasHeldUp` and `StopABridgeWithNoTopicForThemWhileThePartitionIsHeldUp`.
