# A deploy was refused, and ran all the same

**Found by** a model testing deploys. The box that had begun a deploy was killed, and a field that was to go gained data. The command asked another
box and exited 1, and three seconds later every shard switched.

**Cause.** The second box reported its own check, without asking whether the map already named the module.

**Fix.** Before a refusal, the gateway asks the coordinator to join a deploy of that module, which succeeds only if one has begun. Its own map would
not do, since that can lag.

**Test.** `Deployers.JoinADeployThatHasBegunThoughItsCheckNowFails`.
