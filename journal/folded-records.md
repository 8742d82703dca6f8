# A quiet process's record is folded

## Problem

[Flat records](flat-records.md) made storms cheap, since a quiet meter stays an object. But a meter then took 1,900 bytes in `10-million`, where 0.6.1 took 1,460.
The nodes had 559 bytes for each copy. The largest part that the runtime owns was the record of 192 bytes, most of which is zeros, high bytes of numbers, or the same in all meters.

## The choice

A small object has 56 bytes of room ahead of it in its block. While its process is quiet, the record's own numbers lie there and the record is freed. What many have in common (the type, the producer and its owner) is a *pattern* in a table of the node's.
The object never moves, so no user code runs, and nothing is saved or loaded. An event unfolds the record, and the end of that entry folds it again unless the process also ran in the last 3 s.

- A slow lap folds those that have fallen quiet. Once memory is short, the same lap lets folded ones rest, a few at a time, since unfolding all would take memory just then.
- A walk that only reads, such as a snapshot, a query or a listing, borrows a temporary record.
- A fold holds two timers, times up to the year 2255, and four million events. A process with larger numbers keeps its record, and so does one that is not plain or whose object has over 512 bytes.
- Digests knew a process by its record's address, and kept its name whenever that went. They now know its place, so only a removal keeps a name.

## Options

| Option | Verdict |
|---|---|
| Let quiet meters rest as bytes, as in 0.6.1 | It has the memory, but a storm's event [costs 2.3 times as much](flat-records.md#what-each-change-gained) |
| Pack the one record more tightly | Reasoned at 60 bytes of the 150 that were needed, with changes to every part of it |
| Fold into a block of its own, of 64 bytes | Built first. The heap in use fell by 102 bytes, but the resident memory only by 80. Nearly half of those blocks came out of holes and took 80, and each lively meter left a hole |
| **Fold into the object's block** | Chosen. It needs no header and no pointer to the object, and the fold arrives with the state |

## What each change gained

Memory is in bytes for a copy. The heap in use is `national_benchmark`'s, with a million meters of 130 bytes, after its storms. The last column is one run of `10-million` each, on a shared machine.

| | Heap in use | Bytes for a meter |
|---|---|---|
| Before | 526 | 1,906 |
| A block of its own | 420 | 1,671 |
| The object's block | 399 | |
| Recent changes in a deque, and timers' messages of up to 22 bytes in the annex | 392 | **1,500** |

Version 0.6.1 took 1,419 to 1,490 in calm runs, and usually 1,460. So the regression has shrunk from 30% to 3%, and is not quite gone. `40-million` and the grid were not run again. Folding cannot give back the grid's extra gigabyte, since its 900,000 records take under 0.2.

Of the 1,500 bytes, the hosts have about 220. Of a copy's 425, the object with its fold has 176 and its vector 112. The names, the index, the homes and the ranks have about 60, and the records of lively meters and transformers about 27.
The rest is buffers and holes. A storm of timers leaves most of those holes, since each meter that it strikes has an annex of its own for a while.

## What it costs

`callgrind` counted the whole of `national_benchmark`, its generator included:

| Phase | More instructions |
|---|---|
| Steady | 1% |
| A storm of inputs; by broadcast; of timers | 7%; 6%; 4% |
| Saving and loading | 8% |

Times come from a machine with a load of 30 to 60, on which one program varied by a third. Side by side, 100 steady seconds cost a node 3 to 5% more. A storm's event cost 15 to 25% more before the fetching below, and from 10% less to a third more after it, by the medians of five runs.
One query took 74 to 100 ns for a meter, against 56 to 93. A small object that is not folded takes 48 to 64 bytes more than it did.

The first profile of a storm had three new misses of the cache: the next free record, the fold at the end of an entry, and a timer's own annex. Each is now fetched ahead. An unfolded record's rank is computed from its timers and not read, which is why folding makes the rank exact.

## What failed, and wrong guesses

- *That the simulator would check it.* Its cells all emit, so none is plain, and a profile of it showed no fold. So a second kind of process was added for a while: a dial with a watchdog, which sends, sets a third timer and exits. Three in four were folded after every entry.
  2,579 seeds made five million folds, and no copy differed from those that kept their processes on disk. Nor did any in 1,494 more seeds with freed memory scribbled over. Five seeds broke the limit on waits under that heavier load. Three of them were run again with folding off, and failed in the same way.
  That dial would have changed every fixed seed. So the one that stayed has a module and a client of its own, and only seeds from 1,000,000,000 on draw it. It is quiet for seconds, so the product's own rule folds it.
  With a mistake put into unfolding (the last timer's id, one too high), 28 of the first 100 such seeds failed, and none of the seeds 0 to 99. Its first check failed three of 22,006 seeds by mistake: after an outage of over 15 s, a reply is rightly `forgotten`. `flat_records_test.cpp` also compares a folding copy with a cold one.
- *That folding made a mass rest take more memory.* The benchmark's audit raised the nodes' memory by a third. But it takes the earlier version to about the same peak: processes that rest in a scattered order leave holes that are too small for runs.
- *That a process with a third timer should have a pattern of its own.* The table of patterns then grew with every storm of timers. The annex's address now lies in the fold.

## What stands in the way of cheaper events

`10-million` made 204,000 to 230,000 events for each core-second in three runs on the shared machine, with and without folding. The target is about 400,000, and the reasoned floor 650,000. In a profile of 20 s with the first form of folding, an event took 4.8 µs:

| Threads | µs for an event | The largest parts of their time |
|---|---|---|
| Nodes, for three copies | 2.65 | The module's own code 12%, waiting in prefetches 11%, the timers' queue 4%, the allocator 5%, the compact form 3% |
| Lanes | 1.2 | Waking and being woken 14%, copying 5%, the compact form 6%. TCP is spread over dozens of functions |
| Gateways | 0.4, or 0.9 for an input | `Calls::enqueue` 9%, `Calls::expect_answer` 8%, checking the input 6% |
| Journals | 0.3 | Nearly all is the kernel's, for [two synced writes](one-sync.md). Building the high-water mark is under 2% |
| Snapshots' threads | 0.1 | Checksums 19% |

The target allows 2.5 µs, and the hosts alone take 2.1. With nodes at their floor of 0.4 µs for a copy, the gain over 0.6.1 would be 1.9 times. No function of ours has 3% of the whole, so only fewer wake-ups, packets and synced writes for an event can reach it.
Wider vectors for the snapshots' checksums would save about 1%, and looking for retired segments less often 0.4%. Neither was built.
