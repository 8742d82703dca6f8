# Records were applied twice after a change of the bridge's `--to`

- **Found by** a model testing connectors.
- **How it showed.** A busy bridge got SIGTERM, and started with another `--to` and its old `--name`, as the manual advises. Over three such changes, 90,004 records were applied up to 137,408 times.
- **Cause.** The bridge left in mid-batch and stored no position. Only the old processes knew the repeats.
- **Fix.** A reader that is stopped, or loses its partition, finishes its batch and stores its position. A kill leaves the same hole, so `NAME:PARTITION:to` says under which `--to` the partition is open, and another is refused.
  A bridge that finds it open closes it only once it has been at the partition's end, since the killed one may have got that far.
- **Cost.** A stop takes up to 5 s if the cluster does not answer. Each partition takes a second position, and a commit on every shard when it is given or taken. A bridge of 0.6.0 leaves no mark, so a change straight after one is not refused.
- **Test.** `KafkaIn.TakesAnotherDestinationOnlyAfterAStopInGoodOrderAndThenRepeatsNothing`.
