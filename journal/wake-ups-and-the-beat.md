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

On paper a decision takes 3.75 beats, and we measure 5.3, so about a third of the hops miss theirs. **Both halves of the
target are missed.** What remains, in a profile at 7 ms: the runtime and the handlers 7.1 cores, the lanes' own code 3.9,
packets and TLS 3.3, futexes 2.0, gateways 1.7.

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

## Left open

- **The backlog, not detection, is most of a failover.** At full load the new map comes in 0.2 s and the wait is 0.7 to 1.2 s;
  at a tenth of the load it is 0.3 to 0.4 s. The dead box's partners copy state just when they must catch up, and touching
  fresh memory is slow in a virtual machine. Untried: start copying only once the backlog is gone.
- **A rejoin costs as much as a death.** Eight moves for each box at a time is probably too many at full load.
- **Memory grew with each rejoin**, probably because a node keeps the heap of the shards that it has given up.
