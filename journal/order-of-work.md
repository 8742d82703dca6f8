# One order of work in a box

## The problem

Two thirds of a box's events are its backups', which no client waits for. In a model of the storm, a short box gave its backups three times the cores that its primaries got. On 24 machines, nodes whose primaries were late gave 0.36 cores to spares and snapshots.
And once a shard's only live backup was 500 ms late, its primary stopped taking inputs, though a second of that log replays in about 55 ms.

## Options

| Option | Verdict |
|---|---|
| Lower the kernel's priority of nodes that lead nothing | Reasoned. Raising it again for a take-over needs root, and so does leaving `SCHED_IDLE`. After a site's loss nearly every node leads something |
| Tell the nodes to pause their backups | Reasoned. Entries would age in the node, and that age is what finds stuck nodes, late boxes and unfit successors |
| **An order within each node** | Chosen. It did little alone in that model, since other nodes take the cores |
| **The lane gives its backups' nodes nothing while its primaries lack cores** | Chosen. It needs no privilege, and what is owed lies in the log, where it is anyway |

A node that is behind runs only its primaries. A backup that has waited for 100 ms of the node's work joins them until it has caught up. Loads, replays and snapshots get a piece for every 5 ms of other work, and [their pace](pacing-repair.md) is the lane's matter.

Backups give way across nodes only while under an eighth of the cores are idle and a primary waits. Beside an idle core it would gain nothing, and lengthen a take-over.
**They borrow once,** for 1.5 s or 250 ms of replay at most, and then no more until they have caught up and the shortage is over. Under lasting overload three copies must run anyway. A model that deferred without end collapsed at twice the rate.

## What a backup owes

It is the bytes that its node has not run, times what a byte has lately cost there. A backup is behind at 500 ms of that. The estimate is blind to a short Tick that runs many timers, so it is also behind if its node is silent for 500 ms, or an entry is 1.5 s old.
So a take-over finds at most about 3 s of log unrun: 1.5 s borrowed and 1.5 s late. That is the hard bound, and the usual case is far below it.

### A backup on a robbed box

We had blamed the waits of 14 and 20 s on 24 machines on robbed boxes that led shards. Then we made that case at will: a thread of real-time priority on each core took 50% of one survivor and 65% of its partner in the third site.
The longest wait was 10.8 s, and none of the slowest readings was for a robbed primary. They waited at two sound ones, beside three or four idle cores. After the site's loss each had one live backup, on the box that had lost most, and held its inputs to keep that backup within its bound.
So readings waited 10 s, to keep a take-over under 5 s that would have been the shard's third fault.

| Option | Verdict |
|---|---|
| Wake that shard's spare at once | Reasoned. A spare on the robbed box took 34 s to wake, and the others were slow too |
| Drop the bound whenever a member is lost | Reasoned. Under even overload, backups would then starve without end |
| **A backup does not count if its box is slowed, to under two thirds of the primary's capacity** | Chosen. The bound is given up only where each other live copy is dead or failing |

The same machines and thieves then gave **1.85 s**, in one run each. The robbed box's backups fell up to 12.7 s behind, in place of 9.6. That is the price: if such a shard's primary dies too, it pauses until a backup has replayed that, or a spare has loaded.
In the simulator, `Room.ASoundPrimaryTakesInputs*` waits 0.45 to 0.48 s on five seeds, and 0.9 to 1.9 s without the rule.

## Measured

These are the simulator's times, for five boxes of one core and three nodes. A storm's size is the time that the primaries alone need, so three copies need three times as long.

| Storm, s | All answered after, s: backups never give way | They borrow | They also repay one after another |
|---|---|---|---|
| 0.25 | 0.32 | 0.32 | 0.36 |
| 0.5 | 1.67 | **1.11** | 1.10 |
| 1 | 3.22 | 3.25 | 3.58 |
| 4 | 13.2 | 13.0 | 13.5 |

So it helps with a storm that is over within the bound, and costs nothing beyond that. The first 200 ms are lost, since a box's room is the middle of three looks. The last column was our guess at why the storm of 1 s gains nothing, and was not kept.
Hand-overs are a part of it: with no moves for room that storm took 2.5 s.

On 24 machines the survivors had a quarter of their cores idle in the storm, so backups should rarely give way there. It is for smaller clusters and higher rates, and was not timed on real cores.
