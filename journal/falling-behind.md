# The full load falls behind on one machine, and not on another

**Problem.** Every comparison that chose the lean path and the spares ran for 8 to 15 s. The first runs of 65 s at full size, at 1f23d70 and with no fault, fell behind after 15 to 35 s.
The longest waits were 17 s, 5.9 s, and over 28 s in a run that did not finish. Memory grew from 19 GiB to between 31 and 51, and the slowest sync took 0.6 to 0.9 s.
With `--backups 1`, none of three runs had finished after 100 s. All 25 boxes share one disk there. **0.5.1 was not run on that machine for so long,** so it is not known whether it keeps up.

## On a second machine

These are single runs of `tandem bench --full --seconds 50` on a quiet machine of 32 cores, one after another. All kept up, and none had trimmed a journal by its end.
The rate of writing is from the disk's own counters, in samples of 5 s. Snapshots are the size of their files at the last sample, and the rest is nearly all journals.

| Version | Written, MB/s | Snapshots, GB | The rest, GB | Slowest sync, ms | p50, ms | Longest wait, ms | Cores |
|---|---|---|---|---|---|---|---|
| 0.5.1, where four execute | 470 to 490 | 10.3 | 14.5 | 13 | 37 | 144 | 14.1 |
| 1f23d70 with `--spares 0` | 340 to 370 | 7.3 | 10.9 | 7 | 48 | 133 | 9.7 |
| With `--spares 1` | 490 to 520 | 12.9 | 13.8 | 13 | 51 | 190 | 10.8 |
| **With two spares, the default** | **550 to 730** | 15.9 | 16.3 | 18 | 53 | 221 | 11.4 |

One run with `--backups 1` also kept up. The backup took 26 s, and the longest wait was 193 ms. The disk wrote 760 to 850 MB/s meanwhile, and memory rose from 19 to 32 GiB and had not fallen by the end.

## What follows

- **The likely cause is the first machine's disk.** The default writes about a third more than 0.5.1, and only the machine with slow syncs falls behind. That is not proved, since nobody has capped a disk to see.
- **Spares overdraw the budget for snapshots.** `Retention` lets snapshots write two thirds as much as the journal. That holds with no spare and for 0.5.1, but with spares they write about as much as the journal.
  By the code, a checkpoint is saved by its takers and by both spares, whichever of them asked, and a save that a lane did not ask for is charged only in part.
- **Nothing gives way when the disk is short.** By the code, snapshots are paced by the journal's bytes and not by what they cost the commits. A spare whose checkpoint is late asks again, and soon for a whole one.

| Cure | State |
|---|---|
| Charge every save in full, and let one member's turn serve the whole shard | Not tried. It should bring snapshots back to two thirds |
| Hold snapshots and backups back while the journal's syncs are slow | Not tried. The journal grows meanwhile, so it needs a bound |
| Write only the processes that changed, in files by hash | Not built. It would remove most whole snapshots |

**Wrong guess:** that the trouble begins with the first trim of the journals. On the second machine snapshots were written at an even pace from the first seconds, and no journal had been trimmed after 50 s.
