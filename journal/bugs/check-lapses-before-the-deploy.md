# A deploy could begin after its check had lapsed

**Found by** a model that listed the limits which the manual admits.

**How it showed.** It was read from the code. A shard keeps a check true for 15 s. If the deploy began later, a state that no longer fitted parked its process.

**Cause.** The gateway renewed the leases only during the check. Its own pause, the wait for its client's consent and the map's retries all came afterwards.

**Fix.** The gateway stops asking the map 11 s after it last renewed them, and says to try again.

That was too little, since a request that is already in etcd can be granted late. With a proxy that held etcd's traffic for 22 s, a process parked in two of four runs.
From protocol 10 on the gateway sends `PrepareIfFit`. A shard whose check has lapsed checks again, and prepares if that passes. Otherwise it refuses that deploy for good, so that no other gateway can go on to a switch.
`TurnDeployBack` then makes it a deploy of the running module, whose `Prepare` already frees the other shards. Behind the same proxy the deploy was turned back, and it went through when no state had changed.

To go on renewing the leases while the map is silent was only reasoned. Processes would wait for as long as etcd is away, and the gateway's death would still park them.

**Cost.** A request, a change of the map, and a number in each snapshot.

**Test.** `Deployers.BeginNoDeployWhoseCheckLapsesOnTheWayToTheMap`, `LateDeploys.*`, `AfterTheCheck.AShardWhoseCheckHasLapsed...` and `Recovering.AShardThatIsSetBackIntoADeployWhichWasTurnedBack...`.
