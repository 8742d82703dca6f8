# A record was in the topic for bad records, and was applied too

- **Found by** a model testing the connectors.
- **How it showed.** A record did not start its process. The bridge was killed before it had stored its position, the operator started the process and sent the record again, and the next bridge applied both.
- **Cause.** Such a refusal uses up no number, so a second reading judged the record anew.
- **Fix.** With `--refused-to`, the bridge sends a blank in its place, and then copies the record. A later bridge is told `reused`, learns by sending the blank again that this had used the number, and copies the record once more.
  No later input goes to that process before the copy is made, so the shard can always tell the blank. Copying first would leave a moment in which a kill brings the bug back.
- **What failed.** With a blank for each, one process's bad records passed at about 100 a second. Of several in a row, all but the last are now copied first, and the last one's blank covers them. A kill between that copy and that blank can still bring the bug back for those.
- **Cost.** A bad record takes one more request, and its name keeps a producer's number though it has no process. A bridge of 0.6.0 that reads such a record again stops, so stop a newer one with SIGTERM before you go back.
- **Test.** `KafkaRefusals.StandThoughTheRecordWouldBeValidWhenItIsReadAgain`.
