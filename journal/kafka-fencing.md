# Kafka: fencing the writer with transactions

**Problem.** `kafka out` of 0.6.1 had no fence. A bridge read the end of the topic to see what an earlier one had written, and watched its own clock to notice a freeze. Seven entries in `bugs/kafka-out-*.md` each added a rule, and two known bugs stayed.
A model testing the bridges on Apache's broker then found two more. If the topic was compacted between a kill and the next start, records lay as 3, 1, 2, and Kafka kept 2 as the key's last. And another producer's open transaction hid the records that the bridge looked for.
The topic is the wrong place to ask: retention, compaction and strangers all change it, and reading it stops no frozen writer.

**Decision.** Records and the id of the last one are committed in one transaction. Kafka fences every earlier writer of that transactional id. `other_writers`, `topic_tail` and the freeze watch are deleted.

## Where the last id lies

A model's trial on Kafka 4.4.0 measured both, on crowded cores, with a commit every 100 ms.

| Option | Median delay | Reading it at a start | Verdict |
|---|---|---|---|
| No transactions | 75 to 153 ms | | Loses, as above |
| A record in a second topic | 153 to 492 ms | 0.5 to 1.4 s | Another's open transaction in that topic hid it, and 1,000 records were committed twice |
| The text of a group's offset | 129 to 233 ms | Under 0.12 s | Chosen. Kafka forgets it after 7 idle days, so a running bridge renews it each hour, and one that finds none says so |

## The name

It must differ between clusters, outlast a restore, and fence the old parts when their number changes. These were reasoned, and the last was built.

| Option | Verdict |
|---|---|
| Consumer and topic alone | Two clusters with one consumer's name, which the manual allows, fence each other and overwrite each other's id. So does a restore for a drill |
| A random number that the bridge keeps as a position | It outlasts a restore, but a token for one consumer may keep no position. And the drill again |
| The gateway tells the parent's name | A new field, which a cluster of 0.6.1 lacks, and a second judge of histories |
| **The issuer in the stream's ids, and the part. A bridge lists the groups of its consumer and topic, and offers each one's id to the cluster as an acknowledgement** | The cluster already refuses an id of another history. One rule then covers a restore, a recovery, a stranger and a change of parts |

A bridge fences each writer whose id the cluster takes and whose part overlaps its own, and leaves out the records that those ids cover. Acknowledging alone would not do, since a new part starts at the earliest of the old parts that it overlaps.

Traps:

- Two bridges with different parts that start together would each list the groups before the other has one. So each commits an empty transaction first, and lists then.
- The cluster answers 200 to the id of a deleted consumer of the same name. Its stamps may be ahead of the new consumer's on a shard with a slow clock, so such an id covers nothing.
- A writer that is frozen past the transaction's timeout is told that it is fenced, with no successor. Exiting would need a supervisor, and starting again at once would make two bridges fence each other for ever. So it stands by until a record has waited 5 s, and longer if it is fenced again at once.
- The stream's reader blocks for up to a keepalive of 100 ms, so "commit when the stream pauses" would have added that to every lone record. The bridge commits when it has used up what it has received, if the last commit is 100 ms old.

## Two small cures that came with it

- Kafka gives one error for a large batch and a large record. The bridge halves its batches, and gives a record that is larger than a batch a transaction of its own. Only such a one stops it. Asking for the topic's limit would have needed another right.
- The id's text also has the number of partitions, and the bridge keeps to that when the topic grows. A refusal would have stopped the consumer's processes in time, and a warning would have left a reader that drops repeats with 6,200 records of 10,200.

## What it costs users

Readers need `read_committed`, which Java's client does not have by default. The bridge needs rights on a group and a transactional id. A topic's end offset now counts markers too.
