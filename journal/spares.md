# Three members execute, and two spares only log

**Problem.** In 0.5.1 all four members of a shard executed its log, so handlers ran four times and state lay in memory four times. And after two deaths only two disks had the shard,
so acknowledgements waited for a whole copy: 10.3 s for 20 MB on links of 2 MB a second in the simulator, where the promise is 5 s. An unsafe patch that let two backups only log had saved 19% of the cores.

A commit still needs any three disks, and a claim all but two members. With five members both are plain majorities, and the model needed only a larger bound.
It holds for rival claims, blackouts with two bad disks, and a change from four members to five. It catches a claim that makes do with two of five, and a spare that saves a snapshot older than its own.

## Who executes

| Option | Verdict |
|---|---|
| A flag for each member in the map | A new stored field, and a second thing to keep consistent. Reasoned |
| The primary alone decides | Gateways and splits could not tell which box has the state. Reasoned |
| **The first three of the line-up, and the primary may wake more** | Chosen. No commit or claim depends on the order, so it changes without an epoch |

A member wakes when the map names it, when it wins a claim, or when the primary has no backup for a verdict. It rests only when the primary says so, after the first three have kept up for a second.
So a change of order never leaves a shard with fewer executing members than it had.

## How a spare gets a snapshot

| Option | Verdict |
|---|---|
| It replays its log now and then, and takes its own | That costs what executing does. It stays as the fallback after 15 s without an agreement, which makes the rest a matter of speed alone. In 3,293 random seeds it was used five times |
| It fetches from any member, as a joiner does | One copy's wrong state would reach three disks, and replace the logs that could have shown it |
| Each spare names an entry and asks two members itself | A spare lags, so the members have often passed that entry. It also doubles the snapshots that they take. Reasoned |
| A digest of the whole state, kept up for each process | It would let any two increments be compared, for 8 bytes a process. Not built |
| **The primary names the entry, and two members report the digest of the same layer** | Chosen. Each spare fetches from another of the two, and a whole snapshot also serves as its taker's own |

The digest is a sum over the records, since their order depends on timing. In 1,500 seeds, spares saved 16,062 bases and 4,995 increments, and 718 pairs of reports did not match:

| Why | Times |
|---|---|
| One member was busy with a snapshot of its own, and reported another entry | 500 |
| One could make an increment, and the other could not | 186 |
| Their increments had different processes, since each knows its changes only by stretches of the log | 32 |
| Their whole states differed | 0 |

So a mismatch of increments is tried again as a base, and only one of bases raises an alert.

A spare that joins still gets its first snapshot from one member. Each spare starts with another source, and nothing is built on that snapshot: the next checkpoint is whole.

## What it gains

Five boxes of two nodes carried 20,000 processes of 16 KiB at 300,000 messages a second, for 6 s. The variants are one program, run in turn.
**The machine had a load of 125 to 150 on 32 cores.** Three of these runs carried only 86 to 90% of the rate, so cores are scaled to the full rate. The p99 went from 0.09 to 3.6 s with the machine, and says nothing.

| Members | Cores | Of those, in nodes | Memory, MiB | Network, MB in all |
|---|---|---|---|---|
| Four execute, as in 0.5.1 | 2.14, 2.20, 2.30 | 0.93, 0.92, 1.01 | 1,947 to 2,210 | 378 to 427 |
| Three execute, and one spare | 1.93, 1.95, 1.91 | 0.74, 0.73, 0.70 | 1,646 to 1,827 | 433 to 462 |
| **Three execute, and two spares** | 1.99, 1.99, 2.25 | 0.75, 0.71, 0.81 | 1,606 to 1,815 | 576 to 600 |
| The same, with no batches for the second spare | 2.00, 2.11 | 0.76, 0.76 | 1,715 to 1,829 | 596 to 618 |
| Two execute, and three spares | 1.84, 1.75 | 0.53, 0.50 | 1,308 to 1,361 | 590 to 652 |

- The fourth execution was about 13% of the cores and a sixth of the memory. The second spare gives back about a third of the cores that were saved, and adds a third to the network.
- **Batches for the second spare gained nothing that these runs can show.** Among five boxes each pair of lanes exchanges a packet in every beat anyway, so only frames are saved. They stay for large clusters, where that was not measured.
- One executing backup saves about a tenth more, and a fifth of the memory. It is off, because two deaths can then cost a replay.
- Runs of 15 s with journals of 32 MiB, at 200,000 messages a second, show what checkpoints cost: 572 and 677 MB with no spare, 714 and 780 with one, and 1,109 and 1,383 with two. The likely cause of the last is that both spares get the checkpoints that either asks for.

