# A record was in the topic for bad records, and was applied too

- **Found by** a model testing the connectors.
- **How it showed.** A record did not start its process. The bridge was killed before it had stored its position, the operator started the process and sent the record again, and the next bridge applied both.
- **Cause.** Such a refusal uses up no number, so a second reading judged the record anew.
- **Fix.** With `--refused-to`, the bridge sends a blank in its place, and then copies the record. A later bridge is told `reused`, learns by sending the blank again that this had used the number, and copies the record once more.
  No later input goes to that process before the copy is made, so the shard can always tell the blank. Copying first would leave a moment in which a kill brings the bug back.
- **What failed.** For speed, the bridge at first copied all but the last of a process's invalid records in a row, and let the last one's blank cover them. A bridge that ended between the two, and then a deploy, brought the bug back for two records of three. Each now gets its own blank.
  Sending a run's blanks together would be quick too. But a shard remembers only 2,048 blanks, so after a kill a record could pass for applied and never be copied.
- **Cost.** A bad record takes one more request, and its name keeps a producer's number though it has no process. With the mock, 1,000 invalid records of one process take 8.9 s, where the shortcut took 0.12 s.
  A bridge of 0.6.0 that reads such a record again stops, so stop a newer one with SIGTERM before you go back.
- **Test.** `KafkaRefusals.StandThoughTheRecordWouldBeValidWhenItIsReadAgain` and `StandThoughTheBridgeEndsJustAfterItsFirstCopyOfSeveralInARow`.
