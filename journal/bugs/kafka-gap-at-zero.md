# The bridge from Kafka skipped deleted records of a partition that had been empty

- **Found by** a model testing connectors.
- **How it showed.** A partition was empty when its bridge stopped. Kafka then took 1,000 records and deleted the oldest. The bridge applied about half, and said nothing.
- **Cause.** A position of 0 also meant "a new name", which starts at the oldest record with no check.
- **Fix.** A new name stores each partition's first offset, and then the position of `NAME:begun`. From then on 0 is checked as any offset is, also in a partition that is added later.
  A name of 0.6.0 has no such mark. If it has some position, a partition at 0 whose oldest records are gone stops the bridge, unless that partition is empty.
- **Cost.** The first start of a name waits until every partition has a leader. A name of 0.6.0 may need `--accept-gap` once, for a partition whose old records had gone before the name began.
- **Test.** `KafkaIn.StopsAtAGapInAPartitionThatHadNoRecordButLetsANewNameBeginAnywhere`.
