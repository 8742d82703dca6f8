# A recovery released a restored cluster that was still held

**Found by** a model testing the operator's tools.

**How it showed.** A held cluster lost every disk of one shard, and was recovered. With no `release`, 18 of 20 inputs were saved and 11 restored timers fired.

**Cause.** The hold is in each shard's state, so the emptied shard had none. The others took its first message as proof of a release.

**Fix.** The reviver's last step asks a sound shard whether it is held, and if so holds the revived one, from protocol 10 on. No release can begin meanwhile, since that first needs an answer from every shard.
Keeping the hold in the map was not chosen: a cluster that 0.6.0 has restored and released would look held.

**Test.** `Recovering.AnEmptiedShardOfARestoredClusterIsHeldIfTheOthersAre`.
