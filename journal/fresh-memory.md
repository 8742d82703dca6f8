# Memory that a storm touches for the first time

## Problem

On 24 machines the slowest readings of a storm all waited for one sound box, which led 20 to 24 shards and had 2.5 idle cores. Its two lanes ran at 1.8 to 1.9 cores of 2, and their time in the kernel jumped from 0.2 cores to 0.6 to 1.2 while the backlog grew.
A box's memory rose by about 300 MB in the storm's first 1.2 s. These machines are virtual, and the first touch of a megabyte costs them about 3 ms ([separate machines](separate-machines.md)).

`perf` on all 16 survivors, for 1.8 s from the storm's start, showed where the kernel cleared fresh pages:

| Thread | Share of its time |
|---|---|
| Gateways | 31% |
| Nodes | 21%, which includes the first spares that woke |
| Lanes | About 7% on average. It is concentrated on the boxes with a backlog |

A busy lane kept 24 MiB of touched heap, which had been sized for a failover. A gateway kept none.

## Options

| Option | Verdict |
|---|---|
| Bound every queue so that nothing grows | The backlog has to wait somewhere. Credit keeps most of it in clients, but a storm is admitted faster than a commit returns |
| Keep all that a burst has touched | It helps only the second storm, and the first is the one that is measured |
| Touch a box's whole budget at its start | Many boxes on one machine, and quiet clusters, would pay for memory that they never use |
| **A reserve that follows the traffic, in the lane and in its gateway** | Chosen |

A busy lane keeps four seconds of what it sends, from 24 to 128 MiB. Its gateway keeps two thirds of what that has beyond 24 MiB. A thread of its own touches the memory. So a lane that sends under 6 MB a second keeps what it did.
The reserve is taken in blocks of 4 MiB. Larger ones leave the end of each of glibc's heaps untouched, and the allocator hands that out first. This was read in its code, and not measured.

## Logs that double in step

The next run had the reserves, and both lanes of two boxes still stood for 300 ms in page faults, 1.3 s into the storm. Each touched 60 MB in one turn. We had guessed that the backlog of inputs was what grew. A trace of the lanes' page faults on 16 boxes showed otherwise:

| What touched fresh pages | Share of the faults |
|---|---|
| The log in memory | 22% |
| Wiping the bins of snapshots, for spares that woke during the storm | 14% |
| Outputs that wait for their commit | 12% |

Once a member is dropped, every copy keeps up to 16 MiB of its log, in case the member returns. A lane has about 20 logs, which begin to keep at the same moment and grow at the same rate. Each is one buffer that doubled, so all were copied in the same turn.
The later doublings would explain the waits of 1 to 1.8 s that earlier runs had at about 7 and 14 s. Now a log that has kept half a megabyte takes all its room at once. That is mapped, so it is touched only as it fills.

It still touches up to 36 MiB for each copy. Reading a returning member's entries from the journal would need none, and was not built.

In the next two runs no lane stood for more than 250 ms, against 360. Those machines were others, and a robbed box decided the outcome, so the gain is not shown.

## The reserve did harm

Both cures were wrong. On the next 24 machines every stall of a lane in the storm, of 160 to 440 ms, came while the reserve's thread ran a full core. A trace of a lane's page faults had 80% in the kept log and 13% in topping up.

| Cause | Cure |
|---|---|
| Topping up took up to 32 blocks on the lane, and each block's header touched a huge page there. It did so every second, and so in the storm that had just drained the reserve | The lane looks beyond a block before it takes the next. The other thread touches at most 12 MiB ahead, in pieces of 256 KiB, since whoever maps memory waits for each call |
| The reserve was refilled whole, which doubles what a storm touches | Ten times a second it is refilled only to 12 MiB. The rest grows by one step a second |
| Twenty logs mapped 32 MiB each at the same moment. Mapped memory bypasses the reserve, and a sliding buffer touches all of it, however little it holds | A log lies in blocks of at most 256 KiB from the heap (`log/entry_bytes.hpp`). A range that spans two is joined when it is sent |
| All five members kept the log for one that was away | A spare keeps 1 MiB for it. If that spare comes to lead, the returning member is sent an increment |
| The heap was trimmed 3 s after every checkpoint, and the reserve touched again | Only a load ends with a trim |
| A snapshot of 200,000 meters never fitted the 32 MiB of warm bins. Each was allocated, faulted in on the lane and freed, for 6% of a cluster's time in one profile | Warm bins may take a sixty-fourth of the memory budget, and another thread wipes large ones. This memory is shared, so `tandem bench` does not count it |

In one local run of a site's loss in a storm, page faults were then 2% of the lanes' samples. These changes were not timed one by one. The next run on 24 machines, which had other work in it too, was [the first under 1 s](where-the-time-goes.md).

The reserve is now a hundredth of the memory budget at most. Nodes have none. They had idle cores in every run, and what they touch in a storm is mostly the letters that await confirmation.
