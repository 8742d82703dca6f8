# Fetching in bursts, and settling at once

## Problem

With [flat records](flat-records.md) a node still took 0.9 µs for an event, against a floor of 0.4. A profile of a running cluster put a quarter of that on prefetch instructions and on one bit test. A further tenth went to walks that read lively meters again: the residency's, the timers' and the splitter's.

## A prefetch can stall

A prefetch of a page that is in no TLB held up the instructions behind it until the page had been looked up, and a virtual machine looks it up in two tables. A loop of 126 ns touched seven lines at one random place of 1 GiB in each round, and fetched them at least twelve rounds ahead. These are the ns that this added on a busy virtual EPYC, in one run each:

| Places asked for together | 1 | 4 | 8 | 16 | 32 | 256 |
|---|---|---|---|---|---|---|
| Huge pages | 210 | 107 | 93 | 100 | 85 | 135 |
| Small pages | 429 | 172 | 156 | 133 | 135 | 150 |

One line cost as much as seven. So pages count and not lines, and lookups overlap only if they follow each other closely. [The earlier pipeline](lean-nodes.md) asked for one event's memory between every two events, which is the worst way. It had been chosen on shards of 1,200 processes, whose pages the TLB holds.

## What each change gained

`national_benchmark --meters 1000000 --shards 6` ran all four builds at once on one core of a busy EPYC. The figures are medians of three runs, in ns for an event on the primary and on the backup. Each row includes those above it.

| | Steady | Storm of inputs | By broadcast | Of timers |
|---|---|---|---|---|
| Before | 675; 579 | 482; 484 | 630; 570 | 703; 564 |
| Events fetch in bursts of 16, with the bits that a change sets. The index compares eight slots at once | 599; 507 | 425; 369 | 472; 408 | 699; 544 |
| A process settles again at once, and its stale rank is put right then. Timers fetch in bursts, and the splitter samples | 469; 429 | 385; 308 | 417; 385 | 616; 539 |
| A handler gets the small block that it freed last | 449; 405 | 388; 348 | 387; 360 | 584; 512 |

**Settling at once.** A meter with a reading each second was never quiet, so three walks kept reading it from cold memory. Now it is looked at within 16 events of its own, and is settled again unless it has over eight events a second.
The same look sees that its watchdog's old rank is about to come up. It also puts a quiet process that has just replied to rest: an audit of 4 million meters had taken the nodes from 6.9 to 10.5 GB.

**The spare block** is for a trap. A handler asks for 31 bytes, and glibc hands out a hole of 48, since the rest would be too small to keep. It files that under 48 when it is freed, so the next event takes another cold hole. One profile had a tenth of its samples there, and the runs above had less.

## What failed, and wrong guesses

- *That bursts would remove the quarter.* They gained an eighth. A lookup still costs 85 ns in a burst.
- *That the end of the entry is soon enough to settle.* The look then missed the TLB again, and took 4% of a real node.
- *That inlining the short hashes and the steps of an input would save 200 instructions.* `callgrind` counted about 20 of 2,880, since GCC then kept other functions out of line. It was taken out again.
- *An allocator with size classes* was only reasoned. It would save 24 bytes of a meter, but put its record, its object and its vector on three pages.
- Two copies of one program, started together on different cores of that machine, differed by 25%. Only rivals that share a core can be compared.

## What stands in the way

A steady event is about 2,800 instructions on each copy, and no function has an eighth of them:

| Part | Instructions |
|---|---|
| The module, with its encoding | About 900 |
| The loop, delivery and accounts | 470 |
| An input's numbers and its answer, averaged over all events | 350 |
| Decoding the entry, and fetching | 270 |
| Sends and timers | 330 |
| Noting the change, and settling | 190 |
| Hashes that replays depend on | 140 |

On a quiet machine whose 32 cores are half busy, a real node took 0.9 µs for those. Its profile is as flat: fetching had 13%, and waking its lane 8%. So there the nodes are bound by instructions, and the gain above may be none: `10-million` took its nodes 5.1 to 5.6 cores, and 5.7 to 5.9 on another machine before these changes. The two were never run in turn.
A second, short way for plain inputs might save 200, but would write the rules of exactly-once twice.
