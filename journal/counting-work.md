# Each box counts its own work, and one table shows where the time goes

## The problem

Two plans in a row were misled by the benchmark's figures, which said how long readings waited but not where. Finding out on 24 machines took a patched build that wrote trace lines, and two throwaway scripts.
That patch timed only inputs' queues. In four runs some readings waited 20 s while most newer ones were served, and nobody could say where. An operator with a slow cluster had less still.

## How to time a queue

| Option | For | Against |
|---|---|---|
| A stamp on each item, and a histogram of waits | Exact, with means and quantiles | The patch needed a `deque` beside each queue of bytes, and a hook at each way out. An item that never leaves is never counted, and that is the one we look for |
| Trace a sample of readings hop by hop | Shows one reading's whole way | A mark has to travel in requests, entries, parcels and records, so it changes formats and replays. A sample also misses the slowest, which is known only afterwards |
| **The age of each queue's oldest item, ten times a second** | No format changes. A stuck item shows while it is stuck | No mean wait. Only the oldest of each kind on each box is kept |

The first two were reasoned, not built. The third is `base/work.hpp`. Most queues already count what has entered and left them, as log indexes, send numbers or bytes. `Ages` keeps a few marks of when the count reached what, so no queue needs a hook on its way out.
Entries and letters are marked only at a primary's sweep, which costs an event nothing.

To follow one reading, the generator keeps each tenth of a second's slowest acknowledgement and slowest record, with the shards that it passed. The table then lists the queues in which those shards had their box's oldest item meanwhile.
That is circumstantial, since the oldest item may have been another reading of the same shard. But the slowest reading is usually the oldest item wherever it waits. In one small run an acknowledgement took 2,205 ms, and the table found 2,157 of them at the admission of its shard's primary.

## The other choices

- **A node reads its processor clock only when its task changes,** or every 25 ms. The patch read it twice for each entry, and each read is a system call.
- **The status carries a box's work as JSON in one frame.** No frame may gain a field, so a struct would have needed a new frame for each new counter.
- **`/v1/work` asks no other box.** The status and the metrics ask all of them, wait 250 ms for a dead one, and make the cluster probe its shards more often. Polling those ten times a second would have changed what it measured.
- **The metrics have only the scraped box's work.** With about 90 series for each box, all boxes' from every box would be 14 million series for 400.
- **The sampler and the table are in Python,** for one machine as for many. They are written once, and a table can be made again from old samples with a new question. `--where` therefore needs `python3`.
- **A run that is given up still has a table.** Those are the runs that need one. It counts the inputs that had no answer, and says "over".

## What it costs

Under the national load with a million meters, `perf` gave the counting functions 0.05% of all samples, where the lanes, gateways and nodes had 77%. That leaves out the counting of frames, which is inlined.
Five idle boxes took 0.26, 0.21 and 0.24 cores, and those of 0.6.1 took 0.25, 0.21 and 0.22 in turn. The machine was busy, and the first build had other changes too.

## What it found first

On [rough machines](rough-machines.md), the oldest input in a gateway's line for credit was between 10.0 and 10.3 s old in all six runs, which is a gateway's patience. In the one run whose whole table was kept, the slowest acknowledgements took 46 to 48 s, and no queue on their way was half as old.
So those inputs do not wait in one place. By the code, the gateway gives such an input up, its client sends it again, and it joins the back of the line. That would explain old readings that wait for as long as the overload lasts, while newer ones are served. It has not been proved by changing it.

The first such table from 24 machines shows the same. The slowest acknowledgement took 20.0 s, and its gateway's line for that shard reached 10.0 s. The shard's primary had lost 2.2 of its 8 cores, where the median box lost 0.25. No commit, letter or stream on its way was a third as old.
That run also showed two faults of the table, which are mended. It ignored the queues of boxes that died later. And it explained only the boxes that drained last after the storm, though in another run the longest wait began 12 s later, at another box.

## What is still not seen

- The wait inside a client, which shows only as the part that no box accounts for. The client library could keep the age of its oldest unsent input.
- Bytes that the receiver's kernel has taken but its lane has not read, and a gateway's own stalls. A stalled lane does show.
- A letter's age across a change of its sender's primary, and a lost record before a renewal notices it.
- A consumer's stream. Its backlog has metrics of its own.
