# A deploy belongs to the map, not to the gateway that began it

## Problem

A deploy must switch every shard or none. The gateway that runs it can die or pause halfway, and two operators can deploy
at once. All of this was reasoned; tests kill the gateway midway and race three deploys.

## Options

| Option | Why it lost or won |
|---|---|
| Each shard switches when it sees the module in the map | No step at which a shard can refuse before others have switched |
| Two phases, and a later deploy replaces an unfinished one | If the later one is then refused, shards stay on two modules and nothing records it |
| Two phases; the map admits one deploy at a time and the cluster finishes it (chosen) | Every deploy ends, one way or the other |

The map names the module as `deploying`. Every shard is asked to prepare, and only if all agree to switch. Both steps can
be repeated, so the first live box simply runs them again for any deploy that is still in the map after 3 s.

That leaves a gateway that was paused in the middle of an old deploy, and wakes to prepare and switch shards back. So each
step carries the version of a map that named its module, and a shard refuses an older version for another module.

The price: while a shard is stopped, a deploy cannot end, and no other can begin. Deploying to 4,000 shards with 300,000
small processes on five boxes took 122 ms in the one run that was timed.
