# A skipped timer fired again after a failure on replay

**Found by** a model reading [the fix for skipped inputs](replayed-skip-drops-another-event.md). A timer's event threw and was skipped. An earlier event then failed on a replay, and after `resume --again` the timer parked the process again.

**Cause.** The replay looks for the skipped event in the mail. A parked process fires no timer, so it was not there. A broadcast or an `Exited` was there, but is marked while it waits, so its hash differed.

**Fix.** The hash leaves those marks out. A skip that finds no mail leaves a note at the end of the mail, which drops the earliest timer with that message when its turn comes.
To drop the timer at once would be wrong, since an event in the mail may set or cancel it. If the operator skips the event that had run, the notes of timers that do not exist go too, so that no other timer is dropped for them.

**What is left.** A repeating timer goes on, as it does after any skip. A deadline is dropped only if it has been released by the note's turn.

**Tests.** `Reruns.ATimerThatWasSkippedDoesNotFireAgain` and `Reruns.NorDoesABroadcastThatWasSkippedRunAgain`.
