# Winning back the wait

This follows [choosing-the-beat.md](choosing-the-beat.md).

## Problem

At full size the median wait had gone from 0.5.1's 37 ms to 50 to 54, and on five large boxes from 23 to 36. **It is now 35 to 37 ms at full size, and 27 ms on five boxes, which is still worse than 0.5.1.**

## The beats on a reading's way

| Step | Beats |
|---|---|
| It waits in its gateway for the release, and then for the next close | 1/2 + 1/6 |
| The meter's commit, and the feeder's | 2 |
| The substation's commit, until its record leaves | 3/4 |
| Each commit that misses its beat | 1 more |

So the median is about 3.4 beats, 2.5 ms in the generator, and something for late commits. **We had set out to remove a beat, and there was none to remove.** A reading took as many as in 0.5.1.
The beat itself had grown from 9 ms to 12 or 13, since the lanes voted for a longer one whenever 6% of commits were late.
Only letting messages leave before their commit would save a beat, and every receiver would then have to be able to roll back. That was not built.

A longer beat has more to run and to write, so it barely helps. At 13.4 ms 14% of commits were late, and at 9 ms 18%. The work was to keep the beat short, and then to make commits fit it.

## Each change by itself

All runs are of 6 s on 32-core EPYC virtual machines whose one disk all boxes share, and all passed their audits. Commit 34a31b3 has a switch for most rows.
A cell has every run that was made, so **most rows are one run, and the same setting varied by 2 ms on the second machine and by 6 on the first.**

The first machine was noisy. These rows have the first two changes of the list below.

| `--full` | Beat, ms | Late commits, % | Synced at, ms | p50, ms | p99, ms | Cores |
|---|---|---|---|---|---|---|
| 980fea9 | | | | 61; 54 | 102; 121 | 15.1; 12.9 |
| The old vote | 13.1 | 19 | 9.0 | 55 | 96 | 14.2 |
| A vote that tolerates 15% | 13.4; 12.1 | 14; 11 | 8.2; 7.4 | 54; 48 | 98; 88 | 13.6; 12.6 |
| **A fixed beat** | 9 | 18 | 6.3 | 36 | 76 | 13.4 |
| That, but the first spare gets every entry at once | 9 | 25 | 7.1 | 40 | 76 | 13.8 |
| That, but a write waits for entries only until a third of the beat | 9 | 28 | 7.4 | 45 | 86 | 14.4 |
| That, but what missed a beat is not written at the start of the next | 9 | 19 | 6.5 | 42 | 80 | 13.8 |

The second machine was calm. Each row takes one thing from the final design, or adds one.

| `--full` | Late commits, % | p50, ms | p99, ms | Hosts' cores | Of those, gateways' | All cores |
|---|---|---|---|---|---|---|
| 0.5.1, once in a noisy minute and once with a kill | | 44; 39 | 92; 113 | 9.9; 9.3 | 2.0; 2.0 | 17.0; 16.1 |
| **The final design** | 8; 13; 14 | 35; 36; 37 | 65; 76; 72 | 8.9; 8.6; 8.6 | 1.8; 1.8; 1.8 | 13.2; 12.8; 12.8 |
| The same with a kill | 17 | 40 | 78 | 8.8 | 1.8 | 13.3 |
| Gateways do not rest | 11 | 36 | 65 | 9.1 | 2.05 | 13.4 |
| No last call | 8 | 37 | 72 | 8.6 | 1.75 | 12.9 |
| Each lane gives its entries to the same two boxes, spares or not (dropped) | 12; 13 | 36; 36 | 70; 88 | 8.8; 8.2 | 1.8; 1.8 | 13.1; 12.4 |
| Links use Reno in place of the machine's BBR (dropped) | 11; 15 | 36; 37 | 72; 76 | 9.0; 8.6 | 1.8; 1.7 | 13.4; 12.8 |
| The channels' tables are not prefetched before a beat. All other rows had that, and it was dropped | 10 | 35 | 66 | 8.6 | 1.75 | 12.8 |

