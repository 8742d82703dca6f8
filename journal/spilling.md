# Backlogs spill to a file that is only a cache

## Problem

[Back pressure](back-pressure.md) has quotas for each process. A bad deploy that parks thousands of processes, or thousands
of senders to one stopped shard, fill memory while each stays below its own. A stuck send is held four times: by three
nodes, and by the primary's host.

## Options (reasoned)

| Option | Verdict |
|---|---|
| A quota for the whole shard | It parks bystanders |
| Read the backlog back from the journal | Sends are not in it, and mail would pin its segments for as long as a process is parked |
| Durable files that snapshots refer to | The only way to a backlog of many gigabytes, but a second kind of state to sync, repair and copy to joiners |
| Map a file under large buffers | A full disk becomes SIGBUS, and many small backlogs are never large buffers |
| The host drops its copy and asks the node again | No disk writes on the lane, but a new exchange that must respect the gate |
| **A queue whose middle lies in an unnamed file** | Chosen. Nothing to recover or replicate, and one queue serves mail, outboxes and channels |

A queue keeps its first record and about two pages of 16 KiB. The pages between belong to the node or lane, which keeps
8 MiB of them in memory and the rest in the file, each with a checksum. A send that is confirmed in time never meets a queue.
The runtime's tests give their two copies different page sizes and bounds, and compare their snapshots byte for byte.
The simulator spills beyond 256 bytes.

## Evidence

`tests/containment/load_test.cpp` sends six waves of about 27 MB from 80 senders each, kills a box, and checks that every
message arrives once and in order. One run, in MiB, summed over hosts and nodes:

| After wave | 0 | 1 | 2 | 3 | 4 | 5 | 6 | A failover | Delivery |
|---|---|---|---|---|---|---|---|---|---|
| Parked receivers, 5 boxes: memory | 249 | 580 | 644 | 688 | 700 | 710 | 734 | 594 (4 boxes) | 704 |
| On disk | 0 | 1 | 82 | 163 | 244 | 326 | 408 | 424 | 0 |
| A stopped shard, 6 of 9 boxes: memory | 257 | 518 | 664 | 730 | 746 | 762 | 794 | 891 (5 boxes) | 2,472 (9 boxes) |
| On disk | 0 | 2 | 30 | 109 | 199 | 303 | 412 | 432 | 0 |

Memory still creeps, by about a fifth of what is added. Reasoned: buffers along the path keep the size of their largest
burst. With bursts of 2 MB in place of 0.3 MB that hid the effect: 162 MiB more memory over two waves, beside 296 on disk.
A longer run showed that [it levels off later](simulator.md#tests-that-were-changed-for-020).
The rush of delivery left the hosts far larger than the backlog had; that was not traced.

## Why the quotas were not raised

A snapshot holds the shard's whole backlog and passes through memory, as do a new primary's unconfirmed sends. That is one
shard at a time and soon over, but it stalls the node as a large state does. So the quotas stay at 64 and 128 MiB.
