# Noticing disks from different moments

**Problem.** Five data folders are restored from copies that were made a second apart. Each shard resumes from the furthest log among its members, so the shards
resume from different moments. Every log is whole, and nothing told the operator that messages between them may have been lost or repeated.

| Option | Verdict |
|---|---|
| A receiver has taken a number that its sender never used | [Tried](send-numbers.md#a-log-that-has-gone-back-in-time), and it raised false alarms in 22 of 192 seeds. It also misses a receiver that is behind its sender |
| A sender remembers what each receiver has confirmed | Reasoned. Backups keep letters unaddressed, so this would cost the main path |
| A shard's members lack a committed entry | Reasoned. Within one shard it cannot be told from two old disks and a slow one, which loses nothing |
| **Each disk remembers how old the others were** | Chosen. It does not depend on traffic or splits, and it names the disks |

A disk's *age* is the number of its latest [high-water mark](lost-tails.md), which rises about ten times a second under load. A heartbeat to a lane that shares a shard
carries the age, and also the age at which this run began, since a restored disk soon passes the age that it had lost. The receiver stores both with its own next mark.
That adds a few bytes to a heartbeat, and no write. An age is announced only once it is on disk, so a power cut cannot make it fall.

The newest copy thus knows that the others are older than it saw them. Two old disks are within the promises and raise nothing. A third within ten minutes raises an alert.
The cluster goes on, because stopping would bring nothing back.

**Where it ends.** Copies less than about 0.2 s apart may pass for one moment. The alert lasts until the box that raised it restarts.

## Starts that age a disk

Each start writes a mark, so an old disk whose box started four times alone had passed the age that its witnesses knew, and [counted as sound](bugs/old-disk-ages-by-restarts.md).

| Option (reasoned) | Verdict |
|---|---|
| Keep the age at the start until every witness has answered | One dead witness keeps it for good. The others are told later ages meanwhile, and the next start takes those for a loss |
| An age that names its run | It changes the heartbeat, and a witness cannot tell a later run from one of another branch |
| **Keep, for each witness, the greatest age that it may have been told** | Chosen. A witness is told nothing until the disk has recorded that it will be |

## Whose word a vote waits for

A disk that might be the third bad one voted after 2 s, answered or not. Waiting for the other voters is not enough: with `--spares 0` those may be the two empty disks, which have seen nothing.
So it also waits for every witness that the map has as serving, and for those that are down for as long as no answer has come from a disk that knew it. Waiting for all would let one dead box stop shards that it is no member of.

The first test of this cut the old disk off from its witnesses, and passed under the old rule too, because the cut also held up the founding. With the witnesses' lanes paused for 8 s instead, the old rule
serves on without an acknowledged input (`OldDisks.OneBesideTwoEmptyOnesWaitsForWitnessesThatStartLate`).

## Drained boxes

Old disks could found etcd without a box that was drained in their time, and that alone had the latest map. An absent drained box now counts as a down one does. The price is that a blackout of five boxes waits for a
drained one, unless it was removed. A box that has never been started is still not awaited.
