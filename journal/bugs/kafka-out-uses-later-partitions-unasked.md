# `kafka out` moved keys to partitions that were added long after its flag

- **Found by** a model that read the bridge, and then stalled Apache's broker under it.
- **How it showed.** A bridge had been started with `--use-added-partitions`, as the manual says, and ran on. The topic grew again. After the next stall of Kafka most keys moved, with no log line, so a process's new records could overtake its old ones.
- **Cause.** The flag was read whenever the bridge took over, which it also does after each passing error.
- **Fix.** Only the first takeover heeds it.
- **Test.** `KafkaWrites.UseNoPartitionThatIsAddedAfterTheyWereToldTo`.
