# A broadcast that began a trial started its receiver again

**Found by** a model checking the promises of 0.5.1.

**Cause.** A broadcast or an `Exited` is marked if it will wait as mail, so that it ends with its life. That was decided before the event itself put the process on trial.

**Fix.** Both ask `will_keep`, which begins the trial first.

**Tests.** `Lives.ABroadcastThatBeginsATrialStartsNothingAfterAnExit` and `Lives.AnExitedThatBeginsATrialDoesNotReachTheNextLife`.
