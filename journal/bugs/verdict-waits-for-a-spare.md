# A failed primary waited for the word of a spare that nobody woke

**Found by** the simulator, with uneven handler times on every seed. A fix for failures amid slow inputs had caused it, before the release.

**Showed as** a shard that stood still for 15 s, until its spare happened to execute for a snapshot.

**Cause.** The only executing backup had had no time for the event, so its word counted neither way. The spare was still awaited, but is called up only when no backup executes.

**Fix.** Spares are not awaited once a backup has passed the entry. The process then parks on the primary's word.

**Test.** `AFailureAmidSlowInputs.ForWhichTheOnlyBackupHadNoTimeWaitsForNoSpare`.
