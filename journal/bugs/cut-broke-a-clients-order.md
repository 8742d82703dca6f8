# A backup had a credit, and lacked the debit before it

**Found by** a model testing the operator's tools. A client debited one process, waited for the acknowledgement, and credited another. With a tenth of one link's
packets lost, an export had 49 debits and 55 credits.

**Cause.** Each shard cuts when the gateway's request reaches it, and went on answering. Only parcels bear the cut's stamp, so an order that ran through a client,
a reader or a service was not kept.

**Fix.** The gate holds a shard's answers from its cut until the seal is committed (`replication/log/cut_wait.hpp`). The seal comes only when all shards have cut.
Handlers, commits and messages go on. A primary that has waited 250 ms logs a `drop`, unless it has logged the seal, and the gateway takes the cut again.
No frame between boxes changes, so the order holds as soon as every box has the program.

| Option | Verdict |
|---|---|
| Cut at a fixed time | Reasoned. Clocks differ by more than a client's round trip |
| Stamp the clients | Reasoned. It misses an order that runs through two of them, or through a service |
| Hold answers with no limit | Reasoned. One dead gateway would stop all answers for the cut's lease of a minute |
| A fixed limit | Reasoned. A cluster with one slow shard would never get a backup. So the limit doubles with each drop, up to 4 s, which covers the 3 s that a node may lag |
| Shrink the limit at each seal | Reasoned. In a failed try the late shards are sealed at once, so the limits of a large cluster would never all be high together. They fall back 15 s after the last drop |

**Cost.** Each backup, scan and cut of a follower delays answers by about two commits of the slowest shard.

**Test.** The four stories of `HalfTakenCut`.
