# The Kafka bridges beside another cluster, another history or another module

A model testing the bridges against Apache's broker showed sixteen faults, each twice. Four causes lay behind most of them.

| Cause | What went wrong | Cure |
|---|---|---|
| The group of `kafka in` had only the bridge's name | A drill's copy of the cluster took half of the partitions from the live one, with no word and no lag. A bridge of a lost cluster kept its share for five minutes | The group's name has a hash of the cluster |
| `kafka out` dropped a note that its cluster could not place | After two blackouts and a restore, a second restore, or a recovery that emptied shard 0, a backlog was committed twice with no mark. Keys also moved to added partitions | Such a note still marks what it covers as perhaps repeated, and gives a new writer its count of partitions |
| Avro's schemas were fetched again only when a record did not fit | A `double` was rounded to the `float` that it had been, a field that had been dropped stayed so after it came back, and an enumerator got another's name | Each commit first checks the types, and a change aborts the transaction. A number that no `float` prints as is refused |
| A record that the bridge itself found bad used up no number | After a kill, the next bridge found its schema in the registry and applied it, though it had been copied as bad | It gets a blank, as those do that the cluster refuses |

A tuple's Avro name also came from the first field that had its type, so a new field could make the schema incompatible. And with no broker up, librdkafka's listing of groups dialled 6,000 times a second.

## Options for the group

| Option | Verdict |
|---|---|
| Keep the name, and take another only if the group has a stranger | Reasoned. It needs no upgrade step, but the live cluster can be the one that comes second |
| A hash of the authority or of the endpoints | Reasoned. Two clusters may share an authority, and endpoints change as a cluster grows |
| The origin in `Tandem-History` | Reasoned. It has nine bits |
| **A header with the cluster's origin** | Chosen. Rights and alerts that name the group need an upgrade step. Two clusters that run from copies of the same folders still share one |

## What it costs

A note of an unrelated cluster cannot be told from one of a lost history, so a backlog may be marked for nothing. A mark too many is the safe side.
An Avro bridge asks for the module ten times a second, and a record that is bad now costs a commit. Neither was timed.
If the registry lacks the schema of a record's *key*, no process can be sent the blank, so that copy says `perhaps:`.

## Later finds

- With `group.protocol=consumer`, librdkafka 2.8 gave a bridge partitions that it was reading already. Two threads then shared one queue, and records were lost in silence. That setting is refused, and a second reader fails a check.
- A bridge that had lost the cluster but not Kafka kept its partitions for good. It now leaves its group after 15 s. We first pinged between polls, and the test failed by chance, probably because a bridge waits for the cluster while it is being given partitions. A thread of its own does it now.
- While a deploy is under way, a stream has records of both modules. So an Avro bridge commits nothing until its end. That wait has no test, and rests on the box that is asked having heard of the deploy.

## Open

SIGTERM did not end `kafka in` within 70 s beside a frozen broker, in one run. A kill is safe.
