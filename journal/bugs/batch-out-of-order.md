# A batch's line was applied ahead of the one before it, or after a `reused`

**Found by** a model testing the gateway.

**How it showed.** During `tandem split`, a Charge was refused as not running though its Open came first in the batch. And number 2 was saved after number 1 had been answered `reused`.

**Cause.** A primary can drop or turn away one line and take the next. Only a gap in one producer's new numbers showed that.

**Fix.** From protocol 8 each line names the latest earlier line to its process whose outcome the gateway lacks. The shard remembers how far its latest 512 pairs of batch and process
have come, and answers Busy until that line has an outcome. If it has forgotten, the line goes again once the gateway has that outcome. A line that was refused is not applied by a second
copy after a later line either. Lines behind one that was given up are `unknown`.

Holding lines in the gateway needs no protocol, but was rejected: it costs a commit for each change of producer and each repeat, so a batch could take minutes. The note costs about ten bytes of log for a line.
The binary protocol has no batches, and sends no such note: a C++ client that reuses a number can still have a later input saved, and is told so.

**Test.** `Batches.*` in `tests/runtime`, and `CallsTest.ALineOfABatchNamesTheOpenLineBeforeItAndIsGivenUpWithIt`.
