# The figures of 0.2.0 to 0.4.0

The targets here are those of the time, which were looser. Shards had three members.
[Performance](../docs/performance.md) has the current figures.

Unless a section says otherwise, the code is 0.3.0 (`033d21c`), and one virtual machine with 32 AMD EPYC cores (family 26), 125 GiB and one disk carries all
the boxes and the load, with default settings, as root, and with a new seed for each run. Other tenants took under 1% of its time, except where noted. They
matter: with 11% taken from a like machine, p99 was 102 ms and a kill cost 0.48 s, and one build has used from 11 to 20 cores for the same load.
[The benchmark](../docs/benchmark.md) defines the figures. Its consoles read from their process's box, which saves about 4 ms.

## Version 0.4.0

It changes the handling of faults, and [is about level with 0.3.0](baseline.md#030-and-040) in alternating runs, so only the kills and the relay were
measured again. This is one run of `tandem bench --full --kills 12` at `2746f83`, after the trim. Time taken by other tenants was not recorded.

| Figure | Target | Measured |
|---|---|---|
| Messages a second; cores | 2 M; 16 | 2.0 M; **16.8** |
| Longest wait in a kill | 0.5 s | **0.61 and 0.53 s**; the other ten 0.22 to 0.39 |
| Repair | 2 s | 1.0 to **2.2 s** |
| Bystanders' p99 | 100 ms | **172 ms**; 57 to 78 in the last six kills |
| Longest wait in a rejoin | 1 s | 0.37 s |
| Steady p99, over 7 s | 50 ms | **74 ms** |
| Needless failovers, in 7.5 minutes | 0 | 0 |
| Memory | Flat | 19.7 GiB, then 21.1 to 21.5 from the sixth rejoin on |

With a quarter of the machine's time taken by other tenants, a run of 20 kills **failed** after the third, with waits of up to 7.5 s.

## Full size, through silent kills

One run of `tandem bench --full --kills 20 --seconds 1800`, after every journal had been trimmed. Each kill is followed by that box's return. The
victims are in turn the boxes of the busiest process, the coordinator, etcd's leader and the most clients.

| Figure | Target | Measured |
|---|---|---|
| Messages a second | 2 M | 2.0 M |
| Longest wait in a kill | 0.5 s; the promise is 5 s | 0.24 to 0.29 s |
| Needless failovers | 0 in 30 min | 0 |
| Repair, and the longest wait for an acknowledgement in it | 2 s | 1.2 to 1.95 s |
| Bystanders' p99 | 100 ms | 74 ms over all kills. **Missed** in two: 115 and 123 ms |
| Longest wait in a rejoin | 1 s | 0.21 s at the median. **Missed** in two: 1.7 and 2.5 s |
| Steady p50 and p99 | p99 50 ms | 36 and 48 ms |
| Cores | 16 | 15.6: hosts and gateways 9.9, nodes 5.4, etcd 0.3 |
| Memory | Flat | 19.6 GiB, 22 by the sixth rejoin, and 22.3 to 22.9 from the tenth on |
| Disk | Flat | 37 to 40.5 GiB |

In the median kill, clients had left the dead box after 0.15 s and consoles after 0.18 s. The new map came at 0.17 s, and the last shard was
promoted at 0.23 s. Both slow rejoins were of the busiest process's box, while it took its shards back; the cause is not traced.

[The baseline](baseline.md) has the first version side by side with this one, and [wake-ups and the beat](wake-ups-and-the-beat.md)
the profile. No function has over 2% of the machine. The leading ones wait on cache misses, which is presumably why other tenants cost so much.

## Full size, other faults

`tandem bench --full --fault F --seconds 9`, before any trim, with one figure for each run. None had a needless failover. The target for the wait is 1 s.

| Fault | Longest wait, s | Repair, s |
|---|---|---|
| `kill-two` | 0.30, 0.36 | 3.3, 3.4 |
| `pause`, of 15 s | 0.28, 0.27 | 1.7, 2.1 |
| `rejoin`, the return alone | 0.11, 0.11 | |
| `disk` | **1.26, 1.05, 1.06**; 0.80 three times on family 25, stuck for 4 s | 2.6, 2.7, 2.6 |
| `loss`, of 5% | 0.38, 0.38 | The box stays |
| `one-way` | 0.63, 0.49 | 1.5, 2.0 |
| `cut` | 0.33, 0.41 | 1.7, 1.9 |
| `blackout`, with `--seconds 20`; it has no target | 21, 19 | 33, 35 |

A blackout takes memory from 19 GiB to 38 at the most, and 33 stay in use. The largest host reaches 1.5 GiB.

## Peak

**4 million messages a second is held; 5 million only once in three runs.** The target is 5 million for 60 s with a steady p99 under 250 ms, and
through a kill within 5 s. `tandem bench --full --rate R --seconds 70 --warm-up 5 --fault kill`:

| Offered | Steady p99, ms | Cores | Longest wait in the kill, s |
|---|---|---|---|
| 4 M/s | 76 | 21.6 | 0.47 |
| 5 M/s | 193 | 24.6 | 1.9 |
| 5 M/s, with 3% stolen | **1,032** | 23.6 | 3.6 |
| 5 M/s for 60 s with no kill; it carried 4.8 | **2,294** | 22.8 | |

## Other shapes

With [these flags](../docs/benchmark.md#the-load): the relay three times, and the rest twice.

| Shape | Target | Measured |
|---|---|---|
| Relay, five boxes of eight nodes, `--window 524288` | Twice the best peer, about 10 M/s | 12.1, 11.3 and 11.1 M/s: 2.7 to 3.0 times Ra in the same rounds. [The peers](peers.md) promise different things |
| Its cost | 450,000 a core-second | 501,000, 469,000 and 454,000 |
| The same, grouped | 1.6 M a core-second | **Missed**: 710,000 to 731,000, at 14.9 to 15.8 M/s. [Inputs dominate](event-path.md) |
| Large state, with a kill | Wait 1 s, repair 5 s | 0.24 and 0.27 s; 2.3 and 2.6 s |
| 10 million processes, with a kill | Wait 1 s; 200 bytes of overhead a copy | With `--full`, 0.25 and 0.26 s, but [**223 bytes**](idle-processes.md). On five boxes of two nodes, 0.95 and 0.82 s, and 94 bytes |
| Random pairs | 1.5 times the grid's cost for a message | 1.1 to 1.2 times |
| A hot process; a fan-out | The same | 1.0 and 0.6 times the grid at the same rate, but **1.9 and 2.1 times** the grid at 2 M/s. With 4 to 7% stolen, 2.3 and 2.5 |
| Five boxes, nearly idle | p50 3 ms | **3.3 and 3.6** ms; 2.8 to **3.2** on family 25 |
| 1,000 idle nodes | One core | 0.95 and **1.09**; 0.54 to 0.66 on family 25 |

`tandem bench --load interfaces --seconds 42`, once, with 3% stolen:

| Interface | 32 bytes: a second | p50, ms | 16 KiB: MB/s | p50, ms |
|---|---|---|---|---|
| HTTP, one caller | 623 | 1.5 | 12 | 1.3 |
| HTTP, 64 callers | 18,700 | 3.1 | 275 | 3.5 |
| HTTP batches | 1.3 M | 10.2 | 388 | 9.0 |
| C++ `call`, one caller | 597 | 1.6 | 13 | 1.3 |
| C++ `send` | 1.8 M | 8.1 | 556 | 6.8 |
| Server-Sent Events | 1.1 M | 12.0 | 163 | 18.4 |
| C++ `follow` | 1.3 M | 10.0 | 181 | 14.6 |

## Separate machines

Four-core virtual machines joined by tunnels, which add 3 ms or more and use their cores. Speeds vary between runs, and processors by up to a
factor of two. One run each, of 0.2.0 (`5bc57ad` and `9f6b268`); [the journal](separate-machines.md) has the method.

| Shape | Machines | Held | Steady p99, ms | Longest wait in a real loss (target 1 s) |
|---|---|---|---|---|
| Full size, loaded from five machines | 25 | 2.0 M/s | 88 to 139: 0.8 to 1.3 times the bare skeleton | 0.44 to 0.65 s in six; repair 1.9 to 2.3 s |
| The same from one, whose tunnel was full | 25 | 2.0 M/s | | **24 s**, and 9.8 s with no fault |

After a power loss on all 25, under full load, the cluster
was whole again in 119 s; recovery has become smaller since.
