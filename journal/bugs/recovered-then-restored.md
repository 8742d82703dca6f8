# A restore hid an earlier recovery from a consumer's reader

**Found by** a model testing the operator's tools. A reader had seen records that `recover` lost. The cluster was backed up and restored before that reader resumed. It got no `reset`, and 21 record numbers came again for other events.

**Cause.** A restored cluster knows an id of the backup's history by the consumer's birth. An id also has a hash of the recoveries so far, but the backup had none to compare it with.

**Fix.** `tandem backup` adds that hash to each birth that it stores, and the gateway compares the sum. Only the map knows the hash, so a shard could not write it without a new request and a new item.

**Cost.** An earlier release's backup of a recovered cluster has the bare birth. After its restore, a reader from after the recovery gets a needless `reset`, and one from before it still gets none.

**Test.** `Bookmarks.AreGoodOnlyInTheirOwnLineOfHistory` has the comparison. The command's part was checked on real boxes with the finder's case, which takes a minute and is not in the gate.
