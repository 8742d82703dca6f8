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

A compressed map is so small that it is always sent whole. Deltas were planned and never needed.
