# A shard that has only timers

## The problem

With the national load's 41 million processes in 768 shards and no input at all, 0.6.1 took 17 cores. The target is 4. Each shard fires about 110 timers a second, and each of them took an entry:
a wake-up of the primary's lane and node, four packets, five writes, four acknowledgements, and two backups' replays.

We measured a quarter of that cluster on one quiet machine: 10.3 million processes in 192 shards, on six boxes of two lanes in three zones, between the fill and the start of the load.
The figures are all threads of the hosts and nodes over 4 s, and include the kernel's delivery of packets.

| In turn, three times | All cores | Lanes | Journals | Nodes |
|---|---|---|---|---|
| 0.6.1 | 7.8, 7.5, 8.3 | 4.4 | 2.0 | 1.0 |
| Before this change | 7.5, 7.7, 7.6 | 4.5 | 2.1 | 0.8 |
| A trial that put every Tick off to a multiple of 50 ms | 2.3, 2.2, 2.1 | 1.1 | 0.5 | 0.4 |

So the cost is the entries', and the nodes have a tenth of it.

## The options

| Option | Verdict |
|---|---|
| Put every Tick off, as in the trial | A process that sets a timer of 1 ms again and again would run 50 times slower, and a lone timer would be late for no gain |
| Let the lane space the Ticks | It knows only when the next timer is due, which with many timers is always soon. It cannot tell a watchdog of 15 minutes from a delay of 5 ms |
| Keep each timer's delay, and allow it a share of that | Reasoned. It adds to every record, for a finer rule than anyone needs |
| **Two kinds of timer, and one time for each shard** | Chosen |

A shard remembers the latest time at which a timer of under a second is due. That costs one comparison when a timer is set, and is in no snapshot or digest, since it only decides when a primary asks for a Tick.
Timers that are due after it may wait for the end of the 50 ms in which the last Tick fell. All shards use the same steps, so their entries share packets and writes.

- A timer with no Tick just before it is on time, so a quiet program sees no change.
- Any message or request has the Tick logged first. So a busy shard's timers are as prompt as before, and no event passes a timer that it did not pass before.
- A copy that was just loaded knows of no short timers, so one of those can be 50 ms late once.

## What it gained

The same cluster ran in turn with the commit before, on another machine, which lost 2 to 5 cores to other tenants.

| | All cores | Lanes | Journals | Nodes |
|---|---|---|---|---|
| Before | 8.3, 8.2, 8.0 | 4.9 | 1.3 | 1.3 |
| After | 4.5, 5.2, 4.6 | 2.6 | 0.7 | 0.8 |

That is only half of the trial's gain, and **the target is missed:** 768 shards would take about 19 cores in all where they took 33, and 3.3 in the nodes (scaled from 192).
On a small cluster a shard logged 38 entries a second in place of 75, where the steps alone make 20. The rest are probably the digests that a node proposes and the gateways' probes, which each take an entry and bring a Tick along, off the common step.
The trial held its Ticks to the step even then. That was not traced. The next thing to try is to have those wait for the step too.
