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

## How to read

An index cannot help, since every block has an entry or two of every shard. A node's restart therefore scans the
segments that its shards hold, on four threads, and all requests that are waiting share the scan.

After a blackout, the lane asks for eight shards at a time, which would be 60 scans. The store has to read the old
segments once anyway, to learn who holds them. It keeps those entries in memory, each shard's until its next snapshot.
The price is memory of up to the journal's size, which an idle cluster does not give back.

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
| Reopening and reading all 480 shards, eight at a time, likewise | 1.25 s |
