# A hole among entries that never committed stopped a shard

**Found by** the simulator.

**How it showed.** After a blackout, one disk had entries beyond a damaged block, and no other disk had any of them. The shard was `lost` until `tandem recover`. That lost nothing, but it reset every consumer's stream, as any recovery does.

**Cause.** A claim stopped at every hole. The disks look the same if those entries were acknowledged, and two other disks have gone back.

**Fix.** A later commit would be on three disks, and each of those either still reaches beyond the hole or has lost something. So the claim goes on if fewer than three disks of each line-up are one or the other
(`has_no_commit_beyond` in `election/quorum.cpp`). Only the claimant decides this, so no frame changed.

| Option | Verdict |
|---|---|
| Always stop | One bad disk then needs an operator, though two are promised to be survived |
| Always go on | Tried in an earlier release. With three bad disks it lost acknowledged inputs in silence |
| **Count the disks that reach further or are known to be bad** | Chosen. Other boxes can now [tell that a disk is old](old-disk-counts.md) |

**What it costs.** Promise 2 does not rest on those witnesses. The model notices no old disk at all, and keeps every commit with any two that are old or damaged.
With three bad disks one case is no longer noticed: one is damaged, and two were put back from copies of the last moments before the blackout, which no other box had seen pass.
The same two copies beside an emptied disk, or one that is damaged at its end, were never noticed.
Nor can three such copies be, by an alert either. If no other box heard from them after the copies were made, every disk is just as after a blackout at that moment, which loses nothing (`OldDisks.ThreeFromTheLastMoment*`). Only a client can tell.

**Two mistakes in the first version.**

- The model found the first. A claimant is not bound until it wins, so it can take entries from the old primary after it has read its own disk, and so commit them. It then counted as one more disk beyond the hole, and left them out. Such a claim now starts again.
- Two boxes that restart beside a running one vote without asking their witnesses. If both were old and the running one damaged, the shard would have gone on. A restarted box now counts as sound only in a line-up in which it had to ask.

**A wrong guess.** A planted bug that passes every hole was written for the model, and broke nothing. With two bad disks no committed entry can be missing, so the count matters only beyond the promise. Stories and unit tests cover that.

**Tests.** `Blackout.AHoleAmongEntriesThatNeverCommittedStopsNothing`, `AHoleAmongEntriesThatOnlyTwoDisksHadStopsNothing`, and the model's three cases with `HOLES`.
Against going on wrongly: `Blackout.AHoleStopsTheShardIfThreeDisksMayHaveHeldWhatIsMissing` and `OldDisks.TwoBesideADamagedOneStopTheShard`.
