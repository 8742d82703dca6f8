# `kafka in` fed one cluster, and stored its position in another

- **Found by** a model testing the connectors.
- **How it showed.** A majority had wrongly been named to `recover`, and the bridge had the boxes of both clusters. The one that was kept got the position, and never the records.
- **Cause.** Only the position's `PUT` named its cluster. The inputs went to whichever box answered.
- **Fix.** Inputs carry the `Tandem-History` with which the position was read, and a 410 makes the bridge read again. Each partition's position is read at the box that its reader uses first.
- **What failed.** At first the bridge waited for good once the new cluster was stopped, since the majority answers its mark with 503. It now compares the timeline while it waits.
- **Test.** `KafkaPositions.AreReadAgainIfTheInputsMeetAnotherCluster`.
