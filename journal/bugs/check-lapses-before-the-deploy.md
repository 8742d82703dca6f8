# A deploy could begin after its check had lapsed

**Found by** a model that listed the limits which the manual admits.

**How it showed.** It was read from the code. A shard keeps a check true for 15 s. If the deploy began later, a state that no longer fitted parked its process.

**Cause.** The gateway renewed the leases only during the check. Its own pause, the wait for its client's consent and the map's retries all came afterwards.

**Fix.** The gateway stops asking the map 11 s after it last renewed them, and says to try again.

**What is left.** A request that is already with a coordinator or in etcd can still be granted late. To close that, shards would have to refuse a `Prepare`, and the map would need a step that calls a deploy off. That was not built.

**Test.** `Deployers.BeginNoDeployWhoseCheckLapsesOnTheWayToTheMap`.
