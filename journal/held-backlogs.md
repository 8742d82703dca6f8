# A flood of slow processes stalls some clients

**Problem.** An independent test of [credits](credits.md) flooded 40 processes, chosen unevenly, on five boxes of two nodes. Each input ran 60,000 rounds of arithmetic, meant to be slow enough for pacing.
The C++, Python and TypeScript clients of both versions and plain HTTP sent together, with 2,000 to 20,000 inputs open in each C++ client. In each run two boxes were killed, two were frozen, and 3 shards were split into 12.
One shorter run began as 0.5.1 and was rolled and upgraded under the flood. The processes checked every client's order and count.

**No input was lost, repeated or out of order in any run, and every client finished.** But a C++ client could go far longer without any outcome than on 0.5.1. The machine was busy, with a load of 60 to 250 on 32 cores.

| Cluster | The longest wait of a flooding C++ client for its next outcome, in each run | `tandem split` |
|---|---|---|
| 0.5.1 | 4.4, 2.3, 2.9, 2.9, 2.6 s | 2 to 11 s |
| Credits at `ecfc10c` | 14.7, 13.9, 10.7, 20.1 s | 12 s to over 30 s |
| Credits at `2d882ee` | 5.3, 15.6, 4.9, 18.5, 19.7 s | 4 to 28 s |
| The primary refuses what exceeds 16 kB held for one gateway | 2.5, 4.7, 4.7 s | 4 s to over 30 s |
| It refuses what exceeds 8 allowances held for one gateway | 7.2, 13.2, 8.8 s | 13 s to over 30 s |

The last two runs in the first, third and fourth rows, and all in the fifth, were confined to four cores. A client with four inputs open waited 3.3 to 9.4 s on 0.5.1, and 0.6 to 7 s with credits, but once 18.6 s.

**The likely cause.** The stalls tend to begin when a flood does, or after a hand-over or a split. A gateway then has full credit, so its whole backlog goes to the primary and is held there.
Once a paced process turns one input away, the held inputs behind it can only meet a gap. Each still takes its turn in a small allowance, and the repeat waits behind them all.
In one stall the shard ran 2,000 to 16,000 events a second, and its two hottest processes about 100 to 900 each. That a bound on what is held shortens the stalls supports this. It does not explain the slow splits.

A bound of 16 kB would refuse inputs that the shard has granted credit for, and most large ones. The bound in allowances, which is in 1edb539, only halves the stalls.

## The cure

A gateway's credit already follows what the shard takes from it in 100 ms. **The primary now hands back all that it holds for a gateway once that is over three times the credit, and over 256 inputs.**
So no input waits at a primary for long, whatever its size, and a stall of under 300 ms has nothing sent twice. The backlog then waits in the gateway, where a repeat can go ahead of it.

We had planned a frame with which a gateway withdraws the inputs behind one that was turned away. The gateway cannot tell which are still held, so that needs an answer too, and the primary's own rule needs no new frame.

The same flood ran on four cores of a machine with a load of 20 to 100. The first two rows ran in turn. Each run has a box frozen for 4 s, twice.

| Longest wait for an outcome, s | Flooding C++ clients | TypeScript clients | The client with four inputs open | The slower `tandem split` |
|---|---|---|---|---|
| 980fea9 | 8.2, 8.6, 6.2 | 10.8, 10.9, 11.4 | 1.8, 1.2, 0.8 | 10, 9, 9 |
| With the hand-back | 2.0, 1.2, **6.9** | 6.5, 7.0, 5.7 | 1.6, 0.8, 0.8 | **12, 18, 14** |
| 0.5.1 | 2.5, 2.7, 3.1 | 9.7, 4.9, 7.1 | 10.2, 5.3, 3.3 | 6, 9, 9 |

The 6.9 s was one client of three, and is not explained. These runs came before 08f31f1, which mends another cause: held inputs could keep a paced process from getting its tick.

Offered three times their capacity, six boxes on four cores carried 771,000, 758,000 and 705,000 messages a second without the hand-back, and 770,000, 752,000 and 735,000 with it.

**Left open.** After one success a gateway sends a series again in bursts of 256 and more, so much of a paced process's log is still inputs that meet a gap.

**Wrong guess:** that the box counted as overworked, which shuts out all but light inputs. That needs four late nodes, and these boxes had two. On larger boxes it may still happen, since an HTTP batch that has shrunk to 32 lines can be light.
