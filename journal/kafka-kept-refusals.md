# Kafka: refusals that the cluster keeps

**Problem.** A record that waits at a parked process can be refused days later. The bridge of 0.6.1 learnt that only by sending the record again, and a process keeps a refusal for 10 minutes and up to 16 MiB.
So it held the position back, asked after each parked process every second, swept all waiting records, and kept marks of what it had copied. About ten entries in `bugs/kafka-*.md` patched that, and five known issues stayed.

**Decision.** A producer can ask the cluster to keep its refusals, each with a typed cause, until it acknowledges them. The position then passes a parked record at once. The polling, the sweeps and `copied_refusals` are deleted.

| Choice | Instead of | Why |
|---|---|---|
| A hidden consumer, served by the requests for consumers | New state and frames | Snapshots, spilling, splits, backups and erasures needed no line |
| One for each producer, so for each partition | One for each bridge | Mail knows only its producer's hash, and partitions move between bridges. Their names sort last, so a record that is emitted does not visit them |
| A page on request | A stream | A lane serves 64 streams, and each asks every shard 10 times a second. A partition asks every 10 s, or each second for 10 minutes after a refusal or a parked process |
| The input is kept with its refusal | The number alone | The position no longer holds Kafka's record, which retention or compaction may delete first |
| A full queue pushes back its producer | Holding the processes that fed it | New processes would escape that, and other producers would suffer |
| It keeps only the refusals of its owner's inputs | Any of that producer's | The first version let a token ask for another's producer with a tiny quota, which would have stopped that producer at its first refusal |

A refusal that comes as an answer is still copied at once, since the record is at hand. The bridge remembers its offset until the queue shows it too, so it is copied once unless a bridge dies.

## Before the upgrade

A cluster of protocol 10 keeps nothing. Refusing to run would stop the readings for as long as an operator keeps the way back open. Instead the bridge sends a parked record again until it has its outcome, and its partition waits.
An answer that is forgotten, or that reads like an operator's drop, is logged and copied as `perhaps:`. That also holds after the upgrade for records that an earlier bridge left open, until a bridge has once caught up.
