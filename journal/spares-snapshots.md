# What spares' snapshots cost the links

## Problem

On 24 machines an event costs about 155 bytes on the wire, against a target of 100. About 43 of them are the snapshots that two spares fetch.

## The wrong guess

We took the cause for the journal's budget, which lets snapshots write two thirds as much as the journal (`Retention::share`). But a second rule asks for as many: a snapshot is due once a node has spent a second on a shard's entries, and a spare follows its primary in that.
By reasoning, a shard of 213,000 meters reaches that second every 22 s, when a fifth of its processes have changed. Two such increments fit into half of a base, so every third snapshot is a base of 47 MB. That too makes 43 bytes for an event. Relaxing either rule leaves the other.

## Options

Six boxes with two million meters ran for 90 to 150 s after a warm-up of 70 to 110 s, and every audit passed. The machine was shared. That lengthens a node's second, which is measured by the clock, so snapshots were more frequent than on 24 machines.

| Run | Share of the journal | Increments may reach | Bytes for an event | Of `chunk` frames, as the lanes count them | Snapshots on disk, GB |
|---|---|---|---|---|---|
| One after the other | 2/3 | Half of the base | 150 | 85 | 3.8 |
| | 1/3 | The same | 143 | 68 | 3.8 |
| At the same time | 2/3 | The same | 144 | 71 | 3.7 |
| | 1/2 | The whole base | **132** | **53** | 4.4 |

The first three are within the noise of each other, and their journals had about the same size.

| Option | Gain | Cost | Verdict |
|---|---|---|---|
| A smaller share alone | None that showed | Where every state changes, the journal grows in proportion | Not taken |
| That, and spares that go three times as long between snapshots | About 21 bytes, reasoned. The gain is only half, since increments grow | A spare's replay takes three times as long, so a survivor of a lost site would spend about twice the time on waking its spares | Not built. Waking already misses its target, and the links were not the limit in any run |
| Longer chains of increments, and a share of a half | 12 bytes | The replay stays as it is. Snapshots took 18% more disk, and a load reads up to twice the state | Built, and not taken |

The last is three constants: `most_increments_percent`, `SavedSnapshot::has_room_for` and `Retention::share`. With only the spares' chains longer, 2,500 new seeds passed.
But the fixed seed 836 then drew other faults, and a client waited 7.4 s for an acknowledgement in a cluster that had been healthy for 5 s.
The longer chains only lead the seed there. With the old rule put back before the cluster became healthy, the wait was still 7.2 s. [The cause](bugs/slow-seeds-of-0.6.0.md#two-outages-in-a-row) is a backlog from two outages in a row, under that seed's windows of 750 bytes. The change is left out, since the seed's check would have to change with it.

## What stands in the way

In the local runs an event's frames had 75 bytes for the log's four copies, 26 to 31 for messages and 20 for inputs. So the target would be missed with no snapshots at all, unless five members become fewer or the entries shorter.

Three such clusters that ran at once, with their boxes pinned to the same cores of the busy machine and their files in memory, fell over 30 s behind together and were given up. One or two that were not pinned kept up, with waits of some seconds. The cause was not traced.
