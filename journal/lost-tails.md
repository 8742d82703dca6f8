# Knowing that a journal has lost its tail

**Problem.** After a blackout two holders of a shard came back empty, and the third's newest segment was cut short or missing.
Up to three acknowledged inputs vanished, and the cluster called itself healthy. A loss in the middle of a log shows, since each entry
names its predecessor. A log that has lost its end looks like one that ended there.

Two things make it hard. A commit must not wait for a second sync. And a torn last write must not count as a loss: a power cut can
tear one on every box at once, and the cluster has to resume by itself.

| Option (all reasoned) | Verdict |
|---|---|
| Write a second record with each journal write | Twice the operations. Written beside the block, it still cannot tell a torn write from a damaged one |
| Store the position through a shared mapping, with no system call | The store can block or fault after each writeback, on the lane's thread |
| Distrust the whole disk after any damage | One flipped bit on each holder, in different places, would stop a shard that 0.4.0 splices whole |
| **A high-water mark for each shard, written a moment later, which also lists the segments in use** | Chosen |

The mark never runs ahead of a sync, so it raises no false alarm. A thread writes it at once after a quiet spell, and otherwise every 100 ms.
A read says `may_lack_entries` if it finds less than the mark, which is exact for each shard and ends by itself once the entries are back.

The 100 ms are covered by what is known in advance. A segment is allocated at its full size and listed before its first write, so one
that is missing or shorter is a loss, whatever it held. So is a gap or an unreadable sector past the mark. Nobody knows whose entries those
were, so every shard of the lane is then in doubt until it has something of a later term.

**Where it ends.** If the very last blocks, synced within about 100 ms of the power cut, are damaged and their file keeps its size, they pass for a
torn write. An old copy of a whole folder carries its own old mark, and counts as an old disk.

## Which errors are damage

`EIO`, and the codes for a file system's own failed checksum, cost one page: a read that fails is repeated page by page. The first plan was to
treat every failed read so. But the store recycles a segment in which it finds nothing, so a file with the wrong owner, or a moment without
descriptors, would have destroyed sound data. Other errors stop the host, and name the file.

## Scrubbing

A flipped bit in each holder's snapshot lost a shard that three nodes still had in memory, because files were read only when needed. Each lane now
reads its files back at 2 MiB/s, which is about a quarter of an hour for a lane at full size, and asks for a snapshot of whatever is damaged.
The scrubber holds nothing back from recycling. It may so read a file that is being reused, and the lane's thread discards that answer.

## Sectors of 16 KiB

Falling back on the page cache would have made the host run. But a 4 KiB block would then share its sector with synced ones, and a torn write
could take them along. So the host tries one direct write before it joins, and refuses. That was tried on a loop device with such sectors, under ext4.

## What the fixes of 0.5.1 cost

A commit now waits for a second sync, of the high-water mark. These are three runs of each commit in turn, of `tandem bench --full --fault kill --seconds 30`, and all passed its checks.
Each p99 of over 800 ms came with a sync of 140 to 190 ms, and 9% of the first run's processor time was stolen. So the ranges overlap, and show no cost for certain.

| | 0.5.0 (8bf2345) | 0.5.1 (c311e59) |
|---|---|---|
| Steady p50, ms | 135, 41, 37 | 59, 51, 47 |
| Steady p99, ms | **1,343, 819, 74** | **172, 119, 1,343** |
| The kill's longest wait, ms | **184, 209**, 144 | **256, 248, 158** |
| Cores | 18.4, 17.2, 16.7 | 19.5, 18.9, 16.8 |
