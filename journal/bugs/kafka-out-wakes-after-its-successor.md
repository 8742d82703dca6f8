# A `kafka out` that woke after it was replaced wrote every record twice

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** A bridge was frozen, and another took its place. When the first woke, it wrote what the second had written, and both wrote every later record: six for four.
- **Cause.** A bridge read the end of the topic only when it started.
- **Fix.** A thread notices that the program has stood still for 0.8 s. After that, or after a `gap` in its stream, the bridge reads the end of the topic before it writes. While new records of its own source appear there, it stands by.
  It writes again once a record has been missing for 5 s in which no other has appeared. Exiting would be simpler, but a supervisor would start it again beside its successor.
- **What failed.** A model testing this fix found that an outage of Kafka's ended the standing by. A reading that fails now proves nothing.
- **Cost.** The first write after a freeze waits about 6 s. A bridge that stands by reads the end of the topic up to once a second.
- **Still open.** Records that librdkafka already had are sent as the bridge wakes, and only the broker could refuse them. [Transactions were tried](kafka-out-repeats-after-a-kill.md).
- **Test.** `KafkaWrites.AreLeftToItsSuccessorByABridgeThatWakesUntilThatOneEnds`. `KnownBugKafkaWrites.*` shows what is open.
