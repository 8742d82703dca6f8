# A split of hundreds of MB stops both halves, and may not end

**Found by** a model testing the core.

**How it showed.** With no fault, on a busy machine, small processes waited 18 and 26 s while one process of 200 MB moved over links of 1 Gbit/s. With a group of 640 MB both halves were still stopped after 60 and 90 s, and boxes were taken out in turn. Shards with 300 MB of kept output cost 8 and 14 s when a box was added.

**Cause.** The node gives its lane the whole seed at once. The lane is taken out as stuck while it copies that, and the next primary sends the seed from its beginning. Kept output does not count towards a shard's size, so such a shard is not split while it is small.

**Fix.** The child now [begins in place](../splitting-in-place.md), so no state moves while anyone waits.

**Tests.** `Splits.AHalfThatIsLargeForItsLinkPausesNobodyForFiveSeconds` failed before. `Births.ALargeHalfOnANarrowLinkCostsAFewRoundTrips` holds the same case to 100 ms.
