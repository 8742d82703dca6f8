# A small process runs in its record

## Problem

In 0.6.1 a quiet process rested as saved bytes. Its next event woke it, which took five allocations, a load of its state and a place in a second index, and the end of that entry saved it again and appended a new record.
A storm strikes quiet processes, so a third of the nodes' time then went to waking and resting, and the new records were fresh memory.

`national_benchmark` runs the national load through a leading and a following node, with no host. With a million meters in four shards, on one core of a busy virtual Xeon, an event cost this many ns of the thread's own time:

| 0.6.1 | Primary | Backup |
|---|---|---|
| Steady | 1,007 | 865 |
| The second of a storm of inputs; by broadcast; of timers | 1,401; 1,483; 1,775 | 1,328; 1,409; 1,615 |
| Saving a meter; loading one | | 321; 1,419 |

## The layout

`Process` is the record. There is no second kind of running process and no second loop, so parking, pacing, broadcasts, replies, splits, deploys and erasure keep their one set of rules.

| Part of the record | Bytes | Has |
|---|---|---|
| `timers` | 56 | Two timers' times and ids, the last id, the rank in the queue, and a pointer to their messages, which processes with equal ones share |
| `instance` | 24 | The type, and the state's object, which the allocator lays behind the record |
| `producers` | 40 | The first producer's id, number, two digests and owner, and a pointer to any others |
| `ties`, `output` | 16 | Pointers, which are null for a plain process |
| Counts | 32 | Events, rate, place, audits and flags |
| The name | 1 and its length | It follows the record, in the same block |

One index, the `Directory`, leads from a name to a *place*, and the place's *home* to the record. A process is in one of three forms, none of which shows in a replay:

| Form | When | Walks over the shard |
|---|---|---|
| Awake | It has lately changed, or has ties, an output or further producers | Read it |
| Awake and *settled* | It is plain and quiet. It stays where it is, and its next event costs what any other does | Pass it by, from one bit |
| At rest, as saved bytes in memory or on disk | It is quiet, and either the node is short of memory or resting gains much. It does for a small one that has ended, is not plain, has maps, sets or nested lists, has long timers' messages, has allocated 640 bytes in one step, or has had one event and set no timer | As before |

The last case keeps an import of ten million idle processes as small as it was. Such a process wakes once, and then stays.

## The interface

| Need | Use |
|---|---|
| Changing a process | `ProcessTable::find`, `at` and `find_at`. Each passes `note_change` first, which tells snapshots and cuts while the process is still as it was. Nothing else hands out a process to be changed, and removing one passes there too |
| Undoing entries | Add a watcher there, and begin a round of noting with each entry, which is one increment. `write_record` and `read_body` then put a process of any form back. Each home has the round of its last change, so with a round for each entry a scan of the homes finds what cut entries touched |
| Loading | `read_body` fills a record, and the state is loaded once. Nothing is packed again |
| A producer's owner, and further clients | They are private to `Producers`. It must stay within 40 bytes |
| Queries | `ProcessTable::peek` and `Process::save_state` give the saved state in any form and change nothing, and the schema finds fields in that |
| Bundles of inputs, and the scheduler | They fill the `Worklist`, whose items carry a name's hash and its likely place |

Snapshots, digests, timers' ids and random streams stay as protocol 10 has them, so none of this needs a protocol.

## Options

| Option | Verdict |
|---|---|
| A store of its own for small processes, with its own loop | An experiment had the least cost, and 351 bytes for a copy. It lacked parking, pacing, broadcasts, replies and loading, each of which would be written twice |
| Saved bytes in place, loaded and saved around each event | The same experiment took 55% more time so, and 287 bytes. A load would be a copy of bytes. But a survivor of a lost site lacks cores, and not memory |
| A compact record that is unfolded into a `Process` for each entry | Reasoned at 100 ns for each quiet process, and 340 bytes. It is a third way to wake |
| The node's `malloc` lays a state's vectors inside the record | Reasoned. It saves no byte for a meter, a state that changes shape must be laid out again, and an overrun would damage the next process's numbers unnoticed |
| Records with no pointers, which a load copies | Users' structs hold pointers, so only saved bytes can be that |
| **`Process` is the record, and stays where it is** | Chosen |

## What each change gained

The machine was shared, so each variant ran at the same time as the whole, with only that change switched off. These are the medians of three runs, in ns for an event on the primary and on the backup. Runs of one variant differed by up to 15%.

