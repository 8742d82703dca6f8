# Replies, keys and records are kept for a time, within bounds

## Problems in 0.4.0

- A producer's latest reply stayed for ever, and only that one. A batch that asked one process for 100 replies of 1 MB
  overflowed a link; the gateway sent again, and 18 lines came back `saved` with no reply.
- Idempotency keys kept whole replies for a day, with no bound.
- Keys and records aged by the cluster's clock, so a blackout or a step of the clock expired what nobody could have used.
- A record was copied for each subscribed gateway at once, however many one event emitted.

## Large answers wait in the shard

The first plan was to answer inputs Busy once an entry had produced a few MiB of replies. It was dropped before it was built:
whether a neighbour's input is applied would depend on the size of another handler's reply, and a handler that is not
deterministic would then change its neighbours on replay.

So the input is always applied and its reply kept. If the node's unsent answers pass 2 MiB, a large reply is *withheld*, and the
gateway asks again 20 ms later, unless its client has stopped reading. That touches no state. Earlier replies must then be
kept too, for 15 s and up to 8 MiB for each producer and process. At that bound an input that follows unanswered ones is
answered Busy, and one that follows none proves that the gateway has had them all. This bound concerns one process only.
As a side effect, pipelined inputs no longer lose their replies in a failover.

Records work alike. Past 2 MiB the gateways get a reminder, and fetch the rest in pages as their readers take it.

Five boxes on one machine at a load average of 45, two runs each. A bystander sent inputs through the same box throughout.

| | 0.4.0 | Now |
|---|---|---|
| 100 replies of 1 MB from one process: lines with their reply | 82, 91 | 100, 100 |
| The bystander's longest wait | 2.5 s, 1.4 s | 0.75 s, 0.31 s |
| One event emits 120 MB to five readers: the largest host's peak | 212, 216 MiB | 108, 107 MiB |
| The bystander's longest wait | 1.5 s, 1.1 s | 0.80 s, 0.03 s |
| 200 binary connections with no token each begin a 4 MiB batch: that host's peak | 1,294 MiB | 82, 79 MiB |

The last was cured by reading the token from the front of a batch that is still arriving. With 100 replies from 100 processes
nothing changed: all arrived in both versions, and the bystander waited about 0.9 s. The gateway gathers a batch's whole answer
before it sends any. Streaming it is the next thing to try.

## When a reply goes

No HTTP answer proves that the client has it, so the latest reply stays for ten minutes. A binary client says when it has a
large one. An exit drops all but the reply of the exiting event, which is often the one that matters.

Keys cannot go early, or a payment would be made twice, so a full table refuses new ones. A process may keep 64 MiB. The shard's
128 MiB depend on every process's replies, so for the reason above the primary logs that the table is closed or open, and
every copy goes by that.

## Time in which the shard served

| Option (reasoned) | Verdict |
|---|---|
| Leave out the time before each new term | Misses a step of the clock, and a pause of every box, which need no new term |
| Count at most some seconds between entries | An idle shard logs nothing, so it would never expire anything |
| **Leave out every silence of over 35 s, and log a Tick every 30 s while anything is to expire** | Chosen. It costs an idle shard two entries a minute, and only while it has keys, replies or surplus records |

An outage of under 35 s still counts.

## A reader from another history

A position past the end of an output can only come from another history, since every record that a reader has seen was committed.
Such a reader gets `reset`. If the output has grown past that position since the restore, nothing shows it: an `id` is a plain
count, and data folders that were copied back do not know that they were. Only a restore that the cluster is told of could
make the numbers jump.
