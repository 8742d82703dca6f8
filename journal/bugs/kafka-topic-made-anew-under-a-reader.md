# A running bridge skipped the first records of a topic that was made anew

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** A second mock broker took the first one's address, with three other records where that had two. The bridge went on at offset 2, and said nothing.
- **Cause.** A reader compared its [landmark](kafka-topic-made-anew.md) only when it started, and a fetch names only an offset.
- **Fix.** A second reader, outside the group, fetches the landmark's record again: before records that follow a second's lull are sent, and before the landmark moves. So each landmark is of the same topic as the one before.
  A bridge that is working off a backlog has no lull. It stops within 10 s, and may by then have sent some of the new topic's records.
- **What failed.** The first test gave the bridge both mocks' addresses. librdkafka never left the first for the second, so the test now forwards the port.
- **Cost.** Another connection to each broker, and a fetch before each batch that follows a lull. With the mock, 11 of 14 took under 14 ms, and three took a second.
- **Where it ends.** If Kafka has deleted or compacted the landmark's record, nothing is left to compare, since librdkafka 2.0 does not show a topic's id (`KnownBugKafkaTopic.*`).
- **Test.** `KafkaIn.StopsAtATopicThatIsMadeAnewBetweenTwoFetches`.