| Change | Why | What it gains alone |
|---|---|---|
| **Both spares get batches** of committed entries. All primaries send a box its batches in the same beat, and it writes them after the release | The write for which commits wait has three fifths of the bytes, and the rest use the disk while it is idle | A sync ends 0.8 ms sooner, and 7 points fewer commits are late. On five boxes nothing. A quiet cluster took 1.93 cores against 2.17, with a p99 of 10 ms against 7, but see below |
| **A write begins when the partners' entries are there,** and at 5/12 of the beat at the latest | An entry that just misses a write waits for its two syncs | The later deadline made 10 points fewer late. A deadline of 55% was worse on five boxes: 30 ms against 27 |
| **The vote tolerates 30%** of late commits, and shortens the beat below 22% | See above | 12 to 19 ms, which is nearly the whole gain |
| **A last call.** A lane whose commits are late holds its packets for a sixteenth of the beat | The end of the beat had 0.6 ms to spare | About 1 ms on both shapes, which is inside the noise |
| **A gateway rests** from the release until the answer step, unless its lane wakes it. It does not rest within 100 ms of a new connection or a large transfer | Inputs would only wait for the release | 0.25 core. On five boxes nothing |

## Together

On a third machine, 1e7de4e and 57868fa ran in turn three times. They differ by these changes, the cures for two stalls, and checksums that use the processor's widest vectors. The checksums took 0.15 core before, and were not timed alone.

| Load | Figure | Before | After |
|---|---|---|---|
| `--full --fault kill --seconds 8` | p50, ms | 52, 48, 51 | 37, 35, 37 |
| | p99, ms | 82, 76, 102 | 70, 68, 65 |
| | Longest wait, ms | 195, 153, 165 | 139, 138, 145 |
| | Cores | 13.6, 12.6, 12.6 | **13.9, 13.4, 13.9** |
| `--load hot --rate 800000 --boxes 12 --nodes 8 --seconds 4` | p50, ms | 32, 32, 36 | 30, 29, 29 |
| | Cores | 5.5, 5.7, 5.6 | 6.2, 5.2, 5.0 |
| Six boxes at 250,000 a second with a pause of 3 s, once | p50; longest wait, ms; cores | 18; 85; 2.5 | 18; 93; 2.6 |

A cluster whose commits already fitted its shortest beat gains nothing, as the last row shows. Large messages, HTTP inputs and loads of timers have no figures on the beat.

## The price

A shorter beat has more packets, syncs and wake-ups. At full size that leaves 2 to 10% more cores, after what the other changes save. On five boxes the choice is plain:

| `--full --boxes 5 --nodes 4 --state-bytes 1024` | Beat, ms | Late, % | p50, ms | p99, ms | Cores |
|---|---|---|---|---|---|
| 980fea9, first machine | | | 36 | 54 | 7.0 |
| The old vote | 8.7 | 9 | 36 | 57 | 6.7 |
| A vote that tolerates 15% | 7.1 | 12 | 31 | 48 | 7.1 |
| A fixed beat | 5.5 | 24 | 27 | 44 | 7.8 |
| **The final design,** second machine | 5.5 | 25 | 27 | 45 | 8.2 |
| 0.5.1, which keeps no beat there | | | 24 | 160 | 13.6 |

We chose the wait, because it had become worse than in a released version. On four saturated cores the final design also carried 4 to 7% less than with the old beat, in each of three runs.

On the beat a commit now needs all three executing members. If one is late, the first spare is sent the entry at the end of the beat. So one commit is a beat late, and the spare then stands in.

**Off the beat the same design lost,** and the host now turns it off there. The spare was called on after 3 ms. On a machine with a load of 30 a quiet cluster took 1.13 and 1.26 cores against 0.97 and 1.12.
At a load of 90, 64 HTTP callers got 7,300, 7,800 and 9,300 answers a second against 12,300, 11,300 and 10,800, while payloads of 16 KiB were no slower. The likely reason is that the slowest of three is later than the third of four.
With it off they got 11,600, 12,000 and 12,800 against 14,300, 12,100 and 13,300.

## Wrong guesses

- *That transcripts make the log much longer.* They are 1% of its bytes, as are the entries' headings.
- *That fewer bytes in the write would shorten the sync in proportion.* It went from 4.5 ms to 3.9. The rest is two syncs in a row, and the snapshots that share the disk.
- *That the same two partners for all of a lane's shards would make fewer commits late.* It saves 2.5 of 34 packets and about 3% of the hosts' time. But executing backups then trail by a batch, and the one kill cost 164 ms against 148.
- *That the 70 ns of each confirmation were a cache miss which a prefetch would hide.* No gain showed.
