# `kafka out` mixed two clusters

**Found by** a model checking clients' records against the promises. A majority was wrongly named to `recover`, and then kept. One running bridge wrote the new cluster's record, and then the kept one's with lower plain ids, which a reader of the topic dropped as repeats.

**Cause.** The client libraries send back the highest `Tandem-History` that they have seen. The bridge uses the command's own HTTP client, which did not.

**Fix.** Its stream now does. The bridge exits with the cluster's explanation, since only the operator knows which cluster stays.
Its acknowledgements need no mark, because an id names the cluster that gave it. `kafka in` reads its position from the cluster that it feeds.

**Test.** The test of disks that all go back, in `tests/control/second_history_test.cpp`, has such a stream. **Cost.** The bridge must be started again after such a recovery.
