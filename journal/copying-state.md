# Copying state without holding up the lane

**Problem.** After a silent kill at full size the new map came in 0.19 s, but the longest wait was 0.64 to 1.2 s, and
bystanders' p99 was over 340 ms. We called the rest "the backlog". A trace of every lane's cycles showed otherwise: the dead
box's partners ran single cycles of 100 to 280 ms, all of it processor time. The backlog itself is about 15 ms of work for
each of them.

A snapshot of 2.4 MB was copied a dozen times on its way from node to node, mostly into buffers that had just been
allocated, and four or more at a time. A virtual machine gets each page from its hypervisor at the first touch, which took
about 3 ms a megabyte, and takes free pages back after two seconds. Half of a busy lane's samples were in the kernel's
clearing of pages. The buffers also stayed: each node kept a snapshot's worth in its pipe, inbox and outbox.

## Options

| Option | Outcome |
|---|---|
| Start copying only once the backlog is gone | Reasoned: the stalls would only come later, and acknowledgements wait for the copy |
| A thread of its own for copying | Reasoned: it needs a second pipe to each node, an order between the two, and a second protocol core for the simulator |
| Stream small pieces from node to node | Reasoned: the source's node must still hold the whole, and the store would have to take pieces too |
| **Bins of shared memory, used again and again** | Built |

A node writes its snapshot straight into a bin that its lane names. The lane sends from that bin, or hands it to the disk's
thread. The receiving lane fills a bin, and its node and its disk both read from it. Only bin numbers go through the pipes.
The node says when it has done with a bin, whatever came of the order, and the simulator fails if one is reused sooner.

Copying runs in what is left of each beat after the acknowledgements have gone, so it paces itself by the lane's spare
time. It does not count as the work that doubles the beat; it did before, which slowed everyone who talked to that lane.
The checksum of the whole snapshot went, since the lane cannot afford one pass over 64 MiB. Each chunk's now covers its
header too, and the node checks the whole when it loads.

## Measured

`tandem bench --full --fault kill`, single runs on one family 26 machine, before any trim. Times in milliseconds.

| Step | Longest wait | Bystanders' p99 | Repair | Memory, GiB |
|---|---|---|---|---|
| `5d7d510` | 642 | 360 | 2,514 | 22.1 to 25.2 |
| Bins, and copying in the slack (`f0fca39`) | 366, 424 | 131, 156 | 1,431, 1,654 | 18.3 to 19.2 |
| Nodes at nice 19 | 389, 592 | 143, 303 | 1,326, 1,614 | The same |
| Chunks of 1 MiB for all downloads together, links' buffers sized once, nodes at nice 12 (`c2f875c`) | 311, 327 | 88, 100 | 1,605, 1,642 | The same |
| The host raised in place of the nodes lowered | 408, 390, 392 | 111, 98, 96 | 1,563, 1,333, 1,193 | The same |
| **A reserve of 24 MiB of touched heap for each busy lane** | 255, 252 | 78, 68 | 1,617, 1,390 | 18.8 to 19.7 |

The last two runs of each of the last two rows were made alternately.

**Wrong guess.** After the bins, lanes still stalled for 40 to 75 ms, and we were about to touch the bins ahead of time.
The profile showed that every one of those faults was a huge page of the lane's own heap: logs, gates and links' buffers
growing for the burst. Hence the reserve, which another thread touches once a second.

## Over a network

Chunks are asked for one at a time, and 1 MiB a round trip was chosen on loopback. With a 3 to 5 ms round trip
([the set-up](separate-machines.md)) each took two or three beats, and once a single pair of boxes crawled until an
acknowledgement had waited 5.3 s. Two runs of each, with ten boxes at the full load for each:

| Step | Repair, s | Longest acknowledgement, s | Longest wait, s |
|---|---|---|---|
| `4f226b7` | 2.7, 3.2 | 3.1, 3.6 | 0.55, 0.57 |
| Chunks sized for 80 MB/s at the latest round trip, up to 4 MiB | 1.8, 1.8 | 2.1, 2.2 | 0.60, 0.49 |
| **Links start with a receive buffer of 2 MiB** | 1.6, 1.5 | 2.0, 1.9 | 0.67, 0.67 |

The simulator then drew a 120 ms round trip with tiny chunks (seed 72081220), and an acknowledgement waited 10.2 s for the copy.
Chunks may now grow to 16 times their usual size, not 4, and that seed waits 0.64 s.

Before the last step, most links offered a window of a single 60 KB segment, which matches the crawl's rate of one segment a
beat. That is the likely cause, but the crawl was seen only once, so the cure is not proved.

## Memory over rejoins

With nodes giving back the shards that they drop, five kills and rejoins still took full size from 19 to 32 GiB. All of the growth
was in hosts, and `mallinfo2` showed that it was free: 0.64 GiB was in use, of 3.1 resident.

