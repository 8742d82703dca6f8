# Durable consumers: one short position for all shards

## The problem

A historian had to follow each process by name, could not learn of new or short-lived ones in time, and lost whatever expired while it was down.
It needs one stream for a prefix, kept until acknowledged, with a position that is short enough to store beside each batch.

## What a position is

The choice was reasoned, and only the last row was built.

| Option | For | Against |
|---|---|---|
| An offset for each shard | A stopped shard holds up only its own records, and shards can push | An id grows with the cluster: about 10 KB for 2,000 shards. A split or a restore into other shards must translate it |
| One process that every shard sends its records to | Nothing new in the runtime | One core takes the whole stream, each record is logged again, and the backlog lies on four boxes |
| A table in the cluster from short ids to offsets | Short ids | Each id must be committed before it is sent, and kept for as long as a client might hold it |
| **One order for all records, by a stamp and the hash of the name** | The id is 32 characters and names no shard, so splits and restores need no rule | A gateway may pass a record on only when every shard has promised to have no earlier one |

A shard stamps each kept record with the larger of its logged clock and its last stamp plus one. A read is an entry in the log, and raises the last stamp to the clock,
so its answer is that promise, and it passes the gate like any other. Each read also carries the highest stamp that the gateway has seen, so a shard with a slow clock delays nobody.
The price is the polling, and that one stopped shard stops the stream.

A restored cluster's clock may be behind a position from the old one, which can run on. So the top bits of a stamp count restores, and an id also holds the count of the cluster that gave it out.
That is enough to say `reset` to a reader that has gone past the backup, and to refuse an acknowledgement from the future, which would drop records unseen.

## Where the records lie

A backlog is part of its shard's state, so failovers, repair and blackouts needed nothing new. Pointing into each process's own output would save a copy of five minutes' records,
but would keep ended processes in memory, and a page would touch thousands of them. Records go instead into blocks of 64 KiB that never change and that spill to disk.
A snapshot in progress or a cut holds a block by a shared pointer, an increment has only the new blocks, and a second backup into the same folder finds the same bytes.

## The quota

Each shard enforces its range's share of the quota from its own log, so all copies stop the same process at the same event. A quota of the whole would let one busy process use more,
but shards would have to borrow from each other. A full backlog acts as a congested receiver in [the back pressure that exists](back-pressure.md), which already reaches the senders of a process that only emits and ends.
Holding processes one by one would not stop clients that start new ones for ever, so those inputs are turned away too.

`GET /v1/outputs?prefix=` is a consumer with a lease, which its reader's own polls acknowledge, and which is dropped where another would push back.

## Measured

`tandem bench --load consumer --boxes 3 --nodes 2 --processes 30000 --no-pin` at `5126c0f`, one run for each rate, on 32 cores that other builds and tests were using. A wait runs from when a meter's timer was due until the reader had its record.

| Records offered a second | For | Reader | Taken a second | Median wait | 99th percentile |
|---|---|---|---|---|---|
| 200,000 | 5 s | HTTP | 199,350 | 15 ms | 31 ms |
| 200,000 | 5 s | C++ client | 199,363 | 15 ms | 27 ms |
| 1,000,000 | 3 s | HTTP | 993,675 | 28 ms | 98 ms |
| 1,000,000 | 3 s | C++ client | 993,588 | 25 ms | 96 ms |

The reader kept up at both rates. The time counts until the last record has arrived, which is why the rate taken is a little below the one offered.

## One stopped shard

A stopped shard held up every stream, even that of a part which had no process on it.

| Option | Verdict |
|---|---|
| Go on without the shard, and list its range in each id as an exception | Reasoned. Two readings would differ in order, which the manual rules out, and an acknowledgement could be confirmed only in part |
| Stamp the shard's records afresh when it returns | Reasoned. Another gateway may have passed them on under their old stamps, so a reader could get them twice |
| **A part asks only the shards that own some of it** | Chosen. Each part has a position of its own already, so no id and no promise changes. Four readers also log a quarter of the polls that they did |

A whole stream must still wait: its order is fixed, and the stopped shard may hold its next record. Shard 0 names the consumer in every id, and only its word is in a backup, so opening and acknowledging still need it.
`Consumers.APartGoesOnWhileTheShardsOfOtherPartsAreStopped` stops shard 0 under an open stream.

## Known weaknesses

- Copies of a shard stamp alike only if their processes emit alike. If one process is not deterministic in how many records it emits, the stamps of its neighbours' records in that entry differ between copies.
  A reader that changes primaries at just that entry could skip or repeat one.
- A `DELETE` that a cut-off box sends again within its 10 s of patience can remove a consumer that was made again meanwhile. The reader then gets 404, so it is not silent.
- Blocks are not compressed, and a node loads or copies a shard's whole backlog through memory, as it does its mail.
