# Figures that stay true when the cluster stops

**The problem.** With three of five boxes frozen, 0.4.0 showed "Shards safe 40 / 40" and a longest wait of 3 ms. Shards were counted
from the map, which only a majority can change, so it is most wrong when things are worst. The wait was that of a primary for its
backups, and a gateway that is out of touch turns inputs away before any primary sees them. A shard whose node was stuck was
"healthy" for minutes, since no box was missing.

## Which shards have stopped

All options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Add a rule for each cause: a stuck node, a reload, a full window | The next cause is missed again |
| Probe every shard for each status | A read is a log entry, so every scrape of every box would wake every shard |
| The age of the oldest pending request | It falls back each time that a request expires, at 10 s, and is zero once clients give up. It also blames a shard for one process that turns inputs away |
| Probe only a shard that has kept a request waiting for 1 s, until it answers | Chosen. It costs nothing while all is well, and measures what clients meet |

Gateways report moments and not lengths, so the wait also climbs if the gateway's own thread is stuck. Every box's findings go into
every status. The shards are then counted by the same function as before, on a copy of the map in which silent boxes are down and
unanswered shards have no members. A box that does not serve blames no shard, since it may route by an old map.

The limit of 3 s is a choice: above a usual failover, and below the promise of 5 s. An idle shard that is stuck is not noticed until somebody asks it
something.

A wrong guess: the first test stopped every node once with `SIGSTOP`, and no shard was ever unanswered. The hosts had replaced the
nodes within about a second. The test now stops each new one too.

## Counters

`tandem_inputs_total` was a sum over the primaries that answered, so it fell while a box was silent, and Prometheus took the fall for a reset.
Keeping the highest sum would also keep a shard that was counted twice while it changed hands. So each box keeps the highest count of each
shard, and leaves the counters out until it has heard every shard. The price is a census for each shard in a box's answer, in place of one for each lane.

## Alerts

`absent(tandem_in_touch == 1)` asks about all clusters at once. A dead cluster has no series to group by, so the rule now remembers those of
the last day. In `promtool`, the old rule fired in neither of the two scenarios in which one cluster of several dies.
