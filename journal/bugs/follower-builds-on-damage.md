# A follower reported cuts that could not be restored

**Found by** a model testing what the manual admits.

**How it showed.** One bit of a stored module was flipped. Twenty more cuts were reported, and the last could not be restored.

**Cause.** The follower only listed its series' names, and never read an object.

**Fix.** Before each cut it reads back the next 32 objects or 4 MiB, in a circle, and begins a new series at any damage. Pruning reads back the whole cut for whose sake it deletes.

Comparing sizes and ETags was rejected: rot changes neither. Reading everything before each cut would download up to five times the state every 5 s.

**Cost.** Up to 32 requests and about 4 MiB for each cut. **What is left:** a large series takes many cuts to go round, about an hour for 3 GB, and cuts are reported meanwhile. No design avoids all of that, since an object can rot just after it was read.

**Test.** `SeriesOfCuts.ThatIsDamagedIsReplacedOnceItHasBeenReadBack` and `.IsNotPrunedForTheSakeOfACutThatIsDamaged`. The test of a lost object used to expect a cut that fails, and now expects one that can be restored.