| Without | Steady | Storm of inputs | Bytes for a copy |
|---|---|---|---|
| Nothing | 742; 638 | 616; 553 | 478 |
| Staying awake, so that quiet meters rest as they did | 866; 761 | **1,402; 1,327** | **338** |
| Settling, so that sweeps and reviews read every record | **1,025; 877** | 744; 672 | 478 |
| Sharing timers' messages | 925; 679 | 678; 609 | **621** |
| Nothing, in a second set of runs | 779; 675 | 715; 640 | 478 |
| Fetching the ends of the outbox, the digests and the recent inputs ahead | 855; 736 | 736; 665 | 478 |
| Fetching a state's short vectors. A meter's lies just behind its object, so this gains it little | 801; 690 | 689; 629 | 478 |
| Nothing, with `--grouped` | 974; 899 | 1,060; 1,005 | 501 |
| The guess at a letter's receiver, with `--grouped` | 1,089; 1,024 | 1,114; 1,061 | 497 |

`callgrind` counted the instructions of an event on one copy. The record alone, with its one index, took them from 3,886 to 3,454 in the steady state, and from 5,423, 6,362 and 6,363 to 2,810, 3,715 and 3,221 in the three storms.

| Later change | Instructions saved, for a steady event |
|---|---|
| A type remembers at which words its vectors lie, so that only one state in 61 is searched | About 140 |
| A struct of a few numbers is written and read without calls | About 50 |
| An entry's inputs share the reading of their notes | About 95 |

## On a cluster

Commit `180ef68a` and 0.6.1 ran in turn on a quiet EPYC of 32 cores, and every audit passed. That commit also has compact entries and cheaper moves, so only the nodes' cores and the memory belong to this change.

| | 0.6.1, in three runs | Now |
|---|---|---|
| `10-million`: events for each core-second | 136,000; 152,000; 157,000 | **184,000; 184,000; 195,000** |
| The nodes' cores | 9.2; 8.6; 8.4 | **5.9; 5.9; 5.7** |
| The hosts' cores | 6.4; 5.4; 5.1 | 5.6; 5.6; 5.2 |
| The longest wait of an ordinary reading in the storms, ms | 1,415; 843; 1,004 | **186; 151; 276** |
| Bytes for a meter | 1,419; 1,480; 1,478 | **1,790; 1,780; 1,792** |
| The full grid for 5 s with no fault: the nodes' cores | 5.2; 4.7; 4.6 | 4.4; 4.6; 4.6 |
| Its p99, ms | 102; 72; 78 | 311; 80; 94 |
| Its memory, GiB | 19.7; 19.5; 19.4 | 19.5; 19.4; 19.4 |

So an event is 1.2 times cheaper, where the target is 2.5, and the storms' waits are a fifth of what they were. The grid's cores are unchanged. Its p99 was higher in each pair of runs, and nobody has found out why the first was so high.
A node now takes 0.9 µs for an event on each copy, against a floor of 0.4. The hosts take as much as the nodes, so with free nodes the gain would be 2.5 times.

## Other loads

These also ran side by side with 0.6.1, three times. The figures are the medians for the primary and the backup, in ns.

| Load | 0.6.1 | Now |
|---|---|---|
| Meters of 2 KiB, steady | 5,293; 1,836 | 1,209; 682 |
| In a storm of inputs | 3,285; 885 | 929; 544 |
| Their bytes for a copy | 2,591 | 2,448 |
| A meter in TypeScript with a watchdog, steady | 8,958; 8,470 | 8,743; 8,379 |
| In a storm of inputs | 7,924; 7,807 | 8,026; 7,813 |

Those shards of 2 KiB were large enough to ask for a split, and 0.6.1's primary weighed every process for that. The TypeScript meter, which 0.6.1 had built, still rests.
A grid of 1,500 states of 256 KiB on five boxes took its nodes 0.26 to 0.28 cores in 0.6.1, and 0.26 to 0.27 now. States that change shape were not timed. They are ordinary objects, and nothing lays them out again.

## What failed, and wrong guesses

