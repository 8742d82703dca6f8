# A shard dropped entries beyond a hole, and told nobody

**Found by** a model that read what the journal of 0.6.0 admitted.

**How it showed.** By reading. If one disk is damaged and two go back to the last moments before a blackout, acknowledged inputs are gone and the status is healthy.

**Cause.** The disks look the same as when [the entries never committed](hole-among-uncommitted-entries.md), so the shard goes on.

**Fix.** It now raises an alert, since the operator knows whether disks were put back. The loss itself stays: no disk has the entry.

**Test.** `EitherWay.AHoleAmongEntriesThatOnlyTwoDisksHadStopsNothing`. `OldDisks.ThreeFromTheLastMoment*` shows three old disks with no hole, which nothing notices.
