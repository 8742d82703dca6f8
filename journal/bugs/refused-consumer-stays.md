# A refused consumer stayed in some shards

**Found by** a model testing the stated limits. Forty `PUT`s raced for the last 20 of 100 places. Some that got 409 were listed, could not be read, and filled their quotas, so every input got 429.

**Cause.** Each shard counts for itself, and the shards met the requests in different orders.

**Fix.** The gateway gives a `PUT` to shard 0 first, and to no other if that refuses. If shard 0 is silent the others still get it, so that a quota can be raised meanwhile, and the answer is 503.
To delete a half-made consumer afterwards could delete one that another request had just made whole.

**Still possible.** A `PUT` at the limit that overtakes a `DELETE` on some shard is refused there. Sending it again completes it.

**Test.** `Commands.ThatShard0DecidesReachNoOtherShardIfItRefuses`. A race on three real boxes passed three times without the fix, so that test was not kept. **Cost.** One more commit for each `PUT`.
