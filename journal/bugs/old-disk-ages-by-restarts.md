# An old disk that was restarted often passed for a sound one

**Found by** a model testing the fix for old disks.

**How it showed.** After a blackout two disks were empty and one was 40 inputs old. Its box was restarted four times before the others were up. The shard then served on without those inputs, and the status was healthy.

**Cause.** A disk's age is a bare counter, and each start raises it, so it overtakes what the other boxes have seen.

**Fix.** From protocol 9 on the disk remembers what each witness may have been told ([old-disks.md](../old-disks.md)).

**Test.** `OldDisks.OneThatStartsOftenBeforeItsWitnessesStillStopsTheShard`.
