# A follower deleted cuts within another's `--keep`

**Found by** a model testing buckets.

**How it showed.** Two followers shared a place, with `--keep 12s` and `2s`. The first one's cut was gone after 8 s.

**Cause.** Each pruned all series by its own horizon.

**Fix.** Each series has an empty object that names its `--keep`, and is pruned by that. Only series of the same `--keep` stand in for each other, since a cut of a shorter one would go too soon.
By that rule alone the last series of a command that has stopped would stay for ever, so it goes once all its cuts have passed their time.

The value is not in the series' name, because 0.6.0 deletes the data of a name that it cannot read. **Cost:** a shorter `--keep` no longer applies to earlier series, and each pruning makes one more listing for each series.

**Test.** `SeriesOfCuts.IsPrunedByItsOwnKeepWhoeverPrunes`.
