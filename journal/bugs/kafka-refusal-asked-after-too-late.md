# `kafka in` asked after a waiting record too late, and lost its refusal

- **Found by** a model testing [the fix for waiting records](kafka-refusal-after-parking.md).
- **How it showed.** A resumed process refused a record, which never reached `--refused-to`. Either the process had parked again, or another process held up the partition, for ten minutes.
- **Cause.** A parked process says `parked` also of the inputs that it has applied, and the bridge asked after later records only once the first had run. It did not ask at all while it sent a batch again.
  When it did ask, it took the forgotten answer for an erasure's, and only logged it.
- **Fix.** It sweeps over all waiting records now and then, and asks between the tries of a batch. If it has had no news of a record for 9 minutes, as after a freeze, it copies one with a forgotten answer as `perhaps:`.
- **What else was weighed.** The reason for parking does not show that a process has parked anew, since it can be the same. A bridge's token may not be allowed to inspect the process.
- **Cost.** The sweeps repeat about 10 kB of inputs a second for each partition, or all waiting ones every 2 minutes if that is more.
- **Still open.** The cluster also forgets a process's [refusals beyond 16 MiB](kafka-refusals-beyond-what-is-kept.md).
- **Test.** `KafkaRefusals.AreReportedOfAProcessThatHasParkedAgain`, `AreReportedWhileAnotherProcessHoldsUpThePartition` and `OfWaitingRecordsAreSuspectedByABridgeThatCouldNotAskInTime`.
