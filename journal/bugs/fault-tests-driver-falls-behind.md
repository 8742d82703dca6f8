# The fault scenarios' driver fell behind its own clients

**Found by** CI.

**How it showed.** Under sanitizers, `faults.throws` failed with waits of 5.31 and 6.26 s, and `faults.guild_faults` with one of 7.48 s, for a record that the C++ reader had at once.
Each run also said that its driver had been held up, for 3 to 33 s.

**Cause.** Some seventy threads share one Python interpreter. A profile of `throws` showed it using more than a whole core, half of that in the readers. Each record cost a write, after which its reader
queued for the interpreter again. A fault of the product is not ruled out.

**Fix.** The readers' sights are gathered, and written with the next other event. A scenario reserves 8 processors, or 16 under sanitizers, and those two run alone. No limit, timing, workload or seed has changed.
The driver still has little to spare, and the readers would be better off in processes of their own.

**Test.** None but the scenarios.

**Wrong guesses.** The scenarios seemed to starve each other, until `throws` failed alone on an idle machine. Pinning the driver's threads to one core made it slower.
Damaging disks in another process cut a blackout from 58 s to 5 s, and was undone: a second model judged that it shrinks the backlog, and so weakens the test.

## Processes of their own, for 0.6.0

The steady clients whose waits are judged now run in five processes: three for the readers, one for the steady inputs and reads, and one for neighbours and the guild's queries.
They share positions and flags through a mapped file. Their number, their periods, their first boxes and their seeds are as before. A thread in each process only sleeps, and records how late it wakes.

| Option | Verdict |
|---|---|
| Subtract the driver's lateness from each wait | It could hide a true pause |
| A process for each client | Some fifty interpreters for each scenario, and a reader that a scenario adds would start late |
| Fork the driver | It has threads that hold locks |
| **A few processes, started before the cluster** | Chosen |

The faults, the sampler, the consumers' readers and a few producers that send once stay in the driver. In the same runs, at a load of about 80 on 32 cores:

| Scenario | The latest client process | The driver |
|---|---|---|
| `interrupted_splits` | 0.07 s | 0.31 s |
| `growing` | 0.09 s | 0.59 s |
| `erasing` | 0.19 s | 1.12 s |

**Damage to a disk now has a least length,** so that a quicker driver shortens no outage. Five scenarios with the old driver, in the plain build at a load of 60, took at most 0.19 s for `intact`, 0.67 for `old`, 0.97 for `empty`,
0.02 for `torn` and 0.86 for `flipped`. Each kind's least length is above that. One length for all would have lost the quick returns. The blackout of 58 s above was not seen again, and is not kept.

## Four more scenarios in the gate

These ran on seed 1 in the plain build, at loads of 80 to 220. The limit on a wait is 5 s.

| Scenario | Longest wait | Length | Cores used |
|---|---|---|---|
| `upgrading`, from 0.5.1 | 2.36 s | 69 s | 2.1 |
| `interrupted_splits` | 2.15 s | 158 s | 1.7 |
| `erasing` | 2.15 and 2.29 s. The first run [found a bug](repeated-erasure-never-ends.md) | 306 and 361 s | 2.6 and 1.7 |
| `growing` | **5.17 and 5.70 s** | 142 and 183 s | 2.6 and 2.1 |

`growing` failed both times where two boxes are cut off during a split, with no client late by over 0.09 s. So that known issue is the product's. The scenario marks the split in which two boxes are cut off, and a run counts
as an expected failure only if all its breaches are waits of up to 16 s that began in it.

Later runs, on an equally busy machine, had longest waits of 2.30, 2.24 and 3.99 s for `growing`, 3.25 and 2.44 for `upgrading`, 2.25 for `interrupted_splits`, and 2.25 and 2.22 for `erasing`.
The seventeen older scenarios each passed once, within 3.34 s. Under sanitizers `throws`, `guild_faults`, `crashes` and `bad_disks` did, within 3.28 s and on 2.3 to 3.2 cores.

**Plain ids now jump at a restore,** and `growing` took that for missing records. A reader in a restored cluster accepts one jump, at the cut. The chain of digests and the final state still show any record that is skipped there.

## What a second reading found

- The least lengths were added to every outage, also to those of 0 to 0.3 s, which are meant to race the detection of the death. A box with an intact disk could no longer win that race. Those outages now have no least length, and that of `intact` is 0.2 s, as measured, and not 0.6 s.
- A process of clients that stood still between two requests made no long wait, so the run passed with no load. Standing still for more than 5 s now fails it. So does a process that does not end.
- The expected failure of `growing` covered four of its seven faults, though only one had ever failed. It now covers that one.
