# The bridge to Kafka repeated records after SIGTERM

- **Found by** a model that tried the faults which other systems' users have reported.
- **How it showed.** The signal came while a backlog filled librdkafka's queue. The bridge exited with 0 at once, and 400,000 records were written 408,811 times.
- **Cause.** The wait for room in the queue left by an exception, past the wait for what was under way. An acknowledgement that met a dead box would have left in the same way.
- **Fix.** The bridge has one way out, which waits for its writes and acknowledges them.
- **Test.** `KafkaWrites.AreNotRepeatedAfterAStopThatFindsTheQueueFull`.
