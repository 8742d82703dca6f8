# Open: an old disk that is restarted often passes for a sound one

**Found by** a model testing the fix for old disks.

**How it showed.** After a blackout two disks were empty and one was 40 inputs old. Its box was restarted four times before the others were up. The shard then served on without those inputs, and the status was healthy.

**Cause.** A disk's age is a bare counter, and each start raises it, so it overtakes what the other boxes have seen.

**Fix.** None has been tried. An age that names its run would tell the two histories apart.

**Test.** `KnownBugOldDisks.OneThatStartsOftenBeforeItsWitnessesStillStopsTheShard`.
