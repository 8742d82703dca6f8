# Open: a hole among entries that never committed stops a shard

**Found by** the simulator.

**How it showed.** After a blackout, one disk has entries beyond a damaged block, and no other disk has any of them. The shard is `lost` until `tandem recover`, which then loses nothing.

**Cause.** The disks look the same if those entries were acknowledged, and two other disks have gone back.

**Fix.** None. An earlier attempt let the shard go on, and lost acknowledged inputs in silence. Other boxes can now [tell that a disk is old](old-disk-counts.md), but they miss the last moments before a blackout,
and promise 2 must not rest on that. The stop costs time, and never a right answer.

**Test.** `KnownBugBlackout.AHoleAmongEntriesThatNeverCommittedStopsNothing`.
