# Five million messages a second

**Problem.** At 5 million a second one machine carried 3 to 4 million, with waits of seconds, though a fifth of its cores were idle. The profile was flat, so we logged each lane's cycles,
syncs and lags for every second, and which rare paths it took. Runs are single, of 9 to 60 s, on 32-core AMD EPYC virtual machines (family 25) that differ from table to table.

## What a message needs, and what it takes

This is a profile of 4 s at 4.2 million a second, in ns for each message, with its share of inputs, four copies and confirmations. The cluster was falling behind, which makes nodes dearer.
The bare program that does only the unavoidable work takes 1,770 ns in all at 5 million, and 2,600 at 2 million. The machines have no counters, so cache misses are [reasoned](lean-nodes.md#roofline).

| Stage | ns | Of which | What the bare program does instead |
|---|---|---|---|
| Gateways | 700 | Kernel 270 | It has none |
| Lanes: the kernel | 550 | About 130,000 packets and 2,800 syncs a second, whatever the load | The same |
| Lanes: encryption, copying, checksums | 510 | | The same, on more bytes |
| Lanes: compression | 120 | | None, and it writes 1.2 GB a second |
| Lanes: channels, frames and the rest | 680 | Channels 180 | One parcel for each pair of boxes, and no confirmations |
| Nodes: the module | 550 | Four executions | Lighter handlers |
| Nodes: the runtime | 2,250 | Prefetching 360, packing 150, LZ4 120, finding the process 170 | Numbers for names, and no outbox, digests or timers |
| Nodes: the kernel | 460 | New pages 110 | Fewer wake-ups, and no snapshots |
| Snapshots, journal and control threads | 350 | | None |

No function has over 4% of it. A dense table of channels could save 2% at most, so it was not built. **The target of 1.5 times the bare program's cores is missed:** 14.5 against 5.2 in one
benchmark. [Fewer shards](the-fourth-members-cost.md) and [leaner nodes](lean-nodes.md) were the two designs, and a reading crosses the same files and frames as before.

| Tried at 2 million | Cores | p50, p99 in ms | Verdict |
|---|---|---|---|
| As it is, on two machines | 13.8; 14.3 | 36, 55; 36, 47 | |
| 125 shards; 75, on the first | 13.0; 15.9 | 36, 66; 44, 655 | Dropped. Large shards make long snapshots |
| A beat of 7 ms, on the second | 16.3 | 29, 53 | Dropped. More hops miss their beat |
| A short time slice for the nodes that lead, on the second | 13.9 to 14.7 | 36, 47 to 55 | Dropped: no change |

## Four limits, one behind the other

| Limit | How it showed | Change | Result |
|---|---|---|---|
| A local box could use four cores | Nodes lagged while cores idled | Eight | 3.0 million became 5.0, with a p99 of 86 ms and a kill of 171 ms, for 9 s with the data in memory. All 32 cores gave 98 and 285 ms |
| The generator | One of its five threads had the busiest meter | 13 threads | With eight cores a box, p99 fell from 176 to 86 ms. Twelve threads also took a cut from 400 to 226 ms, which had been TLS handshakes in a queue |
| The window of letters, and probes | On 25 machines of four cores, two runs of three had a stall of 6 and 15 s. Read from the code: 4,096 letters for each round trip cap the busiest shard once its lane is late, and probes overtook the messages that waited, which were then sent again | The window opens to what the node ran in the last 100 ms, and probes wait in turn | The same three seeds waited 3.8, 3.5 and 1.9 s, on other machines. The two changes were measured together |
| The one disk | Syncs took 10 to 25 ms from the start, and 0.5 to 3 s after about 12 s | None | Not cured. A longer beat of 12 ms held 5 million for 12 s once, and not the next time |

**Wrong guesses.** We took the processors for the limit, and then the window of letters alone: with the disk in the way, opening it changed nothing. We expected data in memory to
show the machine's true peak, but new pages cost a virtual machine so much that runs of 45 s fell behind there too. Stalls of 1 to 3 s remain on separate machines, mostly while spares are copied. They are not explained.

## Past capacity

Once nodes lag, primaries hand over, senders keep books on every late send, and back pressure spreads, all of which take more cores. A box now turns inputs away when a quarter of its nodes, and at least four, are 100 ms behind, before any
of that begins. Offered 7 million, it carried 3.2 million where it had carried 2.8, and its nodes took 12.7 cores where they had taken 16.2. That is one pair of runs with a stalling disk, and well short of the 4.5 million
that the machine can carry. We first counted copies. On a small box one starved node holds enough of those, and the fault tests then found clients waiting for as long as it starved.
The same runs showed starved shards asking to be split, so a split for work now needs processor time and not only time.

## Other faults

| Miss | Designs | Result |
|---|---|---|
| 5% loss, 250 ms | TCP resends after 20 ms; after 8 ms | 227 and 272 ms; 427 ms. We kept 20 |
| Two boxes at once, 250 ms for records | The map drops a silent box after 180 ms; after 120 | 263 ms, and once 1.6 s; 211 ms. We kept 180, since one run says nothing of needless failovers |
| A blackout, 10 s | Loading at once; in pieces | 13.3 s; 14.6 s, and with the wider window of letters 10.6 and 10.9 s. Inputs wait until a backup has caught up |
