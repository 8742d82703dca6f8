# What a backup keeps, and why it made clients wait

**Problem.** A backup should add at most 100 ms to a client's wait. `tandem bench --full --backups 1` waited 5.1 s, the backup of 5.1 GB took 55 s, and memory rose from 19 to 36 GiB.
Each of a shard's three copies kept [a whole copy](cuts.md#where-the-cut-is-kept) of every process that changed before it was read. Under the grid's load two fifths of them change within a second.

## The cause

The suspects were the copying, the first touch of new memory, and the backup's own writes. To part them, the command was stopped at its first write, so that the cut was taken and hardly read.
These three runs came one after the other on a new virtual machine of 32 cores, which gets each page from its hypervisor when that is first touched. Up to eight cores were stolen.

| Run | Longest wait; before the cut | Cores in the kernel, in the first seconds | Memory, GiB |
|---|---|---|---|
| The cut alone, on untouched memory | **8.2 s**; 0.43 s | 11 to 21 | 20 to 37 |
| The same again, so the machine had touched the memory | 0.34 s; 0.33 s | 4 to 5 | 19 to 33 |
| A whole backup, which took 78 s | 2.9 s; 0.24 s | 3 to 5 | 19 to 37 |

So untouched memory makes the long wait, at about 6 ns for each byte. On the machine that we work on it takes 0.2 ns, which is why small runs there never showed it. The heap already has huge pages.
In the third run the disk took only 200 to 650 MB/s, with syncs of up to 287 ms, where the load alone writes about 590. That is one of [its slow spells](falling-behind.md), in which a backup gives way and so reads slowly.

## Options

| Option | Verdict |
|---|---|
| Read faster | Reasoned. The first second alone set 5 GiB aside, and no disk takes the backup that soon |
| Free what has been read on every copy | That was so already, since reads are logged |
| Keep the cut on one or two copies | Reasoned. With one, each death begins the backup again. Two save only a third |
| Write the earlier states to the node's file | Reasoned. The kernel's cache is new memory too, and the disk has no room in its time for 15 GB |
| Touch the memory slowly before the cut | Reasoned. Memory would still double, and each cut would come ten seconds later |
| Compress them | Reasoned. The grid's histories are random |
| **Keep each as a patch to the process as it now is** | Built (`src/runtime/cut/patched_units.hpp`) |

Just before a process changes, its patch is applied to give the state at the cut. When the entry ends, a new patch is made. So there is no chain, and a patch grows only with the bytes that differ.
The patches are our own 70 lines, because zstd and LZ4 must first index the base, and here nearly all of it is found by comparing in step. They were not timed.

Each change then costs two savings of the state, where only the first change cost one. That was about 7 µs for 16 KiB on a busy machine, most of it for reading the state from memory.
So a process is timed, and gets a whole copy once its patches have taken as long as untouched memory for it would. That also bounds the cost for a state that is slow to save, and spreads the busy processes' copies over some seconds.
States under 1 KiB or over 1 MiB, those that change by over a quarter, and those that come to rest are kept whole as before.

A patch is right only if every change is announced, as snapshots already need. A checksum guards that: if it fails, the copy has lost the cut and the backup begins again.
A trial build patched every process of any size and stopped at a wrong checksum. It passed the simulator's stories of cuts, the tests of backups and scans, and 50 s of faults, splits and deploys with a restore.

## Wrong guesses

- That patches would also be quicker where memory is cheap. At a tenth of the full size, on a busy machine with cheap memory, the nodes took 8.9 s of processor time in the 7 s around a cut, against 5.8 s with whole copies.
- The first patches copied each record three times on its way into an item. It is now written in place.

## A split during a backup

A split renumbers the processes, so the cut first had to save all that it had not read, and for a cold shard that meant reading it whole in one entry. A record on disk never changes, so the cut now only *pins* it and notes its name.
Processes in memory are still copied in that entry.

## A follower that keeps dying

Each death left a cut in one of the eight places for a minute.

| Option | Verdict |
|---|---|
| A shorter lease | Reasoned. A quicker restart defeats any lease that a slow store can meet |
| A new cut ends the one that has been silent longest | Reasoned. A sound backup speaks to a shard only every 10 s, so it would be the one to go |
| End the cut with the command's connection | Reasoned. A proxy or a gateway that closes connections would end sound backups |
| **A follower names itself by its host and its place, and may hold two cuts** | Built. The name is half of the cut's id, so no frame or format changed. Two, so that two commands on one machine do not end each other's |

## An attempt to break it

On four boxes, about 1,800 processes with states of up to 2 MiB passed money round. Their states grew, shrank and shifted, and they set timers, emitted, exited and were parked. Two scans and a backup read slowly all the time.
Six runs of about a minute mixed in splits, deploys, deaths, erasures, a box that froze for 0.5 s, and a budget of one byte. Each cut was checked for its sum of money, each state's checksum and the acknowledged inputs.

| What | Result |
|---|---|
| 63 backups | None failed. The 42 that were restored were right |
| 129 whole scans | All sums and checksums were right. One scan, in a run with parking, lacked one acknowledged input, which had probably gone to a parked process's mail. A run with more parking lacked only inputs that had got no reply |
| 4 scans that broke off | Three were beside an erasure, and one came after a split and a box's return. The manual allows both |
| A build that reported each wrong checksum of a patch | It reported none, in two of those runs and in 33 more backups amid random faults |

## What is left

- Deleting a producer still reads every cold process that knows it in one entry. It is a fenced command that must take effect once, and a walk over many entries could forget numbers that the producer had used anew.
- Small states are kept whole. Few of the national load's meters change during a backup, but a load that changes all of them still needs their packed size again.
