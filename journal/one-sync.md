# One sync for a commit, and why it takes two

**Problem.** Since 0.5.1 a write of the journal counted only once the [high-water mark](lost-tails.md) covered it. A commit so waited for two syncs in a row, and for two
or three wake-ups of threads. A beat of 4.5 ms has room for one sync. The mark cannot simply trail again, or [damage passes for a torn write](bugs/damage-passes-for-a-torn-write.md).

**Outcome.** One sync was built, and taken out again because it weakens two promises. A single thread now writes the block and then the mark, and wakes the lane once.
Commit 61e3fe6 has the design with one sync, its model and its tests.

## What the disk gives

A small program was run on a busy 32-core virtual machine with one virtio disk, and ext4 without a journal of its own. The disk took 1.3 to 1.5 GB/s, or 47,000 synced writes of 4 KiB
a second. One such write alone took 70 µs.

Then 25 threads each wrote 64 KiB on a common beat of 4.5 ms, into newly allocated space, as the lanes do at full size. That is 1.6 MB at one instant, so 1.2 ms is the least that
the last of them can wait. Processor time is for one write, and includes the kernel's workers and 20 µs for the beat's own sleep.

| Way | Median, ms | p99, ms | Processor, µs |
|---|---|---|---|
| 0.5.1: a thread writes the block, and then another writes the mark | 3.77, 2.61, 2.36 | 11.9, 9.1, 8.6 | 255, 230, 222 |
| The lane submits the block, and then the mark (once) | 2.74 | 7.1 | 149 |
| The lane submits both at once | 2.38, 2.16, 2.35 | 9.0, 5.2, 3.3 | 168, 182, 173 |
| The lane submits one write, which is a page longer | 2.01, 1.98, 1.97 | 3.6, 2.9, 6.0 | 115, 113, 120 |
| A thread submits that, and the kernel wakes the lane | 1.95, 2.03, 2.18 | 6.1, 3.7, 27.1 | 118, 128, 127 |

**Wrong guess.** The plan was the third row. But each file costs a request and a flush of its own, so it wins only half of what there is to win. It would also leave far more
disks in doubt, since a small mark lands long before its block does.

## Who submits

The plan also had the lane submit, with `RWF_NOWAIT` to keep it from blocking. That flag does not do so. On ext4 with a journal, frozen for 0.4 s, `io_submit` held its caller for 463 ms without
the flag and for 468 ms with it. A thread that only submits costs 5 to 20 µs of processor time and 30 µs of waiting, and takes 50 µs off the lane's own turn. In 0.5.1 the lane did submit once its segments were
recycled, so a frozen disk could block it. `io_uring` was not tried again, since containers forbid it.

## The end page

Each write is its block and one more page, and the next write begins on that page. A write is not complete until it has replaced the end page before it. After a restart, what follows the last intact block says this:

| Found | Meaning | The disk says |
|---|---|---|
| An intact end page | No later write was complete, so none was reported | Nothing is lost |
| A broken block, and any trace of a later write | That block was complete | A certain loss |
| A broken block whose sectors all nearly match the digests in its end page | It landed whole, and bits flipped | A certain loss |
| Anything else | A torn write, or sectors that were wiped | Torn |

The mark still has each shard's position, the segments and the disk's age, and is written at most every 50 ms. So all doubt is about those 50 ms.
A block of over 500 KiB has no digests, and flipped bits in it look like a tear.

## What the members decide

No rule can both resume after every blackout and stop after every loss, since three torn disks and three wiped ones are the same bytes. That commit's `model/journal_end.pml` tries every order in which
the pages of two writes land on five disks, with every flip and wipe: 5.4 million states. Three writes did not finish in 100 s.

| Rule | Outcome in the model |
|---|---|
| The mark trails, with no end page | A loss in silence |
| A torn disk counts as bad | A blackout stops the shard |
| A torn disk counts as sound | Two emptied disks and a wiped sector do not stop it |
| No digests | Flipped bits on two disks, beside an emptied one, do not stop it |
| **A torn disk counts only as the third bad one, and any other three raise an alert** | No loss is silent. Every loss stops the shard, unless two disks were wiped just where their last writes lay |

**What it cost.**

- A torn write beside two lost disks stops a shard that 0.5.1 resumed. `tandem recover` then loses nothing. The story
  `ABlackoutWithAnEmptyAndAnOldDiskEndsThoughBoxesComeAndGo` met this on one of its ten seeds, and another story met the alert.
  The other choice was to resume with an alert there too. That risks
  an answer to save an operator's command, and a disk without power-loss protection does garble what it has just written.
- Wiped last writes on two or three disks raise an alert, where 0.5.1 stopped the shard.
- A disk's age rises twenty times a second, and not with each write. A copy of a folder that is under 50 ms old passes for the disk itself.
- A disk that reports a write and then drops all of it is not noticed within those 50 ms. It counts as one of the two that may be lost.

## Why it was taken out

Those two stories passed only with tears hidden from them. A fault test that fails must be met by fixing the system, and the second sync buys both promises back for about 0.5 ms.

These ran later, on a disk that others kept busier, so only their processor time is worth comparing.

| Way | Processor, µs a write |
|---|---|
| 0.5.1 | 175, 199, 231 |
| **One thread writes the block and then the mark** | 177, 195, and 455 in a run in which the disk stalled |
| One thread submits each in turn, and the kernel wakes the lane | 133, 156, 163 |
| One sync | 106, 123, 116 |

The third row saves about 35 µs more, or 0.1 core at full size. It was not built: the mark's lock would be taken on one thread and given back on another, and the second row needs no asynchronous I/O at all.
Most of what the second row gains is on the lane, which is woken once, makes no call to submit, and no longer enters each entry's position in the mark. The mark's files also stay open.

The next block no longer starts while the mark is being written. On the beat there is no next block by then, but a disk that is slow all the time makes a commit wait for up to four syncs, where it was three.

## On a whole cluster

Both ways ran in turn, three times, on one EPYC machine whose disk all boxes shared. There the mark queues behind the other lanes' blocks, so it costs more than in the small program.

| Load | Syncs | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| `--full` | Two | 53, 53, 56 | 113, 119, 113 | 12.8, 12.4, 11.9 |
| | One | 45, 43, 50 | 86, 84, 90 | 12.5, 11.5, 11.9 |
| Five boxes, 1 KiB states | Two | 38, 47, 39 | 66, 80, 63 | 7.0, 7.8, 6.5 |
| | One | 32, 36, 34 | 52, 60, 52 | 7.2, 7.5, 6.8 |

**So the two promises cost 5 to 11 ms of the median wait on a shared disk,** and hardly any cores. They were kept all the same, because robustness comes before speed.

## The hole that stays

This does not cure [a hole among entries that never committed](bugs/hole-among-uncommitted-entries.md), which was later cured in another way. The mark, or an end page, shows that the other disks lost nothing by damage. It cannot show that two of them
were not put back from copies, since a copy is sound in itself.
