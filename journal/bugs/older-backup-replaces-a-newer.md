# An older backup deleted or hid a newer one

**Found by** a model testing backups.

**How it showed.** Two single backups into one bucket overlapped, and the store held up the first just after its cut. Both exited 0, and the newer one was gone. With two followers, a restore had 1 of 20 inputs, though two earlier cuts had all.

**Cause.** A writer listed the store after its cut, and took any later cut there for a clock that had gone back. It raised its own cut's time past that one, and then pruned by the false time.

**Fix.** A cut's time is never raised, since it now [comes from the shards](cut-dated-by-a-clock-that-stepped.md). A writer says so if its cut is not the latest. A single backup deletes only those that it listed before its cut, and only after it has read its own back.

Listing first was not quite enough. A command that is listed may lose its cut, take a newer one than ours, and finish. So a series with a cut that is later than both ours and all listed ones stays.

**Cost.** A single backup to a bucket downloads what it has uploaded, once.

**Test.** `SeriesOfCuts.KeepsTheTimeOfACutThatIsStoredAfterALaterOne` and `.OfASingleBackupReplacesOnlyThoseFromBeforeItsCut`. The first replaces `EndsWithItsNewestCutThoughTheClockGoesBack`, which asserted the raising.
