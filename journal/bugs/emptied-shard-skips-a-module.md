# A shard that was emptied during a deploy skipped the modules between

**Found by** a model testing the fixes of `recover`.

**How it showed.** A shard was destroyed between the check and the switch of version 3. After `recover` it went from version 1 to 3, and messages of version 2 parked 10 of 40 receivers for good.

**Cause.** The reviver waits for a deploy that is under way, and that deploy switches the shard first.

**Fix.** From protocol 9 on the deploy waits for the reviver ([set-back-shards.md](../set-back-shards.md)).

**Test.** `Recovering.AShardThatIsEmptiedDuringADeploySkipsNoModule`.
