# Placement: a few rings, and a home for each shard

**Problem.** A dead box's 480 copies should be rebuilt by many boxes, yet three random losses should rarely share a shard.
After a return or an addition the cluster should reach balance with few moves.

| Option | Verdict (reasoned) |
|---|---|
| Three random boxes for each shard | 4,000 shards use most of the 2,300 triples of 25 boxes, so nearly any three losses stop one |
| Move from the fullest box to the emptiest | Balanced, but each repair invents triples, and the result depends on history |
| **A home box on one of a few hashed rings; the shard takes the first three boxes that are up from there** | The target is a function of the map alone. Copies come home when a box returns |

Homes come from rendezvous hashing with bounded loads, for each lane and ring. At 25 boxes and 4,000 shards every box has
exactly 160 primaries and 320 backups. A 26th box changes 312 primaries and 1,143 copies, where the least possible is
154 and 462. That is the price of exact balance on rings.

## How widely to scatter

Computed with the production planner for 25 boxes and 4,000 shards; the worst over each box's death. Repair was not timed.

| `scatter_width` | Triples | Three random losses share a shard | Most copies that one survivor takes | Most primaries | Map |
|---|---|---|---|---|---|
| 4 | 25 | 1.1% | 160 | 80 | 5.2 kB |
| 8 | 50 | 2.2% | 160 | 58 | 5.7 kB |
| **16** | 96 | 4.2% | 120 | 43 | 6.3 kB |
| 32 | 189 | 8.2% | 80 | 25 | 7.0 kB |
| 64 | 359 | 15.6% | 70 | 16 | 7.9 kB |

16 keeps a survivor's extra primaries near a quarter of its own. With four rings the busiest survivor was expected to take
40 copies. It takes up to 120, because among 25 boxes the same box often follows the victim on several rings. If repair
time matters more than a third loss, 32 is the next step.

The default has [since](trade-offs.md) become 8, which is two rings.

A compressed map is so small that it is always sent whole. Deltas were planned and never needed.

## Both ways round the ring

A dead box is in three triples of each ring, and each took the next box ahead, so two rings gave only six destinations.
Half the shards now take the next box behind instead. That gives twelve, and no new triple: each is three neighbours on
the ring once it has closed over the gap. A healthy cluster's placement is unchanged. Copies come from each shard's primary,
which makes eight sources.

## Rest between moves

Moves to a returning box ran eight at a time without a break, and a rejoin cost waits of up to 2.8 s.

| Option | Verdict (reasoned) |
|---|---|
| A fixed rate of moves | Too quick for large shards and too slow for small ones |
| A rate of bytes | The coordinator would need every shard's size, and still not know how busy a box is |
| **Four at a time, then a rest of twice what they took** | Chosen. It follows both size and load, and the maps show all that it needs |

A rest is 3 s at most, and that long for a box that is behind. The old copy is dropped only after the rest, so a newcomer
that is to lead has had time to load its copy. A drain does not rest. At full size with 1 KiB states, the longest waits in
two rejoins were 183 and 173 ms, and the box had three quarters of its share within about 12 s. With the full 16 KiB it was 100 ms and about 23 s. Since the target depends
on the map alone, twenty simulated kills and rejoins leave every copy and primary where it began.

## Homes in steps

Finding homes costs shards times boxes, [1.4 s at the largest size](four-thousand-boxes.md), on the thread that sends
heartbeats. Consistent hashing would be cheap, but would move every shard of an existing cluster. A thread would put
concurrency into code that has none. So each call does 250,000 pairs, about a millisecond, and the old homes stand until the
new are done. A box that enters the council of such a cluster can promote at once, and add joiners some seconds later.
