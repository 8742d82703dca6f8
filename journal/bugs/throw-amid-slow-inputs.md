# An input that threw amid slow ones stopped its shard for over five seconds

**Found by** a model testing [the fix for Parks](park-hits-another-event.md). One batch has 400 inputs of 30 ms for as many processes, and then one that throws.
On a machine with twice as much work as cores, a bystander waited over 5 s in 5 of 12 runs: up to 7.6 s, and once 16 s. With no throw it waited 1.6 to 2.9 s. Before that fix and [the respite](many-loops-stop-a-shard.md), it waited 11 and 13 s.

**Cause.** A failed primary waits for the word of [the vanguard](../one-process-pays.md), and slow inputs put just that backup far behind. This was traced in the simulator, with handlers that take simulated time, a whole core for each node, and messages that differ.

| Second | What happened |
|---|---|
| 2 to 8 | The primary runs about a second of inputs for each Tick. Its node is over 100 ms late, so the vanguard may run ahead of the transcripts |
| | The vanguard then stops at other inputs than the primary did, so it is loaded again. It has saved no snapshot since the slow inputs began |
| 8.1 | The input throws on the primary, which answers nobody from now on |
| 9.0 | The other backup has caught up. It may not run an entry that no copy has survived |
| 17.5 | The vanguard begins its third run of all the slow inputs |
| 22.2 | It comes to the throw, and the primary logs the Park |
| 24.1 | The other backup has run the rest and serves. The bystander has waited 16.2 s |

`Replicator::choose_vanguard` passed over a backup whose log trailed, but not one whose node did.

| A bystander's longest wait in ten seeds, s | A core for each node | Half a core |
|---|---|---|
| No throw | 1.9 to 4.3 | 2.3 to 5.8 |
| A throw | 14.5 to 18.0 | 23.8 to 36.4 |
| A throw, and a failed primary also passes over a backup whose node is behind | 2.8 to 4.8 | 6.8 to 11.5 |

**Fixed in part,** as in the last row. Its price is that both backups may come to the failing event, so that none is left to take over without a reload.
On real boxes at a load of 50 to 60 it showed no gain: in 40 rounds each, the median wait was 4.75 s without it and 5.6 s with it, and the longest 9.9 and 11.2 s. Quiet cores were not tried.
A whole cure would also keep the vanguard from running ahead while the primary's node is only busy. That was not tried.

**Tests.** `SlowHandlers.AmidWhichAnInputThrows*`, with a core for each node and with half of one. Both pass with [the scheduler](../one-scheduler.md). Real boxes were not tried again.

**A lead.** 300 inputs of 70 ms took 44 s twice, where they took 19 and 32 s before the respite. Each respite may have the backups loaded again.
