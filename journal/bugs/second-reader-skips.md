# A consumer's reader skipped what another acknowledged

**Found by** a model testing the clients.

**How it showed.** Of two readers that kept up, the one that did not acknowledge got 16 to 25 of 30 records, and no warning.

**Cause.** An acknowledgement dropped records at once, between two polls of the other stream.

**Fix.** From protocol 8 a shard knows each open stream's position, and keeps acknowledged records until all have passed them. New streams, figures and backups leave those out.
They go sooner if they fill the quota, or if the stream has not polled for 30 s, and it then ends with `refused`. Delaying the acknowledgement was rejected, since a closed stream would hold it up.
The cost is that acknowledged records can stay on disk, within the quota, until the consumer is next read or acknowledged.

**Test.** `ConsumerStreams.*` and `BacklogReaderTest.EndsRatherThanSkipRecords`.
