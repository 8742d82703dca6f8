# Loading a restarted box in pieces

**Problem.** Short full-size runs hid a kill in about 130 ms. Runs of twenty kills, each with a return after the journal's first trim, had waits of 5.1 and 16.5 s,
returns that cost up to 1.9 s, and memory that rose from 27 to 44 GiB. A restarted box has about 100 s of log for each of its 40 copies.

## What a return did

| Step | Before | Now |
|---|---|---|
| The log is copied into memory | All of a shard's in one turn, which took 0.1 to 0.75 s | 512 KiB in a turn, for the whole lane |
| The nodes replay | All 40 at once, each given its whole log, whose memory it then kept | 512 KiB at a time, on two of the lane's cores at full size, in turns |
| The old journal is sorted | Compressed a second time, and kept until the kernel wrote it back | Stored as it is, and deleted after 20 s |
| The store's threads | Had the lane's raised priority | Have the nodes' priority |

Reads that come later must scan the journal, so up to 256 MiB of snapshots now share one scan, where each large shard had its own. That was reasoned, and not measured.

## Options for the replay

| Option | Verdict |
|---|---|
| Excuse a restarted lane's stalls | Was built, and is deleted. It stopped needless failovers and cured nothing |
| Bound what every node has in flight, always | Reasoned. A piece costs a beat, which would cap a backup near 150 MB a second |
| Run a replaying node at idle priority | Reasoned. Without privilege it could not be raised again |
| **Pace only from a load until the log's end is near** | Built |

Each piece includes what was logged since the last, or a busy shard would never catch up. A copy's lag counts from when an entry fell due, and not from when the node
got it, so a paced copy never passes for ready. A primary's node is still given everything at once, since the order to lead must follow its entries.

## Measured

Each column is one full-size run of eight kills after the trim, on a quiet 32-core EPYC virtual machine. They are two different machines, and the four changes were measured together.

| | Before (`6ee66c5`), 150 s | After, 140 s |
|---|---|---|
| Longest wait in a kill, ms | 145 | 146 |
| Longest wait in a return, ms | 459 | 112 |
| Steady p99, ms | 55 | 47 |
| Memory, GiB | 26.3 to 37 | 25.8 to 29.8 |
| Needless failovers | 0 | 0 |

The longest turn of a loading lane was 93 ms. The excuse was still in the code during that run, but it applies only to stalls of 500 ms.

**Wrong guess.** We blamed the loading for the waits of 5 s. On a quiet machine the old code had none either, so the likelier cause is the shared disk's slow spells.
Neither run met such a spell, so they do not show that the 5 s now hold in one.

## What is left

- **The disk.** Of about 490 MB written a second, the journals took about 280 and the snapshots about 200. Four logs of 2.5 million events of 48 bytes are 480 MB before
  compression, so the journals hold little waste. The snapshots are at their budget of two thirds of the journal, and fewer would mean a longer replay and more space.
  The scrubbers read 50 MB a second.
- **Memory.** The hosts together grew from 2.5 to about 4.5 GiB, and the nodes from 22.4 to about 24. We suspect the padding that glibc leaves on the heap of each thread that read the
  journal, which would be paid once for each box. That was not traced.
- **Repair** took up to 1.06 s, since the verdict on a silent box waits a second once more than two boxes have lately come back.