- Each copy link kept three buffers of a chunk's size. They are now given back 3 s after copying ends, and the heap is trimmed.
- **Wrong guess:** that the reserve was ratcheting the heap upwards. The hosts that grew were exactly those that had scanned
  their journal: the one that restarted, and former primaries whose tail was cut. A scan runs on four threads, each with
  its own arena, and glibc keeps up to 64 MiB at the top of each, because we ask for that padding to get huge pages.
  Each thread held a whole segment, and what it found there.

A restarted host also held its whole old journal. Scans now go a megabyte at a time, and [no old journal is kept](trimming-and-reading.md#how-to-read).
The other cure was an allocator that returns idle memory by itself, for hosts alone.

Eight boxes of two lanes, each with a full-size box's load: `tandem bench --boxes 8 --nodes 40 --processes 96000 --rate 640000`. First, four kills and rejoins
(`--kills 4 --seconds 1 --no-after-trim --warm-up 40`), once each on a busy machine, which was overloaded in the second run:

| | Largest host, MiB | Hosts at the end, MiB | Cluster, first and last, GiB |
|---|---|---|---|
| 0.2.0 | 1,975 | 272 to 1,975 | 6.5, 10.3 |
| **Allocating less** (`efb54ee`) | 357 | 137 to 307 | 7.4, 7.8 |
| That, with jemalloc 5.3 on huge pages, no reserve and no trim (`950d546`) | 236 | 115 to 211 | 6.8, 7.0 |

Then `--fault kill --seconds 9`, twice each in turn, on a quiet machine:

| Allocator | Hosts' cores | Longest wait, ms | Repair, ms | Largest host, MiB |
|---|---|---|---|---|
| **glibc, with the reserve** | 6.67, 6.62 | 261, 540 | 830, 1,018 | 134, 148 |
| jemalloc | 7.28, 7.27 | 338, 350 | 1,020, 971 | 164, 158 |
| jemalloc, with the reserve | 7.03, 6.78 | 551, 523 | 1,056, 1,161 | 226, 232 |
| mimalloc 2.0.9 | 7.61, 6.86 | 365, 299 | 1,237, 1,076 | 74, 73 |

A third round met a load from elsewhere, and was cut short: glibc 5.60 cores and 1,427 ms, jemalloc 5.84 and 1,255. The waits vary too much to
rank them. glibc was the cheapest in every round, and processors are what limits the peak, so it stays. The others would also have to be
preloaded, since a node is the same program and should keep glibc.

Full size then went from 19.0 GiB to 19.7, 20.0 and 20.4 over three kills and rejoins, and no host passed 248 MiB (once, in a slow hour;
`--full --kills 3 --seconds 1 --no-after-trim --warm-up 10`). It was still rising, by about 0.35 GiB a rejoin, mostly in hosts.

## Memory after a backlog

**Wrong guess:** that it was freed heap too. Twenty seconds after `BurstsOfTwoMegabytesLevelOffToo` had delivered its backlog, the boxes held 1,138 MiB
with glibc and 1,154 with jemalloc. (With mimalloc, which took no huge pages, they held 637, but had started 180 lower.) A heap profile of a host
after a blackout under load showed 439 MiB still in use:

| Held by | MiB | Now |
|---|---|---|
| The gateway's table of calls | 187 | Given back after a backlog (`904befe`) |
| The buffers between gateway and lane | 107 | Freed when they have grown past 4 MiB |
| The journal's two blocks | 59 | Likewise past 8. The old check looked at the compressed size |

- The nodes' pipes kept up to 16 MiB each, which no figure showed, since they are shared. A writer now gives a burst's pages back after 256 writes
  that did not need them.
- The heap was trimmed only after copying. It now also is when 64 MiB beyond the reserves has lain free for four looks, 2 s apart. At full size
  a look took 0.5 ms, and 2.9 at most; a host that has not grown is not looked at.

**A blackout still leaves much behind.** On the eight boxes, with `--fault blackout --warm-up 35 --seconds 70`, once each on a busy machine:

| | A host before, MiB | Its peak | After the repair |
|---|---|---|---|
| With the changes above | 95 to 125 | 1,323 | 551 to 913 |
| Snapshots synced on threads that never allocate, so take no arena (`e149d63`) | 59 to 118 | 1,765 | 595 to 983 |
| **Scans on lasting threads**, which cost 8 MiB a lane from the start (`df18ea1`) | 74 to 107 | 1,875 | 521 to 825 |

In the last two runs a debugger paused one host after the repair. It had about 140 MiB in use. **Wrong guess:** that the syncs' threads had made its
30 arenas; it has about that many threads. The rest is presumably the arenas' tops, which `malloc_trim` does not reach: up to 64 MiB for each of a lane's
seven threads that handle bulk. jemalloc should return those. The nodes also grew, from 5.5 to about 8 GiB, which is not explained.

**Left alone.** A shard that is loaded from disk, after a node's death or a blackout, is still copied into its bin in one turn.
Killing a node of six primaries at full size, 108 s into the journal, cost those shards 1.1 s.
