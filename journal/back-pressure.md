# Back pressure is by process, and is part of the state

## Problem

Messages between shards are always taken, so that cycles cannot deadlock. Something else must then bound memory when a shard
is stopped for minutes, a receiver is slow or a process is parked, and it must spare the other 74 processes of a typical
shard. All of this is reasoned; `tests/runtime/pressure_test.cpp` has a story for each row.

## Options

| Option | Verdict |
|---|---|
| The host refuses a shard's inputs when its outbox is long | Simple, but a shard talks to some 150 others, so one stopped shard would hold up thousands of strangers. It remains for a shard that is itself overloaded |
| Credits for each pair of processes | Exact, but state and traffic for every pair on the hot path, and a cycle can deadlock |
| Press upstream with a lease | Each expiry lets a round trip's worth through, so an hour's outage still fills memory |
| **Press upstream until lifted** | Chosen. It costs nothing until something is stuck, and the exactly-once channel makes the lifting reliable |

The confirmations that trim the outbox are already in the log and name the shards that lag. So every copy can charge a
lagging send to its author, and pressure needs no entry of its own. A failover changes nothing about who is pressed.

## Cycles

Standing requests could keep each other alive round a cycle, and the grid is full of cycles. Each request carries its
distance from the cause, a process passes on the least that it holds plus one, and four is the end. When the cause goes, the
distances count up and run out, as in distance-vector routing.

Pressing every sender of a pressed process would spread over a random graph in those four hops. So a sender is pressed only
if its message was kept as mail or led to a send into the congestion.

## Thresholds

A send counts as stuck after one second and 16 MiB as too much. A half-second failover of the receiver of a process that
sends 200,000 messages a second leaves about 8 MB, so an ordinary failover presses nobody.

A park at the 128 MiB quota ends by itself. Asking for an operator would have broken the promise that two lost boxes need none.

## Left open

A backlog stays in memory and in snapshots; it does not spill to disk. The quotas are for each process, so very many
producers that each stay below theirs are bounded only by the one-second rule.
