# A confirmed change was undone, because a drained box's disk had counted

**Found by** a model testing maps that few disks have.

**How it showed.** A revocation was confirmed from two serving boxes and a drained one. After a blackout that lost the first two disks, the token worked again.

**Cause.** `MapHolder::is_saved` counted any neighbour's disk. A founding does not wait for a drained box, nor for one that is down among six or more.

**Fix.** A disk counts only if a founding would wait for its box. A founding judges by the maps that it finds, so a box that has just come up counts only once its serving neighbours have saved a map that says so.

**Test.** `ConfirmedChange.DoesNotRestOnADrainedBox` and `ConfirmedChange.DoesNotRestOnABoxThatIsDownOrThatOtherDisksTakeForDown`.
