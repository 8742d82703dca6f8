# One group's long job held up all deadlines and tables

**Found by** a model testing mail. One event handed 6,000 slow pieces to its own group. An unrelated deadline had not fired after 30 s, and `table set` failed.

**Cause.** A process answered a roll call behind all its unsent letters. Those within its group leave only as fast as they are handled.

**Fix.** From protocol 10 on no process answers for itself. Each keeps a bound on the age of its unsent letters, in two generations, so that the bound moves on even if the queue never empties.
A shard answers at once, with the oldest such time among the letters that leave their group. The caller asks again until that has passed its deadlines. Letters within a group hold only that group's deadlines.
Tables need only the answers, and so wait for no unsent letter.

Putting the answer behind the last letter that leaves the group would mean rewriting a queue on disk at each call.

**Cost.** While a deadline waits for unsent letters its shard keeps calling the roll, and it may fire up to one generation of that queue later than it had to.
A letter to another group that waits behind a long job still holds up the deadlines after its time, as it must.

**Test.** `RollCalls.AGroupsLongJobHoldsUpOnlyItsOwnDeadlines`, `ADeadlineWaitsForALetterBehindAnotherGroupsLongJob` and `ADeadlineFiresWhileItsOwnGroupAlwaysHasUnsentLetters`.
