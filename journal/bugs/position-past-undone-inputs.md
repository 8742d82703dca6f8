# `kafka in` stored a position past records that a recovery had undone

- **Found by** a model checking the record of clients' requests under faults.
- **How it showed.** A bridge ran on through a `tandem recover` that lost the records of its last second. Ten of 30 were never applied, the position was 30, and nothing was logged.
- **Cause.** The bridge repeats `PUT {from, to}` until the cluster is back. A shard checked that it still had `from`, which says nothing of the inputs between the two.
- **Fix.** Reading a position also gives the cluster's *timeline*: a hash of its origin, and of the epochs from which shards give numbers out again. The bridge sends that with each `PUT`, and reads again from the position on 409.
  The gateway compares it once more when it has the shards' fences, since a request can wait there through the recovery. It needs no new protocol.
  `Tandem-History` would not do: clients keep the highest, so any answer of the recovered cluster replaces the old one.
- **A second case.** If the recovery lost a stored position too, an idle partition was not read again until its next record. An idle reader now reads its position every 10 s.
  Its test showed that two starts from the same copied folders had one timeline. Each now draws an id.
- **Cost.** Each such reading is a commit on every shard. After a recovery a bridge sends up to a second of records again, which are answered as repeats.
- **Other producers, and disks from images,** have [their own entry](position-raised-without-a-timeline.md).
- **Test.** `KafkaIn.StoresNoPositionForInputsThatWereUndoneSinceItsLast`.
