# `kafka out` repeated records in silence when others wrote to its topic

- **Found by** a model testing the bridges.
- **How it showed.** Between a kill and the restart, another part's bridge or another program wrote over 4,000 records. The killed bridge's last records were written again, and nothing was logged.
- **Cause.** [The search for them](kafka-out-repeats-after-a-kill.md) ended at 2,000 records that were older or had no id. Another writer's records say nothing of where this one's lie.
- **Fix.** Each record names its consumer and part in `tandem-source`. The search ends at an older record of the same source, or at the partition's start, or else logs that it gave up.
  The key alone would tell the part, but not the consumer.
- **Cost.** One more header on each record, not measured. A bridge that has never written to some long partition reads for 5 s at each start, and logs that.
- **Still open,** by reasoning alone. Two clusters that write consumers of one name to one topic look like one source. A stretch that compaction has more than halved is taken for the partition's start.
- **Test.** `KafkaWrites.AreNotRepeatedFromBehindTheOlderOrForeignRecordsOfOthers`.
