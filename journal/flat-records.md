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
| At rest, as saved bytes in memory or on disk | It is quiet, and either the node is short of memory or saving gains much: it has ended, is not plain, or has maps or sets | As before |

## The interface

| Need | Use |
|---|---|
| Changing a process | `ProcessTable::find`, `at` and `find_in`. Each passes `note_change` first, which tells snapshots and cuts while the process is still as it was. Nothing else hands out a process to be changed, and removing one passes there too |
| Undoing entries | Add a watcher there, and forget the noted places with each entry. `write_record` and `read_body` then put a process of any form back. To find what cut entries touched, keep the index of the entry by place, beside the homes |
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