| After two deaths | Before | After |
|---|---|---|
| The simulator, 20 MB on links of 2 MB a second: an acknowledgement | 10.3 s | Under 250 ms |
| The simulator, any two of five boxes under load: the longest wait | | Under 250 ms, and nothing is copied |
| Real boxes, 120 MiB on links of 100 Mbit/s: an acknowledgement, in one run | Over 5 s, as was known | Under 0.05 s |

The price is beyond the promises. A shard needs three of five members where it needed two of four, so three deaths or a partition stop more shards (`docs/sizing.md`, computed for one ring of 25 boxes).

## What followed from it

- **A load now comes just after a death,** on a node that may have taken over primaries. So a node loads a snapshot in pieces, and a spare waits half a second before it wakes. A box that only paused then costs no replay.
  A waking spare also does not report itself as behind, which would have made a primary with no other backup hold inputs back for the whole replay.
- **Two executing backups would take all of a dead box's primaries.** The placement now varies which two of the four execute, and which claims first. Of eight primaries, each of four boxes takes two. That goes by number, not by load.
- **Checkpoints are routine,** so they must not count as a lane's loading. That would have kept shards from ever going home.

## A death cost twice as much, and the cause was the disk

At full size the longest wait of a kill rose from 128 to 155 ms to 289 to 398. The take-over was not at fault: in the timeline it cost about 100 ms, and the worst waits came 0.7 s later, for bystanders too.
That is when the spares wake. A lane's journal mixes all its shards, so each waking spare had four threads read the whole of it, and the commits' syncs queued behind them.

The first guess was the processor, since the replays take a core-second within 0.3 s. The second was the new allowance for inputs. A profile by tenths of a second showed the scanners just where the waits began.

| Option | Verdict |
|---|---|
| Stagger the wakes by shard | Reasoned. A lane would then read its journal once for each shard |
| Fetch a fresh snapshot, as a joiner does | Reasoned. It wastes the log that the spare has kept |
| **Read at 64 MB/s while two members that were executing still do** | Chosen. A second death, a call-up or any other read ends the leisure at once |

On nine boxes of a busy machine the wait at that moment fell from 237 ms to 138 and 87. The price is that a shard has only two executing members for longer: 23 s with a journal of 1.5 GB.

## Wrong guesses

| Guess | What happened |
|---|---|
| A joining spare should fetch from a backup, to spare the primary | With one of only two backups slow, acknowledgements waited 125 ms where a story allows 100. The first spare now starts with the primary |
| Call up a spare whenever a backup differs and fewer than two have state | That is so during every repair. The spare replayed the event that was not deterministic, differed too, and needed a third repair |
| Only unbroken spares need checkpoints | A split's child is broken on a box that lacks its parent's files. Such a spare stayed incomplete for 15 s, and an acknowledgement waited 5.2 s in one story |
| The store knows whether a snapshot can be extended | After a restart it has read only the summaries. An executing member finds the damage when it loads. A spare loads nothing, and counted as complete with an increment on a base that could not be read |
| A waking spare may read its log at once | A restarted box opens its copies before the map takes it back, so all opened as spares and then woke together, past the bound on unreplayed entries. They now take turns |
| A node gives back what a snapshot took | A backlog of sends passes through memory whole. Each source of a new spare kept 30 MiB, until the node was made to trim its heap. The hosts' buffers for the copies still add up to 55 MiB for a few seconds |
| Seeds would find a spare that saves an older snapshot | 148 did not, so only the model has that planted bug |
| Spares made a death during an endless loop cost 6.3 s | That came twice, on a machine with a load over 100. The copies' runs of the loop overlap, and the wait is one second of processor time, stretched by the load. Side by side, four executing members gave 1.5 to 3.4 s and spares 1.7 to 2.5 s |

The story of two deaths on narrow links also failed in its last check, with one spare as with two. That check reads all 20 MB at once, and the answers jam the links that carry the log.
The story now widens the links for that check alone. The jam itself is open.
