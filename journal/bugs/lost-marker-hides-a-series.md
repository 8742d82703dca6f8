# One lost empty object made a restore take an older cut

**Found by** a model testing buckets.

**How it showed.** The newest `series/NAME` was lost. The restore exited 0 with 1 of 2 inputs, and the next pruning would have deleted the newer data.

**Cause.** The absence of an object meant "deleted", so a loss looked like a deletion.

**Fix.** A deletion first writes `deleted/NAME`, and removes that last. Data with no such mark is a series. A writer that finds its series deleted under it takes back the cut that it has just written, which would otherwise now count as the latest.

**Test.** `SeriesOfCuts.IsRestoredAndKeptThoughItsEmptyObjectIsLost` and `.ThatWasPrunedWhileItsWriterWasPausedTakesNoMoreCuts`.
