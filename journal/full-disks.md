# A full disk pushes back

**Problem.** A failed write stops its host, since a later sync could seem to cover it. That loses nothing, and the cluster rides through one such box. But boxes hold about the same,
so their disks fill together. Then every host stops, and nobody can even end the processes that take the room.

## Options

| Option (the first four are reasoned) | Verdict |
|---|---|
| Go on after a failed write | The journal, its marks, snapshots, cold files, backlogs and etcd would each need a way back |
| A primary refuses inputs when its own disk is full | Four fifths of a box's writes are for shards that others lead |
| It refuses when any member's is | One box's fault would stop shards that could do without that box |
| It answers `Full`, which carries a text | Batches and the client libraries take that as final, and would give the input up |
| **It answers `Busy` while fewer than three running members have room** | Chosen. That is a commit's own rule. The 429 names both possible causes, and the status has an alert for each box |

A share of the disk is a poor reserve. A fiftieth of a terabyte would refuse inputs with 20 GB free. So it is 1 GiB and two snapshots, or a tenth of a small disk. The files for replays go at twice that.

**Refusing inputs would also have stopped the trimming,** because its clock is the bytes that the journal writes. A disk that was full of old journal would have stayed so. Each look at a full disk now allows one snapshot,
until the journal is down to its target. That ends when half of the reserve is gone, since a state that has grown needs more room than its journal gives back.

Timers and messages go on. They finish work that was accepted, so a state that grows by them alone can still fill the disks.

## Measured

Five boxes shared an ext4 file system of 2 GiB, of which a plain file took 500 MiB. Twenty producers sent numbered inputs until none was acknowledged for 16 s, and that file was then deleted. Each version ran once, on a busy machine.

| | Before | After |
|---|---|---|
| When the disk was full | The hosts stopped, with nothing free | 182 MiB stayed free, every input got 429, and all five boxes had an alert |
| When there was room again | No input was taken in 10 s | Inputs were taken after 0.56 s, and every total was right |

## An attempt to break it

Five boxes each had an ext4 file system of 2 GB. Under load, a plain file left 8%, 3% or nothing free on one, two, three or all of them. Two full disks did not stop the inputs, and with more, inputs resumed within 0.8 s of there being room.
An erasure and a blackout worked while all were full, and all 11,100 inputs counted once. On file systems of 200 MiB the reserve could not always hold a journal's next file, and after a blackout etcd lacked its 200 MB.

**Killing processes makes no room.** Three boxes were filled by a growing state, and all 1,240 processes were killed. Inputs were still refused 15 s later, since a journal within its target asks for no snapshot.
In a like run, erasing 24 of the names, for six shards, gave back about 115 MiB on each box. Trimming below the target was not built: a full member that its shards do without would save snapshots without end.

## What bounds the full benchmark's disk

[One run](falling-behind.md#measured) filled 79 GB in 165 s, where 0.5.0 took 40 to 69. It came before the journal followed the free space. To see what grows, five boxes ran the grid for 130 s, with 33 MB of state,
100,000 messages a second and a journal's target of 4 MB. Under a fifth of the disk was free.

| Files | For each lane, measured once | The bound | At full size, reasoned |
|---|---|---|---|
| Snapshots | 35 to 50 MB, level after 20 s | The state, and half as much in increments | 25 to 37 GB |
| Journal | 38 to 53 MB, level after 20 s | 1.5 times the snapshots, or 2.2 times on a slow disk. It is less where room is short | 37 to 55 GB, and 12 at the least |
| Files for replays, and those that await reuse | 303 MB after 40 s, and 398 after 130 s | They grow by 1 MB a second, up to 1 GiB and eight files | Up to 34 GB, after 13 minutes |

So nothing leaked in this run. The fifth member adds a quarter to the first two rows, and the last row looks like a leak in any run of under 13 minutes. `replay_bytes` lowers it.
