# Idempotency keys lie on disk, and follow their processes

## Problem

In 0.6.1 a shard kept its keys in a hash table, at about 150 bytes each, and refused new ones at 128 MiB. That is a million keys a day for a shard, or 485 a second in 40 shards, and the status stayed healthy while they were refused.
A split did not help, since both halves kept all keys. The aim was 50,000 a second for good, which is 4.3 billion keys at a time.

## The decision

| Question | Options | Verdict |
|---|---|---|
| Where do keys lie? | Sorted files with filters, as new records of a snapshot | Reasoned. It is a second store beside the table that commands and protocol 10 need, with its own ways through patches, cuts and restores. Few tests would reach it |
| | Buckets by hash, among the cold processes | Reasoned. Every new key reads the disk, and keys would push processes out of memory |
| | **Pages in the order of their numbers, in the spill** | Chosen. Keys come and expire in that order, and snapshots already had them so. Where a page lies is no part of the protocol, and the simulator's pages of 64 bytes put nearly every key of every story on disk |
| How is one found? | A table in memory from hash to number | Reasoned, at 6 bytes a key |
| | **Such tables by generations, on disk behind Bloom filters** | Chosen, at 2 bytes. A generation is never resized, and goes whole when its keys expire |
| How large may a shard's keys grow? | Without bound, so that 40 shards stay 40 | Reasoned. A base passes through memory whole, and would be 5 GB |
| | Split by keys, and let both halves keep all for a day | Reasoned. The total would grow to 2.6 times the keys in the first day |
| | **Give an input's key its point, and split at 512 MiB** | Chosen. The point takes one byte unless the name has a group |
| How does an erasure find a process's replies? | An index by process | Reasoned. It doubles the memory |
| | **It is noted, and whoever reads a key applies it** | Chosen. The base that ends an erasure rewrites the pages, a piece at a time. A split is noted in the same way, so it reads no key |
| What protects others from one process's keys? | A count for each process, as before | Reasoned. It takes memory for each name, and a key that has left could not be subtracted without reading it |
| | **A shard is cut at the middle of a sample of its keys** | Chosen. Two splits then leave such a process alone in its shard |

Pages are shared and copied on writing. So a snapshot or a cut holds a cheap copy of the list, and the watchers that saved a key before it changed or expired are gone. One of those would have saved millions of keys in one entry, when a late reply came during a base.

The keys of commands and erasures, and those of protocol 10, have no point. They stay in both halves and are counted as before, so replays of protocol 10 are unchanged.

## Figures

Five boxes on one crowded machine began with one shard. Three C++ clients sent 16 million keyed inputs to 200,000 meters. Each figure is from one run.

| | |
|---|---|
| New keys a second | 277,000 to 561,000 in eight rounds, with none refused. The shard split once, for its work |
| The nodes' memory, from 2 to 12 million keys | 353 to 488 MiB, or 4.7 bytes for a key on each copy, with the two shards' open tables. It then rose to 839 MiB, and was not traced |
| The hosts' memory, through which bases pass | 0.7 to 2.1 GiB |
| A bystander's longest wait | 0.08 to 0.38 s in seven rounds, and 1.1 s in one |
| Repeats of old keys, with a box dead | 47,000 and 82,000 a second, in a later run with 4 million keys. Each was applied once |

## What is left

- A full day was not run. Expiry is tested with a stepped clock, on 200,000 keys.
- A load checks and scans its whole snapshot before its first piece, which takes longer with 512 MiB of keys than with the 64 MiB of processes at which a shard splits.
- Nothing fetches a repeat's page ahead, so repeats of keys that have left the page cache wait for two reads each.
- Each erasure makes the next base read all keys of its shard, and the shard's next patch has them all.

## Wrong guesses

- **That only the first page has expired keys.** An erasure's notices made that page grow, and it was cut in two. The sweep then stepped back, dropped a command's key twice, and so spoilt the checksum of every later snapshot. The same model found it. The drawn test had compared only replies, and now compares the checksum too.
- **That replies come in the order of their keys.** A model testing as a user had one event answer 30,000 keyed inputs by rank. Each reply rewrote a page, inside the handler's time, and the process parked at its limit of 1 s. Each sweep also read the key of every waiting caller.
  Keys whose replies are deferred now stay in memory, and changed replies go to their pages later, a page at a time. That event now takes 0.16 s of the processor.
- *That a whole page could be decoded for each repeat.* Repeats of old keys then ran at 21,000 a second. Only the one record is decoded now.
