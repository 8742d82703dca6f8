# `kafka out` stood by for the bridge of another cluster

- **Found by** a model testing the connectors. 0.6.0 did not have it.
- **How it showed.** Two clusters, each with a consumer `books`, wrote to one topic. The second bridge wrote none of its 100 records in 30 s.
- **Cause.** `tandem-source` names no cluster, so each new record of the other cluster looked like the work of [a successor](kafka-out-wakes-after-its-successor.md).
  Likewise, the other cluster's record passed for this one's if it had the same process and microsecond.
- **Fix.** A bridge stands by only for ids that name its own cluster, or for the very record that it seeks. A restore changes the cluster in an id, so records of any cluster still count as written, but another's must also have the same number.
  If its own stream comes to name a cluster whose records it has passed over, the bridge reads the topic again, as after a freeze. What it writes is unchanged.
- **Rejected.** With the cluster in `tandem-source`, a restored cluster would [not know its own records](kafka-out-repeats-after-a-move.md).
- **Still open.** An id does not tell an unrelated cluster from the one that was backed up. So a record with the same process, microsecond and number counts as written.
  And another cluster's older record of the same source ends the search, so a killed bridge's records repeat from behind 4,000 of those. Searching on would make a restored cluster's bridge read the whole topic.
- **Tests.** In `KafkaWrites`: `AreNotLeftToTheBridgeOfAnotherCluster`, `AreNotMistakenForAnotherClustersOfTheSameMicrosecond` and `AreNotRepeatedThoughARestoreHasChangedTheirCluster`.
  `KnownBugKafkaWrites.AreNotRepeatedFromBehindTheOlderRecordsOfAnotherCluster` shows the repeats.
