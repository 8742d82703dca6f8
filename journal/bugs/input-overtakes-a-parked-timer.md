# A timer could fire after it was cancelled, or in the next life

**Found by** a model testing the pacing of slow processes.

**How it showed.** A timer's handler threw just after a burst of inputs. An input came with the resume and cancelled the timer, which fired all the same in 46 of 60 tries. No release had this bug.

**Cause.** Two new rules met. Inputs overtake mail, and a process that has had a burst leaves its mail to a Tick. The timer on which a process parks waits as mail.

**Fix.** An input waits while a timer is the first of the mail.

**Test.** `SlowProcesses.NoInputOvertakesTheTimerOnWhichItHadParked`.
