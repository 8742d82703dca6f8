# A rolling restart lost the past of every shard

**Found by** a model testing the operator's tools. After each box had been restarted by SIGTERM, none could replay an earlier time, though the status said that all could.

**Cause.** A drained box returns by a snapshot, which leaves a hole in its log. Before a hole the tool trusted only snapshots, since entries there may be of an abandoned branch.
Reading the code showed a second cause. A box with no shards began its snapshots' serials at 1 again, so new files later replaced retired ones of the same name.

**Fix.** A copy leaves [a mark](replay-tells-an-undone-event.md) when it is dropped or skips a gap, and the tool follows the way back from each. `--since` tells both sides of a hole, and says that a part is missing.
That alone failed for a quiet shard, where no entry lies between the time asked for and the hole. So the mark also says when the copy last heard that it had all that was committed.
Serials go on from those of the retired files.

**Test.** `ReplayAt.ABoxKeepsItsPastThoughItReturnsByASnapshot`, `Replay.TheLogBeforeAHoleCountsAsFarAsItWasCommitted`, `PastAndPurge.AShardThatIsDroppedBeforeEachRestartKeepsEachSnapshotAndEachMark`.
