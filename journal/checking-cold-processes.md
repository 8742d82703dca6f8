# Checking cold processes

## Problem

[Cold processes](cold-processes.md) let each copy hold a process in another form, and [paced storms](storms.md) changed when timers and broadcasts run. Neither may change an answer.
The fault tests use few processes, but a sweep is paced only above 4,096 in a shard. So these were checked from outside, on local clusters. The machine was too busy to judge waits.

## What was tried

Most clusters mixed boxes with `memory_bytes` of 1, of 300 KB and of 4 GB.

| Check | Runs | Result |
|---|---|---|
| Clients' whole histories, under random faults with splits, deploys, backups and erasures | 6, of 40 to 50 s | Held. A seventh began from a backup and has no verdict, since its checker takes the jump of ids for a loss |
| 24,000 to 60,000 processes that began in one shard, compared with a model after each round of events, a fault and operations | 7, with 103 rounds. One rolled from 0.5.1 | Every state, reply, listing by name and producer's number agreed, and so did the states of each restored backup. No alert came |
| Those runs' erasures, looked for in the unnamed files that hosts and nodes had open | 44 | Each text was in such a file before, and in no cold file afterwards |
| The cold files of all copies damaged or emptied at once, before a scan, timers, a listing, a backup, a broadcast, a deploy, a split, a producer's deletion and an erasure | 1 | Copies were loaded again, with an alert. Nothing was lost or parked |
| Records and replies that expire amid failovers, a split and a deploy, with stepped clocks | 3 | Held. In the two that looked, numbers went on after `keep_output_records(0)` had left nothing, and a consumer got all 48,003 records once |
| 100,000 processes left alone for twelve minutes | 1 | Records had gone after 355 s, and the replies' memory after 634 s |

The rounds had one to nine timers that were past, simultaneous, far off or cancelled. They also had deadlines, asks, watches, up to 20 broadcasts at once, states of 2 MB, mass exits and 1,111 processes parked at once.

## What was found

No state or reply was wrong. Two kinds of process escaped the budget, which was 20 MB in these runs. Both were mended in ea98ba6. One run of each of the first two checks, and one of expiry, came after that.

| Kind | Trigger | A box's nodes, MiB | With the fix |
|---|---|---|---|
| It had ended, and still had records | 20,000 cold processes with a record of 5 KB exit | 230, from 40 | 54 to 59 |
| It had once been paced | 1,000 processes of 200 KB each get one burst of slow inputs | 141, against 10 after shorter bursts | 12 to 26 |

In the second run the status counted 919 MiB, since a state that had shrunk kept its audited size. That was mended too.

Two small things were seen only in the run that rolled from 0.5.1, and are left:

- Before `tandem upgrade`, a listing by memory can miss the largest process. It did so while every box ran 0.5.1 but one.
- Twice a deleted snapshot for replays was still open just after `erased_through` had risen. It was gone 5 s later. That [was the scrubber](bugs/purged-snapshot-still-open.md), as far as can be told.

## A wrong guess

A state is loaded within its next event, so one that loads slowly seemed sure to park its process. States of 8 to 14 MB, with up to three million entries in a map, did not park.
With `memory_bytes = 1`, each event of theirs took 0.6 to 4 s.

## Not tried

- Producers that expire, since their numbers go only after a day.
- A disk that fills up under the cold file, and a cold file that the kernel does not cache.
- Processes in TypeScript, calls to services, and `tandem recover`.
- How late a paced timer is. `tandem replay` was run only on processes with no events since their snapshot.
