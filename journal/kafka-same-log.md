# Kafka: knowing that an offset still means the same record

**Problem.** A process takes a record for a repeat by its offset. If Kafka gives that offset to another record, the new one is skipped, and nothing says so. 0.6.1 compared one record, which it noted every 10 s after sending it.
On Apache's broker a model lost 20 of 30 new records in two ways: a power cut took the last 20 records, all later than the compared one; and a topic made anew had a transaction's marker at the compared offset, which passed for "nothing to compare".

## A topic made anew

The bridge stores a hash of the topic's id. librdkafka goes on by itself in the new topic at the old offset, so the bridge also asks before it sends a batch, at most every 250 ms for all partitions together.
Asking only after a lull, as before, misses new records that lie in the queue right behind old ones.

The library sends that question to the broker that was last named as the controller. Its mock names one that does not exist, and every bridge waited for good. A dead broker would have stalled all partitions likewise, so the bridge asks one that has just answered.

## A lost tail

The plan was to store the leader's epoch with the position, as Kafka's own consumers do. **That is not enough here.** Their position is ahead of all that they have used. Ours is up to a second behind what has been sent, and processes remember those offsets.
If the log is cut between the two, the position is sound, and new records are still skipped. So the bridge must know the furthest offset that any bridge may have sent.

| Option | Verdict |
|---|---|
| Scan all processes for the producer's highest number when the leader has changed | A scan of millions for each partition, just when a broker has died |
| Take an answer of `duplicate` for a record of a new epoch as proof | A gateway's own retry is answered so too, and a repeat can be answered `saved` |
| Raise a position before each batch | Two commits on every shard for each batch of each partition. Kept only for tokens that cannot reach the next option's name |
| **Before each batch, send a blank whose number is the last record's offset and digest, to a name that is no process** | One commit on one shard. Chosen |

Kafka loses only the end of a log, so if that record is there, all before it are. If no record is there, it was compacted away or lost, and the stored epoch decides: the library asks the leader where that epoch ended.
A running bridge ends a batch where the epoch changes, and looks for the record then.

The bridge stops, and does not renumber. Going on by itself needs the offset at which the logs part, which the library gives only within an error's text, and a decision about records between the position and that offset, which is the operator's.

## A mark that a backup lacks

A cut is not ordered with what a client has seen, so a backup can have an input and lack the mark before it. A recovery can do the same. If Kafka also lost those records, the new ones at their offsets were skipped.

| Option | Verdict |
|---|---|
| List the producer's numbers after each change of timeline | Reasoned. Every blackout changes the timeline, and the listing walks all processes for each partition |
| Reserve offsets ahead in a position | Reasoned. Any new leader within the reserve would stop a restored bridge for nothing |
| **Each shard keeps the highest number that it has taken from a producer with a position** | Chosen. It lies in the same state as the inputs, so nothing can part the two. `GET` of the position gives it as `furthest` |

Such a record has no digest, so the epoch alone decides. The epoch therefore became a position, which every shard has before any record of that epoch is sent. It changes only with the leader, so that costs little.
A shard notes numbers only once it has the producer's position, or any sender could fill the table. Until then the bridge gives its landmark to every shard.
At first the bridge read only that position, and not the mark in which 0.7.0 had kept the epoch. A model reading the change saw that a tail which was lost between the two bridges could then pass for compacted. The mark now counts until the position is set (`KafkaLostTail.IsNoticedByTheEpoch*`).

## A landmark that has expired

Kafka lost a tail, refilled it and deleted it, all while no bridge ran, and the next bridge saw no gap. Kafka forgets the epochs of deleted offsets, so this looks just like a sound log whose leader changed and whose records expired.
Nothing can be delivered in either case, but the first is a gap, which must be told. So the bridge stops and asks for `--accept-gap` when the oldest offset has a later epoch than the last one under which a bridge saw the landmark.

That rule alone would stop the bridge of every quiet partition at a broker's restart, and people would give `--accept-gap` for good. So an idle reader looks at its partition's ends every 5 s. It raises the epoch when the landmark has outlasted a leader, and notes when the landmark has expired.
A needless stop then takes both an expiry and a new leader with no look between them.

Two things are trusted. Offsets that a bridge has seen deleted do not come back, fill up to exactly the same offset and go again between two looks. And the first start after 0.6.1, which stored no epoch, takes an expired landmark for sound.

## Markers

A partition can end with markers and aborted records. The position stayed before them, so the group's lag never reached 0, and once they had expired the next bridge took them for a gap.
Raising the position past them looks like the cure, and loses records: Kafka can lose the markers and put records there, and the last record still stands. So the position stays, and a separate mark says how far there was no record.
