# Trimming the journal, saving snapshots and reading both back

**Problem.** All of a lane's shards share one journal, so a segment is free only when all 480 have a later snapshot.
Asking them when the journal is full would write 600 MB at once, in front of the journal's own syncs.

## When to ask

| Option | Outcome |
|---|---|
| Ask all who hold the oldest segment | Reasoned: they all do, so this is the burst. |
| Ask one every (target / holders) bytes | Reasoned: as idle shards let go, the gaps widen. With 100 idle shards and a busy one the gaps add up to five times the target. |
| **A deadline for each segment, and the slowest steady pace that meets them all** | Built. |

The clock is bytes written, so an idle cluster takes no snapshots. In the unit test, each of 480 shards is asked about once
a lap and never two in one write. A shard that stays silent is asked again, and its entries are copied forward. The first
version asked only once, so one lost request would have had a busy shard copied forward for ever.

## How to save

A new file renamed over the old one takes and frees 15 MB of blocks a second in each lane, and on a disk mounted with
`discard` each freeing is a command to the device. Two fixed files for each shard would avoid that, but double the space.
So a save overwrites one of a few spare files, syncs it and renames it; the old file becomes a spare. This was reasoned,
and only the choice was measured.

Saves that wait together, as in a repair, are all written first, synced at once and renamed under one sync of the folder. On a slow disk
up to 16 of them then wait for two syncs, where each used to.

## How to read

An index cannot help, since every block has an entry or two of every shard. A node's restart therefore scans the
segments that its shards hold, on four threads, and all requests that are waiting share the scan.

After a blackout the lane asks for a few shards at a time, which would be over a hundred scans. The store has to read the old segments
once anyway, to learn who holds them. One store with a journal of 750 MiB, reopened and asked for its 480 shards four at a time, twice each
on a busy machine:

| Option | Open, s | All read, s | Peak, MiB |
|---|---|---|---|
| Keep what that first scan finds in memory, each shard's until its next snapshot (`b6f2ff2`) | 1.5, 1.5 | 2.8, 2.9 | 1,487, 1,458 |
| **Note only positions, and sort a segment by shard into a nameless file when a read first needs it** (`efb54ee`) | 1.0, 1.1 | 5.5, 5.7 | 142, 144 |

A box that merely rejoins never reads its old journal, and now pays 10 MiB for it. The sorted files bypass the page cache, whose
writeback would hold up the journal (reasoned). They are checksummed, and without them, or room for them, a read scans.

The journal's target stays at 1.5 times the snapshots. A smaller one would shorten a replay, but snapshots would be written
more often in the same proportion, all the time (reasoned).

## Measured

25 stores in one process for 70 s, each with 480 shards, 1.2 MB snapshots, and up to 300 writes a second of 500 entries.
A 32-core EPYC virtual machine, one virtio disk, ext4 without a journal, other builds running.

| | |
|---|---|
| Written by each lane, in every 10 s | Journal 13 to 15 MB/s, snapshots 13 to 16 MB/s |
| Journal at 40, 50, 60 and 70 s (target 549 MiB) | 535, 545, 538, 546 MiB |
| One lane's folder at the end | 1,129 MiB |
| Processor time of all 25, with making the entries | 1.3 to 1.5 cores |
| Longest sync | 29 ms |
| Reading 12 shards, the disk otherwise idle | 295, 296, 287 ms |

## Reading once, with fewer and larger shards

The journal's size now follows [what snapshots really cost](increments.md#when-to-write-a-new-base). A restarted box also reads every shard, and asks for all at once,
so sorting on demand no longer spares anything. One store with 40 snapshots of 20 MiB and 549 MiB of journal, made of the grid's own bytes, was reopened and asked
for every shard, twice each on a busy machine. Each row adds to the one before.

| Change | All read, s | From the disk, MiB | Peak, MiB |
|---|---|---|---|
| 0.4.0 | 3.7, 3.5 | 2,125 | 1,806, 1,839 |
| Batches of 64 MiB of snapshots | 3.5, 3.7 | 2,125 | 451, 451 |
| Sort during the survey | 3.2, 2.9 | 1,594 | 354, 379 |
| Leave the sorted copy in the page cache | 3.1, 2.2 | 1,331 | 362, 357 |
| **Batches of 16 MiB** | 1.9, 1.9 | 1,331 | 234, 247 |

The kernel writes a sorted copy back if it is still needed half a minute later; what that costs the journal was not measured. Snapshots have since been read
straight into the bin that the node loads from, which spares the lane a copy.

Each file is now read once, so what is left is their size. At full size, four copies of 4.7 GiB alone take about 11 s from a disk that gives 1.8 GB/s, and the journals
can be larger still. To resume sooner, a shard would have to serve before its backups have read their snapshots (reasoned).
