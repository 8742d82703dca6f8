# Paying for the fourth member

**Problem.** 0.4.0 carried the full load on 16.4 cores, and a bare program that does only the unavoidable work for four members took 6.3. The first
version with four members (`cb5bde6`) took 19.2 cores, with a p99 of 82 ms. All runs here are single ones of `tandem bench --full`, on quiet
32-core machines (AMD EPYC, family 25), and differences under a core are within their noise.

## Where a message's time went

This is a profile of that version at 2 million messages a second. Each message is logged and run on four boxes, and each reading adds an input, an acknowledgement and a share of a record.

| Stage | Cores | ns for a message | What it cannot do without |
|---|---|---|---|
| Gateways | 1.6 | 800 | Parsing a quarter of an input, and its TLS |
| Lanes: the kernel | 2.4 | 1,200 | Packets and syncs, whose number follows the beat and the boxes, and not the load |
| Lanes: their own code | 1.9 | 950 | One append, and one comparison |
| Lanes: LZ4 | 1.1 | 540 | Nothing |
| Lanes: copying | 1.0 | 500 | About 60 bytes to each of four disks and three links |
| Lanes: TLS | 1.05 | 525 | Those bytes, once at each end |
| Nodes: the runtime | 4.6 | 2,300 | Finding the process four times, which is a cache miss each |
| Nodes: handlers | 1.8 | 880 | The same, four times |
| Nodes: the kernel | 0.9 | 450 | A wake-up for each run |

No stage is over a quarter, and the handlers with their lookups are the largest part that grows with the load. Cache misses and system calls were not counted.

## What was tried

Each row adds to the one before it.

| Change | Cores | Note |
|---|---|---|
| 250 shards, four members | 19.2 | |
| No compression | 18.4 | **Rejected.** A sync took 3.9 ms for 2.7, a quarter of the commits missed their beat, and p99 stayed near 70 ms |
| Backups replay 400 ms at a time, for 50 | 16.2 | A long run keeps its processes in the cache. Taken as up to 280 ms, and less when a run takes long, since a take-over must first run what is left |
| A box shares shards with 6 others, in one ring | 15.8 | Taken. It sends fewer and fuller packets. A dead box's work then falls on three boxes |
| 100 shards | 15.4 | Not taken. The gain is within the noise, and a cluster could grow less |

We had expected compression to be pure waste, as the bare program has none. It pays for itself on the disk. So the primary now compresses each entry once (`2f18c90`), where each of four boxes
had compressed its journal's writes, and the links carry about half the bytes too. With those changes the load took 14.0 to 15.0 cores, with a p99 of 49 to 54 ms. [The nodes](lean-nodes.md) were made leaner after that.

## What was not tried

The bare program has no names, no schemas, no channel for each pair of shards and no digests, and its clients are not real. Reaching 1.5 times its cost needs
a different path from gateway to gate, with one parcel for each pair of boxes and numbers for names. That was not built. A reading crosses the same files and kinds of frame as in 0.4.0.
