# `kafka out` wrote records twice after a kill

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** A bridge that was killed had written its last records and not acknowledged them. The next wrote them again.
- **Cause.** Only Kafka knows what was written, and nobody asked it.
- **Fix.** Before its first write, a bridge reads the end of each partition, ever further back until it meets [an older record of its own source](kafka-out-repeats-behind-others.md). It leaves out exactly the ids that it has found, so a failure to read can repeat records but lose none.
- **Cost.** The first write after a start waits for that reading, at most 5 s, or [a minute if Kafka stalls](kafka-out-repeats-after-a-stall.md).
- **Still open.** Nothing fences a write that is still on its way, or that [a frozen bridge](kafka-out-wakes-after-its-successor.md) had queued.
  A writer that commits each batch under one `transactional.id` was built. The mock broker of librdkafka 2.0 let the woken bridge commit after its successor had, and the topic had three records for two.
  A real broker should fence it, but that was not tried. It was taken out, since it also needs a right that bridges of 0.6.0 were not given.
- **Test.** `KafkaWrites.AreNotRepeatedAfterABridgeThatEndedBeforeItsAcknowledgement`. `KnownBugKafkaWrites.*` shows what is open.
