# A full backlog after a broadcast stopped the cluster

**Found by** a model building a virtual power plant on 0.5.1.

**How it showed.** A broadcast to 200,000 devices overfilled a consumer. Unrelated processes waited 14 to 84 s, and deleting the consumer took 11 to 73 s.

**Cause.** Each pressed device leaves a hold in the broadcast's sender, and each such letter walked all the sender's holds twice.

**Fix.** `Holds` counts them by hops, and keeps those that halt in a set of their own. A replay yields what it did, so this needs no new protocol.
One hold for each shard would also save the memory and the letters, but it changes what boxes agree on, and was not built.

| Devices | Bystanders' longest wait | Deleting the consumer |
|---|---|---|
| 200,000 | 1.2 s | 0.8 s |
| 600,000, under a profiler and at a load average of up to 240 on 32 cores | 7.5 s | 5.9 s |

Each is one run. The second profile was flat, with no function above 6%, where 83% had been in the walks.
Two steps still take time in proportion to the fleet, each within one entry: a consumer lets go of all that it holds, and a held process asks all its receivers whether their holds stand.

**Test.** `Holds.CostNoMoreEachWhenAProcessHasMany`. Before the fix, 16 times the holds took 300 times as long.
