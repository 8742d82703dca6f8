# A Kafka test asked its cluster before any box listened

- **Found by** CI, where `kafka.KafkaWriters` failed once with "no box of the cluster is running (...: the box closed the connection)".
- **Which case.** The status had a backup of 380 ms ago, and only two cases take one. The words in brackets are the client's first trouble, so it had an open connection to a box that had ended, and then three refusals in a row. Only `OfAClusterThatIsRestoredToBeforeTwoBlackouts...` asks a cluster that it has stopped, and the backup's age points to its first blackout.
- **Cause.** The test, not the product. `start_all` returns once the hosts are spawned, and the test sent its orders at once. `rest::Client` gives up as soon as every endpoint has refused, which is what `tandem status` needs.
  The old connection used up one try, so the client slept 100 ms before its third refusal. The case therefore passed whenever the first box listened within about 100 ms.
- **Reproduced** at the first try, with the same words, by a preloaded library that holds each `tandem host` back for 300 ms.
- **Fix.** The test waits until the cluster is healthy. It passes with that library too.
- **Elsewhere.** Every other `start_all` in the tests, and each `start` that follows a stop of all boxes, was read. Each goes on to `wait_healthy`, to a wait that bears a refusal, or to the C++ client, which dials again, or else some box had been running all along.

**Test.** The case itself.
