# A restore hid an earlier recovery from a consumer's reader

**Found by** a model testing the operator's tools. A reader had seen records that `recover` lost. The cluster was backed up and restored before that reader resumed. It got no `reset`, and 21 record numbers came again for other events.

**Cause.** A restored cluster knows an id of the backup's history by the consumer's birth. An id also has a hash of the recoveries so far, but the backup had none to compare it with.

**Fix.** `tandem backup` ends shard 0's part with the item `Recoveries`, since only the map knows that hash. The restored shard tells it to each reader's gateway, which compares it. A backup from before `tandem upgrade` has no such item, since 0.6.0 must be able to restore it.

**What failed.** The first version stored the sum of the two. An id from before the recovery then looked like a stranger's, and a model testing the fix got its records twice. The second packed the hash into the unused half of each birth. That needed no new item or frame, but the command had to rewrite items, and one field had two meanings.

**Cost.** None. An earlier release's backup has no hash, so its readers still get no `reset`.

**Test.** `Bookmarks.FromBeforeARecovery...` has the comparison. The command's part was checked on real boxes with the finder's case, which takes a minute and is not in the gate.
