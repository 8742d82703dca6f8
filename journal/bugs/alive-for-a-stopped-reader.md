# A stream of many readers said `alive` while one's shard was stopped

**Found by** a model testing the gateway.

**How it showed.** With 31 readers and three of seven boxes dead, `alive` went on for all of the 20 s that were watched.

**Cause.** Each keepalive checked only one reader, in turn.

**Fix.** It also checks one reader of every shard.

**Test.** `ManyReaders.AreOutOfTouchAsSoonAsOneShardIs`.
