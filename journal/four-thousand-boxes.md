# What would break at 4,000 boxes

**Problem.** The real fleet is many small boxes. Nobody has run more than 400, so this page works out, from the code at
`22373ea`, what gives way at ten times that. Only the first table was measured at that size; the rest is arithmetic on
costs measured elsewhere. The load assumed is one node and one lane a box, and 5,000 messages a second for each.

**In short.** Nothing found bears on a wrong answer, because safety rests on epochs and the map, not on time. The
half-second pause goes first, and then the council's thread. On paper the steady data path survives, at a higher
price. But [the one try](separate-machines.md) of 400 loaded boxes, on too few machines, failed as they all dialled each other.

**Since then**, 400 separate machines have carried the full load ([relays.md](relays.md)). That work mends points 2 and 6 below, and part of point 3. At 4,000 boxes a lane
would have 126 neighbours, and so about 14,000 packets a second at today's beat (reasoned). That is where direct links failed among 400, so such a fleet would need a longer beat or a third hop.

## The control plane's own work

A small program called the production functions on a healthy map of each size. The figures are the thread's processor
time in milliseconds on a busy 32-core EPYC virtual machine, at `-O2`: medians of three or more, but one run for homes.

| Boxes | 25 | 100 | 400 | 4,000 | 4,000 |
|---|---|---|---|---|---|
| Shards (the default for one node; last, the most allowed) | 100 | 400 | 800 | 8,000 | 65,536 |
| The map, compressed | 1 kB | 4 kB | 14 kB | 145 kB | 365 kB |
| Encode it | 0.03 | 0.16 | 0.18 | 1.6 | 5.9 |
| Decode it | 0.03 | 0.06 | 0.14 | 1.5 | 4.3 |
| Find neighbours again after a box falls | 0.005 | 0.02 | 0.08 | 2.3 | 2.3 |
| One heartbeat's ages: write one, merge six | 0.001 | 0.002 | 0.004 | 0.04 | 0.03 |
| Judge and plan, with nothing to do | 0.007 | 0.02 | 0.05 | 0.6 | 3.5 |
| Mend the shards of one dead box | 0.006 | 0.01 | 0.02 | 0.2 | 1.6 |
| **Assign homes** (`Placement::follow`) | 0.03 | 0.35 | 1.8 | **147** | **1,370** |
| Hops between neighbours from box 0 to the farthest | 3 | 4 | 5 | 7 | 7 |

## What breaks, worst first

1. **Assigning homes silences the council.** It costs shards times boxes, and runs on the thread that sends heartbeats.
   All three of the council run it when a box is added or removed, and so does a box that enters the council. A stall of
   147 ms is past the 130 ms that [detection](detection.md) tolerates. At 1.4 s the newcomer is taken down, the next in
   line enters and does the same: one death could walk through the cluster. Each founder's first arrival repeats the
   work too. *Mended:* it is now [done in steps](placement.md#homes-in-steps).
2. **The council hears from everyone.** Four reports a second from each box are 16,000 packets, or 0.18 of a core at the
   [measured](links.md) 11 µs for each end. A box that sees trouble reports 25 times a second, so a shared hiccup
   makes that 1.1 cores, on that same thread, just when it is needed. A roll call takes 44 ms to send and 22 ms to read
   a majority, whose answers count for only 90 ms, and it is repeated every 40 ms. A box that enters the council must
   first shake hands with 4,000 others, on one thread. *Remedy:* call the roll on a fixed sample, such as etcd's seats,
   and report only news, with neighbours vouching for the quiet. *Mended:* the roll is a sample, and quiet reports thin out to one in 2 s.
3. **Every change is everyone's.** The map is sent whole, and each box syncs it before it acts on it: 580 MB over the
   cluster for each version, and up to 50 versions a second while shards move. It spreads by seven hops, each with a
   heartbeat, a fetch, a decode and, after a death, new rings: roughly 50 to 100 ms. Meanwhile a lane holds back all
   frames from peers with newer epochs, so bystanders pause as well. With one failure for each box in a year, that
   happens eleven times a day, besides every restart. etcd keeps its last 5,000 entries, which is at least 725 MB for
   each seat; its limit of 1.5 MiB on a request is not reached. *Remedy:* send differences, and hold back only the frames
   of shards whose epoch changed. *Partly mended:* a large cluster changes its map four times a second at most, apart from failovers.
4. **Three slow boxes are normal.** The jury takes more than two slow boxes for a shared cause and waits 3 s. Among 4,000
   that is the usual state, so a stuck disk would be hidden in over 3 s, not 1 s. Its patience also starts again whenever
   any box comes or goes. *Mended:* [patience](patience.md) is now in proportion to the third worst stall. Three boxes that
   stop at once still wait 15 s.
5. **Placement knows no racks.** There are 8,000 triples among 10¹⁰, so three random losses almost never share a shard.
   But losing a rack of 40 at once stops some shard with a chance of 0.7%, and losing a tenth of the fleet stops about
   eight, until one of their boxes returns. *Remedy:* a failure domain for each box, which the rings keep apart.
6. **Links stop batching.** Copies go to at most eight partners, but messages go to any box. In a 7 ms beat a lane has
   about 90 messages, requests and answers to them, for 24 peers or for 3,999:

   | Boxes | 25 | 100 | 400 | 4,000 |
   |---|---|---|---|---|
   | Packets a second from each box | 3,400 | 8,400 | 11,400 | 12,600 |
   | Cores at 22 µs | 0.07 | 0.19 | 0.25 | 0.28 |

   So most of this cost has arrived by 400. Answers to pings add up to 6,000 packets a second at 4,000. Links are never
   closed for being idle, so each lane holds 4,000 TLS connections: up to 1.1 GB at the 273 KB measured for each end, and a
   restarted box must make them all again. *Remedy:* forward through one of 63 groups, which costs a hop and leaves 126
   links. Measured, the rise from 25 to 100 boxes did not show: 0.27 cores a box at both, though the wait grew. *Mended:* [relays](relays.md).
7. **Operating.** `tandem status` and each open dashboard ask every box; `tandem ps` asks every shard. Each box's file
   lists all boxes (24 kB at 400), so `tandem init` writes 0.9 GB. Restarting boxes one at a time, at 10 s each, takes
   eleven hours. Box ids have 16 bits and are never reused, and removed boxes stay in the map and in heartbeats. With
   40 nodes a box, the limit of 65,536 shards leaves most nodes without a primary.

## What holds

- **Detection.** A box has six observers at any size. News crosses seven hops in at most 340 ms, against a limit of 1 s.
- **Repair** involves only the dead box's partners. At six copies a box it is far less work than at 25 boxes of 40 nodes.
- **etcd** has five seats and one writer at any size.

**Wrong guesses.** The byte for each box in every heartbeat looked like the first thing to go. It would be 600 kB/s for each box,
but only a thousandth of a core, and is now [sent only on request](detection.md#who-is-in-touch). Planning over all shards was the second suspect, and
takes under a millisecond. The real danger was the one function whose comment calls it cheap, because it rarely runs.
