# A large bad record stopped a bridge that had a topic for bad records

- **Found by** a model testing connectors.
- **How it showed.** A bad record had 1,020,000 bytes, which a broker takes. The bridge exited, and blamed the broker.
- **Cause.** librdkafka has a limit of its own, of 1,000,000 bytes.
- **Fix.** Writers leave the limit to the broker. If that refuses a bad record, the bridge writes its key, its offset and the reason in its place.
- **Test.** `KafkaIn.CopiesALargeBadRecordOrElseSaysWhereItLies`.
