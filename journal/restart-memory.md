# A restarted host's memory and journal

**Problem.** A restarted host held about its whole journal in memory until its nodes had replayed it. A box that kept restarting also never trimmed that journal, so both grew with each restart.

## Causes

1. Nothing on the disk said which entries were committed. Every entry after a snapshot went into the log in memory, where it waited for a primary's word and then for its node's turn.
2. The store asks for snapshots as soon as it has surveyed an overgrown journal. A copy that was still reading dropped the request. One that was replaying took the snapshot at once, near where its last one stood.
   That freed nothing, and used up the disk's budget for snapshots.
3. A batch of reads was bounded by its snapshots alone, however long its logs were.

An earlier trial repeated the dropped requests, and gained nothing. The second half of cause 2 would explain that.

## Options

| Option | Verdict |
|---|---|
| Spill the log, or map it from a file | Reasoned. It writes the journal a second time, and hides the memory in the page cache |
| Put the commit point in each entry | Reasoned. It costs the main path, and says nothing of what other members still lack |
| **Let the high-water mark remember where each log in memory began** | Chosen. A restarted copy then holds what it held before, and what lies earlier is replayed as after a node's restart |

Copies replay in turns, while less than 64 MiB of entries is in memory. One that must wait goes on logging and voting, and reads its files again when its turn comes. Its snapshot is so read twice.
A new primary does not wait, and nor does a shard's home after a blackout, or either shard of a split. A request for a snapshot is kept until the replay has ended.

## Measured

Five boxes of two nodes carried 300,000 messages a second over 20,000 processes of 16 KiB, with their files in memory. One box was killed every 12 s and started 2 s later. Each row is one run on a busy machine.
The first still had four executing members, so not all of the difference is this change's.

| Peak after each restart, MiB | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before: its host | 512 | 659 | 705 | 814 | 1,059 |
| Before: its journal | 383 | 440 | 497 | 666 | 874 |
| After: its host | 398 | 368 | 370 | 360 | 508 |
| After: its journal | 432 | 424 | 358 | 351 | 370 |

The host had 100 MiB before the first kill. The longest wait was 26 s before and 3.5 s after, but another run of the new code fell behind after its last restart and had 36 s, while the machine's load was 180. So the waits show nothing.

**What is left.** The host still peaks 270 MiB above its usual size. That should be the 64 MiB, the segments that four threads scan, the top of each thread's heap and the log that the box has missed, but it was not traced.
The other hosts grew by about 130 MiB each, as they keep up to 16 MiB of each shard's log for the absent box.

## Nodes beside a stopped shard

The two tests of sends to a stopped shard missed their limit, 150 MiB of growth over the last three waves, in 3 of 11 runs. The hosts were suspected, but figures for each process showed the nodes.
Each kept up to 25 MiB that bursts had freed on their way to the spill. The trim after a large snapshot gave that back once, and the next waves touched it again, which looked like growth.

| Bursts of 2 MB, on a busy machine | Growth over the last three waves, MiB | The worst over any three after the fourth wave | In all, at the end |
|---|---|---|---|
| Before | 23, 126, 147 | 147 | 1,168 to 1,190 |
| A node trims its heap when it has set 256 KiB of sends aside at once | -81, -23, -13 | 171, with snapshots under way | 891 to 900 |
| **And a snapshot reserves room for its backlog, and does not copy it again** | 0 to 86, in nine runs | 125 | 867 to 934 |

The other test's growth was 88 to 121 MiB before, and is 6 to 41 now. Each host still grows by 10 to 15 MiB for some seconds while checkpoints are copied.
