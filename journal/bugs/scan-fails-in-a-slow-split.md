# A scan failed in a slow split, and errors named false causes

**Found by** a model testing splits, and again by one testing broadcasts.

**How it showed.** Shards split during a long broadcast, and 4 of 161 scans ended with "shard 1 is not serving", though it took inputs. While a new shard could not save, `tandem erase` said that "other commands kept changing the same thing".

**Cause.** A shard turns a cut away during its hand-over, and an erasure until its child has saved. The gateway gave that up after 2 s, and took it for silence. The command then tried again, met the version that its own try had changed, and blamed others.

**Fix.** If the map shows such a shard in a split, a cut is tried again for about 20 s, and both errors name the split. A command that runs out of time reports the last trouble that a box told it.

**What stays.** An erasure ends only when every copy has written a snapshot without the process. So none can end while the disks take no snapshot, split or not.

**Test.** `CutTaker.WaitsForASlowHandOverAndNamesOneThatNeverEnds` and `Erasures.NameTheSplitThatHoldsThemUp`.
