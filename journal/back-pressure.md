# Back pressure is by process, and is part of the state

## Problem

Messages between shards are always taken, so that cycles cannot deadlock. Something else must then bound memory when a shard
is stopped for minutes, a receiver is slow or a process is parked, and it must spare the other 74 processes of a typical
shard. The options are reasoned; `tests/runtime/pressure_test.cpp` has a story for each row.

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

A send counts as stuck after one second, and 32 stuck sends or 16 MiB as too much. A half-second failover of the receiver of a process that
sends 200,000 messages a second leaves about 8 MB, so an ordinary failover presses nobody.

A park at the 128 MiB quota ends by itself. Asking for an operator would have broken the promise that two lost boxes need none.

## What failed: a slow receiver

Confirmations were expected to handle a slow receiver too. On real boxes, with 1,000 senders flooding one 60 µs handler
(`tests/faults/run.py play overload --seed 2`), unrelated processes waited 3 to 15.6 s throughout. A second's grace at ten
times the receiver's speed is ten seconds of log, and everyone else in that shard queues behind it. Worse, one stuck send was
enough to press a process, so 19 of 32 bystanders were pressed.

The queue had to leave the log. Copies cannot time a handler alike, but the primary can time it and log the result. A note
gives a slow process a slice of so many messages for each Tick; the rest become mail, which is quick, and presses only its senders.

| One run each, load average 30 to 70 on 32 cores | Bystanders before the kill | Repair | Longest wait after the kill |
|---|---|---|---|
| A slice for each Tick | 2.6 s at the onset, then under 0.9 s | 5.7 s | 5.8 s |
| A slice every 15 ms, which leaves a joiner time to catch up | 0.7 s at the onset and under 0.4 s for 30 s; then one episode of 14 s | 1.5 s | 2.1 s |
| The same, and 32 stuck sends before a process is pressed | 1.4 s at the onset, then under 0.7 s | 0.4 s | under 0.7 s |

The first two runs failed the 5 s rule. The 14 s left too little to trace, but a box that is short of CPU gives stalls like it.

## What is not solved: a box whose nodes are short of CPU

We logged why each shard turned inputs away, and during `overload --seed 8` let some boxes' nodes run for only 10 ms in
every 100, for 15 s. Their hosts ran freely. One run each, load average 50 to 100 on 32 cores.

| Starved | Longest wait | Longest time for which a shard took no input |
|---|---|---|
| None | 1.08 s | 0.54 s |
| One box; another box | 5.4 s; 6.8 s | 4.5 s; 14.7 s. Both because a backup was behind |
| Four boxes | 16.1 s | 7.8 s, likewise |
| The same single boxes, with the remedy below | 13.6 s; 12.0 s | Not logged |

- **Wrong guess:** that Ticks keep the lag at its limit and so starve inputs. One test holds both back, and they resume
  together. Lag restarts from zero when the node reaches its mark, so a copy then lets both in for half a second.
- **The cause:** in that half second the primary logs work at its own speed, which the slow copy needs seconds to run.
  Messages are taken all the while, since they wait only for the primary's node. The host still syncs and acknowledges
  promptly, so nothing takes the box out.
- **Tried and dropped:** letting inputs and Ticks in for 50 ms about once a second while only a backup is behind. It did
  not help, and the slow box's own primaries delay their processes by seconds anyway.
- **The fix:** a backup that stays behind for 1.5 s while its primary's node does not is reported as a stall, so its box is
  taken out. A heavy shard, whose copies all lag, accuses nobody. Lag is now the true age of the oldest entry that has not
  run. In one run of the same test the starved box was taken out and the longest wait was 2.7 s. It was readmitted and taken
  out again three times in the 15 s, since a box with no shards looks well.
- **1.5 s was too short.** A bad handler holds its node for a second of CPU time, and the node's other shards look like a
  backup that lags alone. Under AddressSanitizer, at a load of 80, two of nine such handlers got a sound box taken out. It is
  now 2.2 s; the starved box's wait was not measured again. A node that needs over 3.3 s for that second still costs its box.

## Left open

The quotas are for each process, so very many producers that each stay below theirs are bounded only by the one-second rule
and by the disk that their backlogs [spill](spilling.md) to.
