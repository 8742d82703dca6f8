# `kafka in` copies late refusals one by one if their records were written apart

- **Found by** a model testing [the fix for many late refusals](kafka-many-late-refusals.md). It is open.
- **How it shows.** 1,500 records, each in a Kafka batch of its own, wait at a parked process and are refused after `resume`. After 100 s under half were copied, and another process's record still waited.
- **Cause.** `RecordFinder::find_from` takes what one fetch has brought, and then stops its reader. The mock gives one batch a fetch. A real broker should need the records to lie 64 kB apart.
- **Why it is open.** To read on would also fetch all the sound records between two refusals, which can be slower still. No cure was tried, since only the mock could measure it.
- **Test.** `KnownBugKafkaRecordFinder.FetchesRecordsTogetherThatWereWrittenApart`.
