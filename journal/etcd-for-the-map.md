# etcd holds the map

## The problem

Each change of a shard's members must be agreed by everyone, once, even when two boxes believe that they coordinate.
That needs one linearizable compare-and-swap register. It is off the path of messages but on the path of every
failover, and the whole pause may be half a second, of which noticing a silent box takes about 180 ms.

## Options

| Option | Verdict |
|---|---|
| Our own Paxos or Raft | Reasoned: the least tested code would guard the most important value |
| An embedded Raft library | Reasoned: its storage, transport and membership handling would still be ours to get right |
| etcd as it comes | Measured before the design: a frozen leader stops writes for 1.0 to 1.4 s |
| etcd with short timers, run by the hosts | Chosen. With a 150 ms election timeout the same freeze cost 138 to 206 ms |

Users never see it. Hosts start it, and talk to its JSON gateway over mutual TLS, so there is no gRPC dependency.

## Hiding the election

This was needed until 0.4.0. A failover now needs no map, and etcd runs [over the links, with calmer timers](etcd-over-the-links.md).

An election starts when the box dies, and so does detection. If the election ends first it costs nothing, provided
that the coordinator finds the new leader at once. A request that a follower has passed to a frozen leader hangs for
five seconds, so the client never waits on one request. It sends the swap to the leader that it knows. After 6 ms
without an answer it asks every seat for its status, again each 6 ms, on connections that are already open, and sends
the swap again as soon as one names a new leader.

Sending the swap itself to every seat in turn would be simpler. It lost on reasoning: each copy, won or lost, puts a
whole map into a log that etcd keeps in memory.

A repeated swap is harmless, and so is one whose outcome is unknown. The transaction compares a key that holds the
map's version, and its other branch reads the map. So every answer just says what the store now holds.

## Measurements

One 32-core machine, busy with builds (load 15 to 70). Each box was a process with the real control plane, real etcd and
a stand-in for the lanes. The time runs from SIGSTOP of whole boxes until the **last** survivor had the new map synced.

| Boxes | Frozen | Runs | Milliseconds |
|---|---|---|---|
| 25 | A box that neither leads nor coordinates | 14 | 165 to 193 |
| 25 | etcd's leader | 14 | 162 to 205 |
| 10 | etcd's leader | 56 | 157 to 261 |
| 45, none restarted | etcd's leader | 20 | 172 to 217, and once **1,047** |
| 100 | The leader and the coordinator or a neighbour | 4 | 205 to 217 |
| 400 | The same | 2 | 205 and 263 |

The 1,047 was not an election: the term rose once for each freeze. It did not recur and its logs were lost. It matches
the one-second rule that catches a box whose observers are dead too, and up to 19 of the 45 were. That is a guess; slow
swaps and slow syncs have been logged since.

| Heartbeat, election timeout, Go threads | Leader and coordinator frozen, 12 boxes, 5 runs | Cores of five idle seats |
|---|---|---|
| **20 ms, 120 ms, 2** | 168 to 179 ms | 0.50 (0.33 to 0.50 over all runs) |
| 20, 120, 1 | 180 to 213 | 0.40 |
| 25, 125, 1 | 177 to 346 | 0.34 |
| 30, 150, 1 | 171 to 232 | 0.34 |

A timeout of 100 ms gained nothing (174 to 211 ms, 20 runs on 45 boxes): detection is the longer of the two by then.
The price of the short heartbeat is 0.4 of a core for the whole cluster, whatever its size.

### Shorter ticks

At full size one death of the first coordinator, which also leads etcd, took 0.39 s to reach the map. A split vote, which
costs a second timeout, fits that; the logs were not kept. Five seats alone, without TLS, on a machine at a load of 50 to
90, with the leader frozen again and again:

