# What is kept of a process that has ended

## Watches

A worker exited and was watched again before the news arrived. The second watch was dropped as a repeat, and the next exit went unreported. A watch that arrived just after an exit waited for ever.

Answering every watch on a stopped process at once, as Erlang does, would break two things that 0.4.0 documented. A supervisor watches a name and then starts it with a message, and it watches again on `Exited`, which would
loop for ever. So a watch is for the running life; failing that, for one that ended in the last minute, unless this watcher has been told of it or the same event goes on to send to it; or else for the next. Each watch has
an id, so news for a watcher's earlier life is dropped. A shard remembers endings as hashes, for three sweeps. Sweeps are counted and not the time, so a blackout expires nothing.

## The output's numbers

A million processes that each emitted a record and exited kept 507 bytes each for good, since an output always kept its last 1,000 records. Those of an ended process now go by age alone.
What must stay is the last number: a later life goes on from it, or a reader that resumes would skip new records.

| Option | Verdict |
|---|---|
| One floor for the shard | Reasoned. It takes no memory, but a new name's first record would no longer be 1, and would depend on other processes |
| A table of fixed size, by hash | Reasoned. The same, for the names that collide |
| **A sorted list of 64-bit hashes and numbers** | Chosen. It takes 12 bytes a name, and is searched only when an output is first used |

It still grows with the names that have ever emitted, at a fortieth of the rate. A process that took numbered inputs also keeps its producers' numbers, now at rest in one small block.
