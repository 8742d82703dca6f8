# A process that has ended is buried

## Problem

A process that has ended must keep its producers' numbers, or a repeat of its last input would start it again. In 0.6.1 it kept them as any process at rest does, in 290 bytes on three copies. Ten million short jobs left 3 GB for over a week.
Of a copy's 97 bytes, about 18 were the name, 28 the home and the index, and the rest the record and the allocators' slack. The aim was 100 bytes in all, also for long names.

## Options

| Option | Verdict |
|---|---|
| A table of numbers by the name's hash, with no process | Reasoned, at about 20 bytes a copy. Listing a producer's numbers needs the names, and erasures, splits, restores and patches would each need a second way. A collision would lose an input |
| The same among the [idempotency keys](idempotency-keys.md) | Reasoned, at 3 bytes. Numbers do not expire in order, and deleting a producer would read every key |
| Only the record goes to disk | Reasoned, at 50 bytes, and more for longer names |
| **The record goes to disk with the name, and the directory keeps 32 bits of the hash** | Chosen. It is one more form of rest, so every feature works on it unchanged |

A buried process keeps its home of 16 bytes, its 4 bytes of hash, and 5 to 11 bytes of the index. Its runs go to the file as soon as they are full, and do not count as a sign of short memory, which would put every quiet process to rest.
To use the name again costs three reads, which the page cache usually serves.

One thing had to change in the protocol. A broadcast listed every name under its prefix, also those that had ended, and so would have read them all. From protocol 11 on it leaves them out.
Only a process that had ended, and started again within the half second in which a broadcast spreads, could tell. It is now treated as a new name always was.

## A further client of a meter

At rest such a producer took 34 bytes, of which 10 were two more copies of one digest and 5 the owner. The brief form has 15 to 21. While the meter is awake, each producer still takes a map's node, about 300 bytes.
That matters only for meters that have an event every few seconds, each from any client of a pool. A smaller node needs the digests of unacknowledged inputs inline, and was not tried.

## Figures

Each is one run on a crowded machine, of the nodes' memory in five boxes.

| | Before | After |
|---|---|---|
| Each further job, on three copies | 293 bytes in 0.6.1, from 5 to 10 million jobs | 56 bytes, from 2 to 4 million |
| Each further client of an idle meter, on three copies, with 150,000 meters and 16 clients | 195 bytes | 105 bytes |

For 60 to 90 s a shard also remembers each ending for watchers, in a hash table that is not counted here.
