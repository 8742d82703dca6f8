# Wake-ups, packets and the beat

**Problem.** `baseline` used 24 cores for 200,000 messages a second, a tenth of the load, with a p99 of 104 ms. The
target is 16 cores and 50 ms at the full load. Nearly half of that time was in the kernel, with 900,000 context switches
a second, and the rest was mostly cache misses: with 1,000 nodes on 32 cores, every woken node finds every cache cold.

The figures below are single runs of 5 to 7 s at 2 million messages a second, on 25 boxes of 40 nodes with 1 KiB states,
on otherwise idle 32-core EPYC (family 25) virtual machines. Rows of one table share a machine. Tables do not, and
machines differed by more than most rows do. Repeated runs of the main choices are in [trade-offs.md](trade-offs.md).

## What costs

Doubling a lane's cycle from 6 to 12 ms took 20.1 cores to 15.8, and p99 from 98 to 172 ms. So about 11.5 cores went on
events and 8.6 on merely having a cycle: about 33 µs for each node woken, and 22 to 30 µs for each packet. Shorter cycles
buy latency at a price that the target does not allow, so the question was how to get more done in each.

## Designs tried

| Design | Outcome |
|---|---|
| Shared memory and a futex in place of each node's socket | Kept. One system call on each side for a wake-up, and none while the lane is awake. Not measured alone. |
| Backups replay in runs of 50 ms | Kept. Two thirds of all events then share their misses. Not measured alone. |
| Fewer shards | Kept two for each node: 23.4 cores with 4,000 shards, 20.6 with 2,000, 20.1 with 1,000. |
| Waking nodes every second cycle | Saved 1.5 to 2 cores in nodes, and was made needless by the beat. |
| Waiting for the sync inside each cycle | No gain (p99 98 against 102 ms), since the boxes' cycles were out of step. |
| Huge pages for the heap | Kept: 17.0 against 18.6 cores. It costs memory: 1.7 GiB more with small states, and about 10 with full ones. |
| Each box on its own cores | Kept for local clusters: 17.0 against 20.6 cores. Shares of 1, 2 and 4 cores cost the same; 4 lets a busy box borrow. |
| A short time slice for the host's threads | Kept: p99 98 against 123 ms, though the second run lost more time to other tenants. |
| A common beat | Kept; see below. |
| Link-time optimisation | Dropped. On the relay load, 484,000 to 499,000 messages a core-second against 522,000 to 544,000 without (three alternating runs on a busy machine). |
| A second journal write in each beat, for late entries | Dropped. It cost 0.6 core, and the machine was too noisy that time to show a gain. |

## The beat

A commit is three hops: entries out, sync, acknowledgements back. With each lane on its own cycle, each hop waits for
the next lane's turn, and a decision took about eleven cycles. If all busy lanes take the same steps at the same moments
of the cluster's clock, a commit fits in one cycle. Nothing depends on it: a late lane costs a cycle, never an answer.

| | p50, ms | p99, ms | Cores |
|---|---|---|---|
| Own cycles, by load | 63 | 80 | 16.7 |
| Beat of 12 ms | 65 | 90 | 15.4 |
| Beat of 9 ms | 51 | 74 | 17.0 |
| Beat of 7 ms | 46 | 66 | 17.9 |

On another machine, with each peer sent to once a beat and only partners three times: 48, 70 and 17.4 at 9 ms, and 44, 65
and 19.6 at 7 ms. We took 9 ms for the room that it leaves during a failover.

On paper a decision takes 3.75 beats, and at that point we measured 5.3, with a p99 of 76 ms on 19.5 cores.

## Why hops missed their beat

We had guessed at the disk. Then each lane wrote down when it reached each step, and how many of its shards were still
uncommitted at the release. The sync took 1.1 ms of the 5 allowed for it. Yet **44% of all commits missed**, because one
lane in ten sent its entries after its partners had already begun their one write, and each lane has eight partners. Lanes
were late for two reasons: they queued behind the nodes that they had just woken, and two of them often woke on one core.

Single runs of 4 s on one family 26 machine; each row adds to the one above, except where it says otherwise.

| Design | Commits that missed | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| `4692c69` | 44% | 51 | 76 | 19.5 |
| Four changes, below | 6% | 39 | 58 | 17.8 |
| Nodes in the idle scheduling class (dropped) | 1%, and 3% unexecuted | 40 | 58 | 18.4 |
| Nodes at nice 10 and a 3 ms slice for lanes (dropped) | 2% | 39 | 55 | 17.7 |
| **Each busy lane on a core of its own** (`5d7d510`) | 1% | 38 | 50 | 15.9 |
| That, with a beat of 8 ms and the row before (dropped) | 2% | 35 | 49 | 17.5 |

- **Nodes are woken after the journal write has begun**, so they run while the disk works.
- **Entries close once a beat.** Before, each of the four turns closed and shipped some.
- **A late partner gets a second write.** The first try of this had failed, since with every turn closing entries there
  was always something late. Now one beat in ten needs it.
- **Primaries share nodes.** Each node still has six copies and as much to execute, but only a third must be woken in
  each beat, and the rest replay together every 50 ms. Nodes went from 7.8 to 6.3 cores.

With fewer wake-ups, one lane fell below the threshold for keeping the beat and cycled out of step for a whole run. The
threshold is now 25 wake-ups a cycle, not 37.

The same code carried 5 million messages a second on 20.2 cores, so about 12 cores are the price of having a beat at all
and each further million costs 1.6. A nearly idle cluster's median was 1.9 ms; filling its quiet journal's segments with
zeros, and sending before writing, made that 2.2 and 2.3 and were dropped.

## Wrong guesses

- *That the processor was the limit.* The first run with full-size states wrote 1.9 GB/s, all that the disk had, and
  repair took 7 s. Half of that was segments being filled with zeros, and snapshots paced as if states were tiny because
  none had been seen yet. Segments are now only allocated, the first few snapshots stand for the rest, and the journal may
  grow to 1.5 times their size.
- *That a cluster with room to spare would catch up after a failover.* On a machine that lost a tenth of its time to other
  tenants, two runs of two never did: waits passed 12 s and grew. Three loops fed it. Any send older than 100 ms was
  booked as lagging, which took over a tenth of the machine. Gateways sent everything again to shards that were slow but
  answering. And a snapshot moved in 512 KiB steps, one for each ever longer cycle. With those cut, the same test gave
  411 ms and a repair of 1.8 s, though on another machine.
- *That a node with work and no processor time is stuck.* At a 1,000-node start it was merely waiting for a core, and
  killing it made things worse. A node is now killed only if it is not even runnable.
- *That timing on a machine shared with compilers would do for comparisons.* It doubled or tripled every wait.
- *That nodes could simply be made nicer than their host.* It needs no privilege, and it helped during repair (`c2f875c`).
  Then a few compilers ran beside the cluster, the nodes starved, and waits reached 19 s. Now the host raises itself where
  it may, and nodes keep the ordinary priority.

[copying-state.md](copying-state.md) is about the beat during a repair.

## Where the time went in 0.2.0

At full size in a slow hour, with 1 KiB states: nodes 6.8 cores, the lanes' own code 4.2, their system calls 3.1, their TLS, copying and compression 2.1,
and gateways 1.9.
