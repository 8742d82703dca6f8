# A setting made the bridge to Kafka scatter a process's records

- **Found by** a model that tried the faults which other systems' users have reported.
- **How it showed.** With `partitioner=random`, one process's records lay in four partitions. A reader that drops repeats as the manual advises kept 12 of 40.
- **Cause.** The bridge took any partitioner.
- **Fix.** `out` refuses that one. All of librdkafka's others go by the key, which is never empty.
- **Test.** `KafkaWrites.RefuseAPartitionerThatIgnoresTheKey`.
