# Queries that run in the shards

## Problem

A model that tried Tandem for outage management could ask "which meters under feeder 12 are dark?" only by exporting every meter. That took 137 MB and 3 s for two million, held readings up for 3.1 s,
and twelve people at once were refused. The target is 0.5 s over ten million meters under load, with at most 50 ms added to a reading.

The least work is one look at a few bytes of each process, which is two cache misses or about 20 ns with prefetching. The least time is four commits: to open, take and seal the cut, and to fetch the parts.

## Where the work is done

| Option | Verdict |
|---|---|
| Filter a scan's pages, in logged reads | Reasoned. A page is bounded at 4,096 processes and waits for a commit, so a shard of 200,000 takes 50 commits. Every copy would also keep the earlier states |
| A backup that waits at the cut while it is read | Reasoned. Its lane would have to answer gateways, and a take-over would first have to replay all that it had put off |
| An index or a view that handlers keep up | Reasoned. Every event would pay, and an incident's questions are not known beforehand |
| Only the primary walks, between entries, and adds a process to its *part* just before that changes | Built first. It keeps a bit for each process and no earlier state. But any change of a primary spoilt the attempt |
| **The same, and backups add only what changes** | Chosen. A backup that comes to lead walks the rest, so one attempt outlasts a death |

We had guessed that a query is too short for moves to matter. Then the benchmark ran on a machine with three times as many ready threads as cores. Commits took a second, primaries moved two or three times a second,
and a query of two million meters had no answer after 30 s. Two copies add their processes in different orders, so a change of primary between two pages of one part still begins the query again.

## The parser

| Option | Verdict |
|---|---|
| SQLite itself, with a virtual table in each shard | Reasoned. It pulls rows, and here a process must be pushed when it is about to change. It has no partial aggregates either |
| A grammar of our own | Reasoned. It could not name what it does not support |
| **libpg_query** | Chosen. Debian 12 has version 15 and Debian 13 has 17, and the tests of the language passed with both. Only gateways run it |

It had four traps.

- Its JSON gives every negative integer as zero, in version 15. So the tree comes through Protocol Buffers.
- It folds names to lower case and cuts them at 63 bytes. Quoting each name cured the first, but not for its 450 keywords, and a model testing queries got null for `tags.Version` and another key's value for a long key. It now gets a stand-in for each name.
- It recurses as deep as a query nests, so the words are counted first, with its own scanner.
- `between` uses its operand twice, so a hundred nested ones would take 2^100 steps. A plan counts its steps as a tree.

Where databases differ, SQLite's meaning was taken, since SQLite is the oracle. Integers have 128 bits, which lets one type hold every field and every sum.

## What a process costs

`national_benchmark --query SQL` gave these ns of the primary's own time for a meter, on a machine whose 32 cores were all busy with other work. Each is the second of two runs.

| Query, on a million meters of 130 bytes | Saving each state | Reading in place | And dividing in 64 bits |
|---|---|---|---|
| One comparison | 239 | 66 | |
| A filter with `like`, and the top 100 | 259 | 98 | |
| Ten groups by `%`, with three aggregates | 240 | 121 | 87 |
| The same, twelve at once | 1,830 | 1,290 | 1,051 |
| One comparison, on 200,000 meters of 2 KiB | 393 | 81 | |
| `count(*)`, which reads no record | 27 | 23 | |
| A query of another type, for each meter that it passes | 13 | 11 | |

The second column also has a shortcut for patterns that end in plain letters, and no longer fetches a record's name. Those were not timed alone.
To read in place, a module tells the offsets of its numbers and strings in a remark. A new function in the ABI would have made nodes of 0.6.1 refuse the module, and stopping `save` halfway would have skipped its destructors.

Twelve queries share one walk. We had expected that to make twelve cost little more than one, but fetching and saving were only two fifths of the time, and in place they are less. The rest is the interpreter.

## On a cluster

One run of `bench/survey.py queries`, over 10.26 million processes on a shared machine of 32 cores with 0.6 of them stolen, had a median query of **360 ms**, and every answer was right.
Its p99 was 672 ms, and its longest wait during a query 715 ms. Three runs without queries on that machine had a p99 of 233, 303 and 5,112 ms. So it does not show whether a query adds under 50 ms.

Later runs had 2.05 million processes on six boxes of two nodes, on the same machine while other work kept 23 to 31 of its cores busy. Every answer was right. The figures are in ms.

| Queries | Median | Longest | A reading's p99 outside them | And during them | Primaries replaced |
|---|---|---|---|---|---|
| One at a time | 176 | 262 | 76 | 209 | 1 |
| The same | 418 | 2,446 | 104 | 270 | 8 |
| The same | 434 | 2,164 | 168 | 205 | 15 |
| The same | 418 | 931 | 121 | 117 | 12 |
| Twelve at once, until the last | 803 | 1,174 | 59 | 86 | 4 |

So two of five runs added well over 50 ms. Nobody has parted the two suspects: the walk's want of cores on a full machine, and the cut, which holds every shard's answers until the slowest has committed.
Two earlier runs of 5.1 million, with over 70 threads ready and before backups could finish a part, ended with no figures. Their errors were not kept.

Each interface was then timed on an idle cluster of three boxes on that machine, with the grid's meters. These are the medians of five, in ms.

| Query | `tandem query` | With `--csv` | HTTP | Python |
|---|---|---|---|---|
| Ten groups of 1,000 meters | 43 | 50 | 26 | 18 |
| Ten groups of 200,000 | 75 | 84 | 83 | 75 |
| Two columns of all 200,000 | 420 | 216 | 80 | 224 |

## What a tester found

| Find | Cause | Cure |
|---|---|---|
| One query stopped a shard's readings for 104 s | `like` may go back for each letter, and a piece of the walk was reckoned by its steps alone | Letters are counted. They end a piece, and one row may compare 16 MiB |
| 150 keys of one map of 500,000 took 24 s | The map was walked once for each key | The paths form a tree, and each value is walked once |
| A query, and an export, failed for inputs that waited at a slow process | Those are in its mail, but are not acknowledged | A copy counts the ones that it has answered `Queued`. One that was loaded since still takes them for acknowledged |
| A slow reader got a state 30 s after its erasure | The gateway holds a whole answer | An erasure breaks it off |

## What is left

- **A backup still keeps earlier states on three copies.** A query needs none because its result is small, and a backup's is the state itself. Keeping them on the primary alone would take about 4.5 GiB of the full grid's 13.5,
  which still misses 2, and a scan would no longer outlast a death as it does in 0.6.1. A member cannot wait at the cut for the minute that a backup takes. What remains is for a spare to serve the cut from its snapshot and log.
- Working out each term for a batch of rows at a time would spare most of the interpreter's calls. It was not needed for the target.
- One row is never interrupted. So a state of many megabytes that must be saved holds its shard up for that long, as in a scan.
- A message that is on its way is in no row, so a sum is exact only over what has arrived.
