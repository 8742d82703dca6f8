# Kafka: offsets as numbers, and a position in every shard

**Problem.** A trial's own bridge kept its position in Kafka. After a restore it went on from there, and 400,000 readings were skipped. The position must go back with the cluster, and two bridges at once must apply nothing twice.

## Telling a repeat

The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| One process for each partition, which keeps the offset and sends each record on | Exact, and a cut has the messages in flight. But every record is logged twice, the user's module needs the type, and no refusal comes back with its offset |
| Ordinary numbers, 1, 2, 3 for each process | A bridge that starts must know each process's count at some offset, which is a scan of all processes, taken at just that offset |
| An idempotency key for each record | 128 bytes for each, for a day |
| **The offset is the number, and numbers may skip** | Chosen |

With skips, a record that overtakes a lost one would make that look like a repeat. So each names the number before it for its process, and the position that its bridge has stored. A shard that lacks either answers `gap`.
That also covers a recovery under a running bridge. The check lies in the branch that answered `gap` before, so an ordinary input does not pass it.

## The position

The first idea was one process that stores the position after the inputs are acknowledged. **That loses records.** A cut is consistent only with messages between processes, and not with what a client has seen.
Shard A cuts, an input to A is acknowledged, the position is stored in B, and B cuts: the backup has the position and lacks the input. So every shard stores the position, and the lowest counts. A shard's own log then orders the two.
A restore into other shards takes the lowest of those that overlap. Every shard's part of a backup has the item even if it is empty, since "none yet" is the lowest of all.

Storing costs a commit on every shard, so a partition does it once a second. A bridge that starts sends up to that second again.

## Parts of a consumer

A part is a range of hashes, so most of a part's shards give it their whole page. The backlog stays one queue, and a shard drops records from its front as far as each is acknowledged by its own part.
Dropping up to the lowest acknowledgement of all parts would be simpler, but a part that has no records never acknowledges, and would fill the quota. A backlog for each part would let the quick ones run free of a slow one, but the number of parts could then not change.
The part is in the checksum of each id, because acknowledging a part's id for the whole would drop the other parts' records unseen.

## Traps

- A refused record must be in the topic for bad records before its process gets a later one. After that, a restarted bridge is told that it is a repeat.
- A value is put into a line of JSON as it is, so it is first checked to be exactly one value.
- librdkafka 2.0 stops fetching for a second when its queue has 100,000 records, so the bridge limits that queue by bytes alone.
- `OutputReader` removed each event from the front of its buffer, which is quadratic for a backlog.

Only librdkafka's mock cluster could be run. What is assumed of a real broker was not checked against one: that offsets rise with gaps, that an offset out of range is reported, and that an idempotent producer with `acks=all` keeps order.

## Measured

`kafka_benchmark 2000000 4`: five local boxes, 32 partitions, and 100,000 processes of which a tenth get over half the records. Each input emits a record, which four bridges then write. The counts were exact in every run.

The machine's 32 cores were shared with builds, at loads of about 80, 180 and 260 in the three runs, so the rates say little about an idle one. The aim was 500,000 a second each way.

| | Records a second | The bridge's own threads, for each record of the first run |
|---|---|---|
| In | 163,034; 129,340; 113,122 | 1.2 µs |
| Out | 198,778; 147,403; 85,238 | 4.9 µs, and 3.2 µs in librdkafka's |

### Where the time went

The first guess was that credits or round trips held the rates down, since the cluster used only three cores. But its threads waited for a core three to seven times as long as they ran.
So this compares processor time, in µs for each record, in three runs each in turn at a load of 85 to 105. The three changes were timed together, but each lies in other threads.

| Threads | What the profile showed | Change | Before | After |
|---|---|---|---|---|
| Gateways, in | Two trees that kept a batch's order, with an allocation in each for each line | A list for each process, in one vector | 4.74; 4.99; 4.71 | 2.72; 2.73; 2.97 |
| Nodes, out | Each part's acknowledgement made every copy of every shard parse 64 KiB of backlog, mostly to free nothing | It looks at the first record first | 3.42; 2.44; 1.23 | 1.03; 0.88; 1.15 |
| Bridges, out | Two fifths in `malloc` and `free`, for librdkafka's records and headers | mimalloc | 4.21; 4.49; 4.57 | 2.85; 2.95; 3.05 |
| librdkafka's, out | | The same | 2.90; 2.50; 2.53 | 2.06; 2.12; 2.20 |
| The bridge, in | | The same, which is **worse** here | 1.00; 1.12; 1.02 | 1.28; 1.30; 1.41 |

The acknowledgements come by the clock, so their cost for each record was highest in the slow runs.

| Records a second | Before | After |
|---|---|---|
| In | 141,805; 132,120; 177,379 | 205,402; 260,483; 156,061 |
| Out | 92,657; 124,261; 394,843 | 288,289; 421,212; 229,526 |

These rates follow the machine's load, and **500,000 was not seen.** All threads together now take about 15 µs for a record on its way in and 9 on its way out, so that rate would need about eight cores and five.
The largest parts of the way in are the nodes' 5.5 µs, for three executions, and the lanes' 3.5. Neither has a function that stands out.

## The first token's name

It was at first logged only if the gateway knew of a module that reads it. But the module that handles an input can be deployed after the input was taken, by a gateway whose map is behind or for a parked process, and the handler then got an empty name.

| Option | Verdict |
|---|---|
| Have the shard send back an input that was judged by another module | A note of 9 bytes, and no help for mail that is already kept |
| Let a missing name mean `admin` | Free, but any token's input from before the upgrade would pass for the administrator's |
| Always log the name | 7 bytes for each input |
| **Always log it, with a note of one byte for `admin`** | Chosen. Its cost in time was not measured |

That was all run against librdkafka's mock cluster. [The library and the broker](kafka-library-and-broker.md), [fencing](kafka-fencing.md), [the same log](kafka-same-log.md) and [kept refusals](kafka-kept-refusals.md) say what Apache's broker then showed.
