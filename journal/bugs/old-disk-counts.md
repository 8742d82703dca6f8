# A disk that had gone back in time counted as sound

**Found by** a model testing replication and storage. The manual admitted the case of three old folders.

**How it showed.** After a blackout two of a shard's boxes had empty disks, and the third a copy from four seconds before. Processes answered without acknowledged inputs, and the status was healthy.
With every folder put back from a different moment, the cluster served on and lost or repeated messages.

**Cause.** An old folder is sound in itself. Other boxes saw that its age had fallen, but that only fed an alert, and no claim knew of it.

**Fix.** From protocol 8 on, a lane asks each box with which it shares a shard for the greatest age that this has seen of its disk, and only then tells its own (`repair/own_disk.cpp`).
If it has gone back, it records that in its high-water mark, and counts as a bad disk until it has an entry of a later term. Three bad disks stop a shard until `tandem recover`.
Where three members have restarted, a box votes only once all have answered, or after 2 s. What a lane sees of other disks is now saved within 50 ms, even if it is idle.

**Test.** `AnOldDiskBesideTwoEmptyOnesStopsTheShard`, `OldDisks.CopiesOfEveryDiskFromDifferentMomentsStopTheShards`, and `DisksThatGoBackTwoAtATimeStopNothing` against false alarms.

**Where it ends.** Some box that saw the later disk must answer. If every disk goes back to one moment, nothing in the cluster can know.