| Heartbeat, election timeout, Go threads | Elections | Median, p90 and longest, ms | Cores when idle |
|---|---|---|---|
| 20 ms, 120 ms, 2 | 149 | 123, 167, 218 | 0.24 |
| 20, 100, 2 | 166 | 99, 127, 152 | 0.25 |
| 15, 75, 2 | 183 | 77, 99, 167 | 0.31 |
| **15, 75, 1** | 184 | 79, 101, 167 | 0.24 |
| 10, 50, 1 | 208 | 54, 71, 120 | 0.31 |

At least seven votes split. At 75 ms even those ended before detection does, which is all that matters. 50 ms would leave a
leader little room on a slow network (reasoned). With the change, that death took 191 ms, in one run.

## Memory and disk

etcd keeps its last 5,000 log entries whatever it is told, which would be over a gigabyte with a 100 KB map. The map
is compressed (about 5 KB for 4,000 shards on five boxes), the winner of every 64th revision compacts, and a snapshot is
taken each 500 entries. Over 7,200 swaps a seat grew from 35 MB to 119 MB at 4,800 and then flattened at 129 MB. Its
folder stayed at 123 MB, nearly all of it two preallocated log files.

Two soaks then rose by 50 MB every 20 minutes, over all boxes, so a seat was measured against swaps. These are the megabytes of
anonymous memory of the median seat of five, from one run each on a busy machine. Another 20 MB is the program, which seats share.

| Map, `GOGC` | At the start | 500 swaps | 2,000 | 4,000 | 6,000 | 7,000 | Processor seconds of all five, to 1,000 swaps |
|---|---|---|---|---|---|---|---|
| 1.0 KB, 100 (Go's default) | 11 | 37 | 40 | 50 | 59 | 60 | 15.2 |
| **1.0 KB, 25** | 11 | 18 | 22 | 25 | 29 | 29 | 15.0 |
| 2.7 KB, 100 | 12 | 37 | 45 | 63 | 77 | 82 | 15.6 |
| 2.7 KB, 50 | 11 | 25 | 39 | 48 | 55 | 55 | 13.8 |
| **2.7 KB, 25** | 11 | 18 | 29 | 38 | 44 | 44 | 14.5 |
| 2.7 KB, 10 | 10 | 15 | 23 | 30 | 36 | 36 | 16.2 |

The hosts' memory did not move. Five seats that gain 22 MB each match the soaks' rise in size, and a new seat replays the
log, so restarts would not hide it. The last three rows took a snapshot each 100 entries, which can spare only 400 of them.

A seat now levels off at half the size, but **no earlier**: etcd 3.4 has no setting for the 5,000. Pushing old maps out with
tiny writes would do it, but an entry costs about 1.2 KB besides its map, and every new seat would then start from a snapshot,
mute for 5 s (reasoned). `GOMEMLIMIT` would make a seat with a large map collect without pause, and miss its heartbeats.

Seats run with `--unsafe-no-fsync`. They never restart from disk, so a sync buys nothing, and it would queue behind the
journals. A folder in memory would do the same, but would leak when a box is killed. What makes a map durable is each
host's own copy: two files overwritten in turn, so that one `fdatasync` with no metadata suffices.

## Priority

The control thread, its helpers and the seat run at nice -15 where the host may ask for that. With the kernel's
autogroups that ranks them only against processes started from the same terminal or service. When other work overloaded
the machine for 25 s, a seat took 4.7 s to start, swaps took up to 402 ms, and one box was taken out for a stuck lane.

## An etcd that the operator runs

It can be emptied or restored from a backup behind Tandem's back, which would take the map back in time. Forbidding that in the manual was the
other option. Instead each box reads the stored version twice a second. Every map has been in etcd, so a version below the box's own proves the loss.
The boxes then go through [the usual founding](refounding-etcd.md), whose last step is a swap and not the start of a seat. A reading counts only
if the box's map has not changed since it began (reasoned: a stale one would otherwise order founding after founding).

Only 3.4.23 was tried. Tandem uses `/v3/kv/txn` and `/v3/kv/range` there, and nothing else.
