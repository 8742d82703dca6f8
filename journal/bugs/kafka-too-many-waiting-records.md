# `kafka in` exited when over 10,000 records waited at parked processes

- **Found by** a model testing the bridge's refusals. No release had it.
- **How it showed.** The bridge exited with "a batch may have 10000 lines" when a process with that many waiting records was resumed, or when records waited at that many processes.
- **Cause.** It asks after such records by repeating them, and limited those batches only by their bytes.
- **Fix.** Such a batch has at most 4,000 lines.
- **Test.** `KafkaRefusals.AreFoundAmongMoreWaitingRecordsThanABatchMayHave`.
