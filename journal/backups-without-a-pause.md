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
| Keep each as a patch to the process as it now is | Built in 43ff9ab, and taken out again. 67e132b has it whole |

**None was kept, and the target is missed.**

## Patches

Just before a process changed, its patch was applied to give the state at the cut. When the entry ended, a new patch was made. So there was no chain, and a patch grew only with the bytes that differed.
Each change then cost two savings of the state, about 7 µs for 16 KiB. A process was therefore timed, and got a whole copy once its patches had used an *allowance* of so many ns for each byte.
States under 1 KiB or over 1 MiB, those that changed by over a quarter, and those that came to rest were kept whole. A checksum guarded each result, and none was wrong in the tests or in 50 s of faults with a restore.

Each row is one run at full size, on another new machine with no cores stolen. Only the allowance differed. Before the cut the longest wait was 84 to 118 ms, and the machine spent about 10 cores outside the kernel.

| Memory | Run | Earlier states | Longest wait | Cores outside the kernel | Memory added, GiB |
|---|---|---|---|---|---|
| Untouched | The cut alone | Patches, 16 ns | 5.6 s | 18 to 24 | 6.7 |
| Touched | The cut alone | **Whole** | **0.22 s** | 10 to 14 | 13.5 |
| Touched | The cut alone | Patches, 8 ns | 3.5 s | 21 to 25 | 5.8 |
| Touched | A backup, of 54 s | **Whole** | **0.52 s** | 10 to 14 | 12.7 |
| Touched | A backup, of 65 s | Patches, 8 ns | 4.4 s | 18 to 25 | 10.6 |

One more run, with 4 ns on untouched memory, failed with no figures, and its error was not kept.

Nearly every event's process is saved twice on each of three copies, where the handler touches a few cache lines of it. That takes more cores than the machine has left.

## Wrong guesses

- That a change would cost about 4 µs, and all patches five cores. A run at a tenth of the size already showed two cores more, but the machine was so busy that we put it down to that.
- That a single shard's benchmark would show the cost. With 100 readings in each entry it took 600 to 660 ms either way.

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
- Touching the memory slowly before the cut is the next thing to try. It would bring the untouched case to the touched one's 0.2 s. To need no memory, a spare would have to serve the cut from its snapshot and log.
- The backup reads 94 MB/s even on a sound disk. Eight pages of 1 MiB are under way at a time, each of which waits for a commit and then for its turn at the disk. Which of the two takes longer was not measured.
