# The cluster's shape at full size

**The question.** All runs on 24 machines had 192 shards and two lanes a box, and their lanes were the limit. Fewer shards make larger entries and parcels, and more lanes use idle cores. Does either shorten the storm, and what fills a lane there?
One machine cannot say, since its links cost nothing and it has no room for the real rate.

## Measured

Each ran once, in this order on the same machines, with b03520c9 and [the usual method](where-the-time-goes.md#method), but for 30 s. All audits passed. Which machines were robbed changed from run to run.

| | 192 shards, two lanes | 96 shards, two lanes | 96 shards, four lanes |
|---|---|---|---|
| **Longest wait of an ordinary reading, s** | **3.5** | **5.5** | **9.2** |
| Before the storm: p50; p99, ms | 172; 369 | 176; 705 | 221; 983 |
| Stolen: before the storm; in it | 21%; 17% | 13%; 12% | 20%; 12% |
| Cores of a survivor's lanes, without the kernel: calm; in the storm | 0.61; 0.70 | 0.62; 0.75 | 0.79; 0.91 |
| Threads that were ready but had no core, in the storm | 2.0 | 2.6 | 6.5 |
| Packets that a calm box sent in a second | 7,200 | 8,400 | 11,100 |

**Neither helps, so the shape stays.** Four lanes wake more threads than the cores can place, and fewer shards leave fewer ways to even out the load.

## What the first run showed

We also sampled four survivors with `perf`, and read each box's counts tenth by tenth.

| Seen | Cause |
|---|---|
| The first symbol of lanes and gateways, and the second of nodes, was the kernel's zeroing of fresh pages. It took 15% of all busy time | The storm touches new memory |
| Both lanes of a sound box stood still for 0.55 s, which made it one of the last two | They were in the kernel while the host grew by 250 MB, and then waited while their reserve was topped up |
| A box sent 2.3 million parcels and 2.2 million confirmations for 5.4 million letters | 192 shards make 37,000 channels, so a parcel is nearly all overhead |
| The longest wait was for a shard that a box with 4.5 stolen cores had taken over. That primary got 0.02 to 0.1 cores, and the box's backups 1.5 | Its allowance was too small for such slow commits |
| Spares began to load 1.4 s into the storm | Their own boxes had room, though others had none |
| The median box had a reader that was a second behind | [Readers that moved took turns](output-streams.md#a-crowd-that-comes-back) |
