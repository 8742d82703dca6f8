# A large cluster's deploy started over, and its drain was cut off

A model ran whole outages on 24 machines, where a deploy took 185 s and restarts left shards degraded. It then showed four causes on one machine.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A check of 37 s failed with `--timeout 47` | The command gave each box 15 s, and the next box began at the first shard | `deploy` and `rollback` give a box the whole timeout. [Pings](requests-wait-for-a-dead-box.md) tell a dead one | Only the finder's script, since it takes a check of over 15 s |
| Eight shards took 415 to 450 commits, where one took 100 | Waves of 1, 2, 4 and so on each walked their shards to the end | All shards take turns, and each answer lets one more work at a time | `LongChecks.GoOnSideBySide*` |
| A process waited 15 s for a deploy whose command had timed out | The gateway asked whether the deploy was wanted only after it had bound every shard | It asks before each slice, and frees the shards that it has bound | `LongChecks.EndAndBindNoShard*` |
| SIGTERM ended a host after 60 s of a sound drain, with no word | The limit counted from the signal | It counts from the last copy that left, and the host logs what it leaves behind | `DepartureTest.WaitsForAsLong*`, `WaitsLonger*` |

## What the waves were for

A hook that crashes restarts the nodes of every shard that tries it, and a crash shows only as a late answer. So the others must not run far ahead of a late shard.

- **Rounds in step** were tried first: each shard does one slice, and the next round waits for all. Eight shards took 226 commits, since every round cost its slowest commit.
- **A lead of four slices** over the oldest open request took 141, for 114 slices (`LongChecks.StandStill*`). Each is one run on a busy machine.

The price is that a hook which crashes on each shard's twentieth slice, say, now meets several shards where it met one.

## A wrong guess about drains

We first counted only copies that had left. The finder's drain still ended at 60 s, because its three copies shared one link and all ended after about 90 s.
The map shows no bytes, and no frame tells the draining box of another's progress. So while the map shows a copy on its way, the limit is ten minutes. A single move that takes longer is still cut off, now with a line in the log.
The unit's `TimeoutStopSec` rose from five minutes to an hour, as the pods' grace is.
