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

This section is of 0.4.0. [isolation.md](isolation.md) has since closed these, by the last design below.

- The faulty process's own messages, and what they caused within its shard, follow the replay. A parked event's sends had
  left, and leave again if it is resumed.
- A neighbour's message can be lost or repeated if the faulty process reaches a bound that they share, in one run and not in
  the other. Stepped stories showed a loss and a repeat for each:

| Bound | What the difference does |
|---|---|
| 1,024 timers in a Tick | Moves a neighbour's event to another entry, whose parcel has another number |
| 1,024 letters within the shard in a Tick, and 16 for each other event | The same |
| 1 MiB in a parcel | Moves a neighbour's letter to another parcel, when the receiver has taken only some |
| 16 numbers for an entry, so 16 MiB to one shard | Shifts the numbers of the next few entries |

- Timer ids come from one counter for the shard, so a neighbour's `TimerId` can differ on replay. It matters only if sent.

### Why these stay open

A bound on what one entry does, if it is worked out from the shard's state, depends on what every handler did, so one handler
can move the place where it cuts. There are two ways out: no shared bound, or a cut that is in the log. All is reasoned.

| Option | Verdict |
|---|---|
| A budget for each process | Sound, but an entry's work is then unbounded. 100,000 timers that are due together at 100 µs each would hold the shard for 10 s, and a process that sends to two new ones in its group would double the work in every round. Correct programs would lose the 5 s promise for the sake of faulty ones |
| One parcel, whatever its size | One event may send 128 MiB, and a link's packet and a journal's entry hold less. Larger parcels move the bound and do not remove it |
| The receiver gathers an entry's parcels and runs them together | Not sound. The parts may come from two runs, and the sender has dropped those that were confirmed. Confirming only whole entries changes the channel's protocol and removes its window |
| Parcels sorted by sender, numbered by (sender, nth letter) | Sound for parcels, but the numbers need some 40 bits more for each entry |
| Log the cut after the entry has run, as for a park | A backup has run the entry by then, so each full Tick would cost a reload |
| Log the cut beforehand: the primary's node proposes which processes' timers, letters and large sends an entry may take | Sound and bounded. But it replaces the scheduling of timers, mail and pacing, adds a commit to every wait for a budget, and needs a third format beside the two that must still replay. It is the one to build if a real module meets this |

What limits the harm: the handler must be faulty in the first place, the shard must be at one of these bounds, and the copy
that ran the entry must be lost before the digests, logged every 100 ms, have had the others replaced. A replay of the same
journal after a restart is the other way in, and there the digests raise an alert.

Before parcels, a new primary also tried twice more any failed entry that it had inherited, in case its predecessor had run it.
For an endless loop that is two more seconds, and with the failover a bystander once waited 5.2 s. Those tries are gone.

## What the test found next

The same test with an extra send in place of the crash never ended. After the power cut the copy that was rebuilt from the
disks failed the logged digests, was dismissed, and was rebuilt again, for ever. With no copy left that ran those entries,
there is nobody to join. So a difference within the recovered log now raises an alert, and the shard goes on.

## A log that has gone back in time

Five data folders were restored from copies made a second apart, and 286 of 2,000 new messages vanished: a sender had gone further back than its
receiver, and used numbers again. Only `tandem recover` made the numbers jump. Now every `Begin` raises them to its epoch times 2^40, which needs no
knowledge of the loss, since a restart always begins an epoch. A number's varint takes six or seven bytes, once for each parcel.

The operator should also be told, since the old messages are beyond help. One shard's disks cannot show it: three members that lag look just like two old disks and a
slow one, which loses nothing. Two shards can: a receiver that confirms a number which its sender has just jumped over has taken a parcel that this history never
sent. An alert on that rule was tried and taken out again. It fired with every disk sound in 22 of 192 simulated seeds, and why is not known; splits are the suspect.
So shards stop only if their own logs have a hole, as eight did in one run of `live_copies`. The alert now comes from [comparing disks](old-disks.md) instead.