- *That waking was most of a steady event too.* Staying awake gains only an eighth there, since lively meters were awake already. The rest is spread thin: no function has a seventh of it.
- *That staying awake costs nothing while nothing happens.* Sweeps, the reviews for splits and the search for idle processes all skipped what rested, and would now have read every record. Hence *settled*.
- *That one bit for each place is always in the cache.* The bit that said whether a change had been noted was the loop's worst stall, at 5% of a node. It now lies in the home, which the lookup has just fetched.
- *That stale ranks of watchdogs are dear because they come up one by one.* Putting them right in batches, twice a second, gained nothing once the queue fetched ahead (763 and 630 ns without it). It was taken out again, and no wheel of timers was built. The queue still has about 5% of a node.
- *That whole handlers can be inlined.* `[[gnu::flatten]]` on the delivery saves 200 instructions of 3,040. But a handler that uses a `std::regex` compiled in 11 s without it, and had not finished after 100 s with it. An author who wants it can put the attribute on a handler.
- *That a type with few blocks takes about its saved size.* A model testing memory had handlers fill a vector with 32 KiB and clear it, or set a timer with so long a message. Resting had freed or counted that, and now a node took 507 MiB with a budget of 64.
  So timers' messages are counted, and the node's `malloc` counts what each step allocates. A small process that has had a large step rests as before.
- *That a letter within a group is the cheaper kind.* It costs the lanes nothing, but it runs at once, so its lookup was four cache misses in a row and a fifth of the node's time. The guess removes half of that, and none for a meter's first letter. A grouped event still costs a node a third more than an ungrouped one.

## What it costs

[Folding](folded-records.md) later gave most of this memory back.

**A quiet meter of 100 bytes takes 478 bytes on each copy, where it took 324 to 343.** The record is 192, the object 128 and its vector 80, and the index, the second copy of the name, the home and the rank are 58. So the target of no more memory for a meter is missed.
It is the price of objects: even the experiment's 351 bytes were more than resting took. A node that is short of memory packs quiet processes as before, and `memory_bytes` chooses that.
Saving a meter takes about 600 ns, where copying its resting record took 350. Loading one takes 1,200 to 1,350 ns, down from 1,500 to 1,700, so a copy of 213,000 takes 0.27 core-seconds before its replay.

### Where the bytes are

With the benchmark's meters of 130 bytes, 0.6.1's nodes took about 400 bytes for a copy after three storms. Today's take 483 after the fill, and 535 to 540 after the storms.

| Part of a copy | Bytes |
|---|---|
| The record with its name; the object; its vector | 192; 128; 112 |
| The index, the name again, the home and the rank | About 53 |
| A third timer's annex, for the tenth of the meters that a storm of timers strikes | 19 |
| Buffers that storms have grown, lists of recent changes, and feeders' records | About 35 |

The hosts of `10-million` took another 2.0 GiB, or 200 bytes for a meter. To be level with 0.6.1, a copy would have to take about 410.
Putting the object into the record's block and packing pointers would save 32 to 48, by reasoning, which is not enough. Letting backups rest their quiet meters would be, but a backup that takes over in a storm would then wake every one. Neither was built.

### Meters of 2 KiB on a survivor

They run in their record, at 2,444 bytes for a copy and no more time than small ones. On 24 machines that is 11.7 GiB a box, and 17.5 after a site's loss, which is over the default budget of 16.
Six local boxes with 600,000 such meters lost a site. With a budget of 0.83 times their need, the survivors' nodes took 1.6 times the budget, and more than with none. Every quiet meter had been packed, which frees a tenth of it, and the holes were too small for runs.
Now only as many rest as leave a quarter of the budget for runs, and a node trims its heap when an eighth of its objects have gone. In one run with a budget of 0.98 times the need, the nodes took 1.2 times it. The two runs are not alike, and 20 GiB on 24 machines is not shown.

Loading a meter of 130 bytes took 0.5 to 1.6 µs, so a copy of 213,000 takes 0.1 to 0.35 core-seconds before its replay. One of 2 KiB took 4.7 µs, of which three quarters were the first touch of its memory.

## What is left

| Step | Reasoned gain |
|---|---|
| Bundles of inputs, with one reading of their notes and one answer | An input's way to its handler is still about 800 instructions, against 250 for a message |
| Meters that reply, emit or have several producers still rest and wake. Smaller `Producers::Other` and `OutputLog` would let them stay | Their storms cost what they did |
| States with maps and sets likewise. With `free` counted too, the node could measure what a type really takes, in place of the rule on its schema | The same |
| Names only in the record while a process is awake; the object in the record's block; `Instance` in 16 bytes; one pointer for ties and output | 20, 16, 8 and 8 bytes |
| A snapshot's record in fixed columns, behind a protocol | A fifth of saving and loading is varints, and a tenth is checksums |
| The module's own part, which is about 900 of an event's instructions, with 170 for one temporary name | It is the load's, and stays |
