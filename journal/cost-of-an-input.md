# What an input costs outside the nodes

## The problem

Once [the beat](one-beat.md) and the moves were cheap, the slowest readings on 24 machines all awaited one box, which led 20 to 24 shards. Its two lanes were full in the storm, at about 1.1 µs for each event led, beside 2.5 idle cores.
These are shares of each thread's samples, over all 16 survivors in the storm.

| A lane | % | A gateway | % |
|---|---|---|---|
| Writing the compact form, for entries and packets | 25 | First touch of fresh memory | 31 |
| Reading it, for packets | 6.5 | The table of series | 11.5 |
| Copies | 5.4 | Waiting for calls to be fetched, and filling them | 6.4 |
| Varints and frames | 8 | Reading and checking inputs | 7.5 |
| Channels | 5.7 | | |
| LZ4 | 2.5 | | |

On one machine, the `10-million` row with two storms took 11.5 cores: 6.1 in nodes, 2.8 in lanes, 1.0 in gateways and 0.6 in journals. Three fifths of the lanes' time there is the kernel's and the cipher's, and follows packets.
So even free gateways and half the lanes would give only a quarter more events for a core-second. The rest of that target lies in the nodes.

## Bundles were not built

[They have been since,](bundles.md) between lanes.

The plan was for inputs to travel from the client to the log in bundles with one answer. A bundle can hold only what goes from one gateway to one shard in one beat.

| At the full rate, with 192 shards, 48 gateways and 240 clients (reasoned) | Inputs |
|---|---|
| From a gateway to a shard in a beat of 15 ms | 6.5 |
| From one client to a shard | 1.3 |

So a client's bundle would hold one input, and a gateway's bundle mixes producers. Each input still needs its own check, its place in its series, its credit and its own outcome.
What bundles would share is the frames' heads, and the compact form already takes those down to a few bytes. An earlier patch found the same: it saved a tenth of a gateway at 160 shards, and no bytes.

*Encoding once* fails for the same reason. Patterns pay only over hundreds of pieces. A packet has that many, for several shards, and an entry has that many, from all gateways. What the two have in common is those 6.5 inputs.
Patterns that outlive a packet and that all boxes agree on would allow it, but a log could then be read only with them.

## The lanes' compression

| Option | Verdict |
|---|---|
| Send packets unpacked while a lane is full | Reasoned. It saves a fifth of the lane, but that box would send 120 to 140 MB a second on a link of 150 |
| Whole bits for each byte, by `pext` and `pdep` | Reasoned. It might halve the writing and the reading, for a tenth more bytes, and needs a second way for other processors. It is the next thing to try |
| Have the node compress its draft | Reasoned. It covers only entries, and lengthens the node's run, which the commit waits for |
| **A second thread, whose work the lane takes back if it has not begun** | Chosen. It saves no core, but uses an idle one. No byte changes, so the simulator covers it with no thread at all |

It is offered drafts of 64 KiB or more, while the node runs them, and the packets of a release of 256 KiB or more. Smaller work is not worth a wake-up, and the grid's entries have about 5 KiB.
An entry that is closed for its size is no draft, and the lane still compresses it.

## The gateways' table of series

It is now a plain table that can be fetched ahead: at an input before its check, and four answers ahead. Its places have 8 bytes where the library's had 17, and it shrinks after a burst. Calls are fetched eight answers ahead, and no longer for a whole delivery at once.

## What each gained

Six boxes of one lane in three zones ran 10 million processes with two storms, on 32 cores. The thread and the table's fetching were switched off together and on together, in turn.

| | Gateways' cores | The hosts' other cores | The storms' p99, ms | The longest wait of their own inputs, ms |
|---|---|---|---|---|
| Off | 1.21, 1.27, 1.20 | 3.54, 3.84, 3.46 | 385, 205, 209 | 588, 255, 246 |
| On | 1.01, 1.05, 1.01 | 3.58, 3.63, 3.39 | 197, 201, 201 | 240, 238, 238 |

So the fetching saves a sixth of a gateway. The thread costs nothing that shows, and gains little there, where lanes were seldom full. Its gain on a full lane was not measured by itself.
Neither was timed on the grid or with inputs of 16 KiB.

## What is left

| Step | Worth |
|---|---|
| A short number for each producer in a shard | About 10 bytes for an event (reasoned). The table would be part of each snapshot, and `tandem inputs` would need one to read a log |
| One byte for an event's digest | 4 bytes, for a check that misses one difference in 256 |

The C++ client's search by name and the packer's second parsing have [since been dealt with](bundles.md), and so have [shards that have only timers](idle-shards.md).
