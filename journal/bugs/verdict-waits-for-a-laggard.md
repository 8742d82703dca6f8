# A failed handler stopped its shard until a returning box had caught up

**Found by** the simulator, on seed 12003842.

**Showed as** a wait of 9.6 s for every process of the shard, and of 11.6 s in a story. A handler threw just after a member had come back.

**Cause.** A primary lets one backup run an event that it failed on, and waits for its word. It chose the first that was live, though that one lacked a thousand entries and two others lacked none.

**Fix.** A backup that has trailed the commits for half a second is chosen last.

**Not done.** Choosing the backup that has run furthest would change the choice while both approach the event, and then both would fail on it.

**Test.** `NarrowLinks.ToABackupThatCatchesUpDelayNoVerdictOnAFailedHandler`.
