# A primary gave up a sound copy on a backup's outdated word

**Seen** in three of 69,000 seeds whose handlers overrun their time at random. No answer was wrong, but the primary dropped its state and fetched it again.

**The cause,** traced in seed 7300003241. The primary had no time for an event of entry 10, and then failed in entry 11. Its backups had run both entries with no transcript, had left nothing out, and had come through.
A backup's passing is no evidence while the primary may have left something out, but that doubt ended as soon as the primary had *committed* its transcript. The backups had yet to hear of that commit, which would have made them load again.
So their last reports cleared an event that they had never run in the primary's state.

**The cure.** Such a report counts only if its sender knew of the commit of that transcript. Until then the verdict waits, which takes one probe. It only delays a verdict, so it cannot make one wrong.

That seed passes with this change alone, and so does 8300004185, which failed in the same way. `Verdict.ABackupClearsAnEventOnlyOnceItKnowsWhatThePrimaryLeftOutBefore` has the race, stepped by hand. The other two of the first three were not replayed.
