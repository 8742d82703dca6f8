# A restore hid an earlier recovery from a consumer's reader

**Found by** a model testing the operator's tools. A reader had seen records that `recover` lost. The cluster was backed up and restored before that reader resumed. It got no `reset`, and 21 record numbers came again for other events.

**Cause.** A restored cluster knows an id of the backup's history by the consumer's birth. An id also has a hash of the recoveries so far, but the backup had none to compare it with.

**Fix.** `tandem backup` puts that hash into the unused half of each birth that it stores, and the gateway compares it. Only the map knows the hash, so a shard could not write it without a new request and a new item.

**What failed.** The first version stored the sum of the two. An id from before the recovery then looked like a stranger's, and a model testing the fix got its records twice.

**Cost.** None. An earlier release's backup has no hash, so its readers still get no `reset`.

**Test.** `Bookmarks.FromBeforeARecovery...` has the comparison. The command's part was checked on real boxes with the finder's case, which takes a minute and is not in the gate.
