# A send is numbered by its entry, and an entry's letters to one shard travel together

## Problem

Format 1 counted a shard's sends from 1 in the order of execution. That is only as steady as the least deterministic
handler. One that ran and sent, and then crashed or sent fewer messages on a replay, lowered every later number, and
receivers dropped other processes' new messages as repeats. One that sent more had them delivered twice.

A test on real boxes showed it: a handler that works only in the node that first ran it, a power cut, and a neighbour's
next message was lost (a total of 1,011 for 1,111). Of 25 stepped stories on the same theme, 19 failed.

## Options

| Option | Verdict |
|---|---|
| Jump ahead at each new epoch or park | Reasoned. It spares new messages, but not those on their way, and a reload logs nothing |
| (entry, event, place) in 64 bits | Reasoned. One event may send two million messages, so the fields do not fit, and numbers grow by two or three bytes. A Tick is one event, so one timer would still shift the others |
| A counter for each sending process | Reasoned. Exact, but every receiver needs a table of all its senders |
| **One parcel for each entry and receiver, numbered by the entry** | Chosen. A parcel is taken whole or not at all, so nothing within it needs a number |

Each entry owns 16 numbers. A parcel holds 1 MiB, and the last one for a receiver always takes the entry's highest number,
so a receiver that has it refuses whatever a replay adds. Replication did not change: it needs numbers to rise on each
channel, and not to be unique.

Writing the stories showed a second leak. All of a shard's processes drew from one random stream, so a handler that drew
less on a replay changed what its neighbours had drawn and already sent. Each call now has a stream of its own.

## Cost

One run each of the same build with only the numbering switched, on five boxes of a shared machine.

| Load | Journal bytes for each message and copy, before compression: format 1 | Parcels |
|---|---|---|
| The grid: 100 shards, 100,000 messages a second | 70.8 | 69.8 |
| The relay: 1,000,000 messages a second, on 4.3 cores either way | 73.3 | 71.7 |

The figures include entry headers and clients' inputs. A busy shard spends about 1,800 numbers a second, against 1,000
at full size before, so a number's varint is about as long. Bytes between boxes were not measured.

## The switch

The `Begin` event has a new tag. After the old one a shard runs by format 1's rules, and a snapshot records which rules
hold, so an old journal yields its old numbers and draws. The new numbers start above the last old one.

## Where it ends

- The faulty process's own messages, and what they caused within its shard, follow the replay. A parked event's sends had
  left, and leave again if it is resumed.
- Timers and letters within a shard have a budget for each entry. If that was used up, a difference can move a neighbour's
  event to another entry, and its messages can then be lost or repeated.
- So can those of an entry that sent over 1 MiB to one shard, if the receiver had taken only some of its parcels, and those
  just after an entry that sent over 16 MiB to one.

Before parcels, a new primary also tried twice more any failed entry that it had inherited, in case its predecessor had run it.
For an endless loop that is two more seconds, and with the failover a bystander once waited 5.2 s. Those tries are gone.

## What the test found next

The same test with an extra send in place of the crash never ended. After the power cut the copy that was rebuilt from the
disks failed the logged digests, was dismissed, and was rebuilt again, for ever. With no copy left that ran those entries,
there is nobody to join. So a difference within the recovered log now raises an alert, and the shard goes on.
