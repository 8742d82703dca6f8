# An erased input stayed in the memory that a host shares with its nodes

**Found by** a model testing backups and erasures.

**How it showed.** 45 s after an erasure the input could be read from the pipes of all four members.

**Cause.** A pipe keeps its first 256 KiB for good. Reading the code showed that up to 32 MiB of idle bins kept old snapshots in the same way.

**Fix.** A pipe's reader zeroes what it has read, and a bin is zeroed when it falls idle. Both happen always, so nothing depends on the timing of a purge. The cost is one more write of each byte, and was not measured. Spare room in buffers on the heap is still not overwritten, like freed memory.

**Test.** `SharedQueue.KeepsNothingOfWhatHasBeenRead` and `Shelf.AnIdleBinKeepsNothingOfItsSnapshotsNotEvenOfOneThatANodeLeftUnfinished`.
