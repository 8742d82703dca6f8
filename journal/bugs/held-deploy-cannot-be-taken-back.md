# A deploy into a held cluster could not be taken back

**Found by** a model testing backups.

**How it showed.** Messages were in flight at the cut, and a deploy changed their type. The rollback then said that five shards had not answered.

**Cause.** A deploy's check waits until the messages of the last deploy have been delivered, and a held shard delivers none.

**Fix.** A held shard does not wait. Its trial covers the unsent letters. Protocol 8.

**Test.** `Restore.ADeployIntoAHeldShardCanBeTakenBackThoughMessagesAreOnTheirWay`.
