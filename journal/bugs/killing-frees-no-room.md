# Killing processes freed no room on full disks

**Found by** a model testing [full disks](../full-disks.md). All 1,240 processes were killed, and inputs were still refused.

**Cause.** Snapshots follow the journal's growth, and a shard that refuses inputs hardly writes.

**Fix.** Each copy adds up the states that kills end. At a quarter of what it has saved, it says once that a snapshot is due, and makes that a base. Exits do not count, or short-lived processes would cause snapshots all the time.
On five real boxes with room to spare, killing 100 processes shrank three snapshots from 16 MB to 29 kB within 8 s.

**What is left.** A spare runs nothing, so its checkpoint shrinks only when it is next renewed.

**Test.** `Snapshots.OneIsDueOnceKillsHaveFreedMuchOfTheLast`.
