# The bridge skipped the first records of a topic that had been made anew

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** A topic was deleted and made again, and grew past the stored position while the bridge was away. The bridge went on from that position, and said nothing.
- **Cause.** A position is a bare offset, and does not say of which topic.
- **Fix.** The position of `NAME:PARTITION:seen` holds a lately read record's offset, and 20 bits of a hash of its time, key and value. A reader starts at that record, and stops if it differs.
  The landmark is stored before the first position, so a kill leaves no position without one. An old landmark serves as well as a new one, so it moves only every 10 s and at a stop.
  Kafka's own id of a topic would be exact, but librdkafka 2.0 does not show it.
- **Cost.** A third position for each partition. A bridge that starts reads up to 10 s of records again, and sends none of those.
- **Where it ends.** Kafka may have no record at that offset any more. A running bridge [looks again too](kafka-topic-made-anew-under-a-reader.md).
- **Test.** `KafkaIn.StopsAtATopicThatWasMadeAnewAndHasOutgrownItsPosition`.
