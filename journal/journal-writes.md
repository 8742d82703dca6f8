# How the journal reaches the disk

**Problem.** At full size 25 lanes each sync 300 writes a second on one disk, and every commit waits for three of them.
Each 130 µs of processor time for a write is one core of the sixteen.

**Measured** with a small program: 25 threads, each writing 52 KB every 3.3 ms for 2 s, two runs. The machine was a
32-core EPYC virtual machine with a virtio disk, and ext4 *without* a journal of its own. Processor time is the
program's; the kernel's worker threads are not in it.

| Way | Median, ms | p99, ms | Processor, µs a write |
|---|---|---|---|
| Thread; `O_DIRECT` and `O_DSYNC`; appending | 1.40, 1.12 | 5.9, 2.8 | 337, 322 |
| The same into `fallocate`d space | 1.19, 0.85 | 5.1, 2.2 | 301, 270 |
| The same over blocks written before | 0.66, 0.64 | 2.1, 2.2 | 253, 249 |
| Thread; page cache and `fdatasync`; blocks written before | 0.72, 0.83 | 1.8, 2.0 | 301, 319 |
| `io_uring`, direct, blocks written before | 0.37, 0.41 | 1.1, 1.9 | 103, 111 |
| **`io_submit`, direct, blocks written before** | 0.39, 0.43 | 0.9, 1.3 | 107, 107 |

**Chosen:** `io_submit` from the lane's own thread, into segments that are recycled. It equals
`io_uring`, and container runtimes that forbid `io_uring` allow it.

**Wrong guess.** The plan was a writer thread, as the one way that works everywhere. It took more than twice the
processor time, a core in all.

**What it costs.**

- `io_submit` waits for a write that makes a file longer, so those go to a thread after all. That happens when a write
  is far larger than the one before, or the next segment is not ready.
- It can still wait for the file system, as when that is frozen or has no direct I/O. The lane then stalls with its
  disk. The age of the write in flight can be read from other threads for this reason.
- New segments were at first filled with zeros, so every byte of the first lap was written twice. That helped to fill
  the disk's bandwidth at full size, and they are now only allocated, which cost no more in a full-size run (19.6 against
  20.0 cores). With zeros, and with 25 lanes at full rate and snapshots running,
  the median sync was 2.4 to 2.7 ms in that first lap and 1.2 to 1.3 ms after it (p99: 8 to 12 ms, then 4.5 ms).
- Segments start at 64 KiB and grow with the journal, so opening a store took 2.6 ms and a small cluster stays small.

**One write is one block** (reasoned). With a checksum for each entry, a torn write could keep a later entry and lose an
earlier one. Recovery would take that for a hole and stop the shard. Blocks are padded to 4 KiB so that no write shares a
sector with synced data, which wastes 2 KiB a write on average.

**Not measured:** ext4 with its journal, where the first two rows should be worse still, and XFS.

## Compression, and the first lap again

**Problem.** At full size the journals wrote about 650 MB/s, and the snapshots that trim them about 430 more. Short runs
looked well. On one machine, a run that went on past the first trim had a p99 of 1,016 ms, and in a series of kills one repair
never ended. The disk's sustained rate was the likely limit.

Entries repeat names and types, so each write is now compressed with LZ4. The journal's bound counts compressed bytes, so
snapshots come less often too. In a 90 s run the whole machine then wrote about 400 MB/s, other work included. zstd was not
tried; it would take over a core. The price is that a node's restart replays more entries.

On separate machines, lanes stalled while snapshots were being saved. We suspect that `io_submit` waits for ext4's journal
when it writes to space that is allocated but unwritten, so such writes now go to the thread.

## Is compression worth its 0.8 core?

Every member compresses the same entries. We took 27 MB of entries from a journal of the grid (0.4.0, 100,000 processes) and compressed them again, on a busy machine.

| LZ4's acceleration, on writes of 192 KiB | Size, of the plain | MB/s |
|---|---|---|
| **1** | 0.54 | 434 |
| 4 | 0.61 | 628 |
| 8 | 0.67 | 750 |
| 32 | 0.84 | 1,211 |
| 1, on pieces of 4 KiB | 0.58 | 457 |

**Neither dropped nor weakened.** Acceleration 8 would save about 0.3 core and write 22% more, and the snapshots with it. Without compression, four members would write about 1.45 GB/s at full size
(reasoned), and the disk failed us above at less. Compressing only when the disk is busy would save nothing in the one case where the processor is short, since there both are.

The last row shows the real saving. An entry of 4 KiB compresses nearly as well as a whole write, so its primary now compresses it once, for the links and all four journals.

**Since.** The lane no longer [submits its own writes](one-sync.md), since that can block it.
