# A process that had parked on a timer took no inputs, and its box retried for ever

**Found by** a model checking the promises of 0.5.1.

**How it showed.** Every input got 429. A batch with one repeat got no answer, and 15 s after its client had left, the box still sent its lines 3,200 times a second.

**Cause.** The rule that no input overtakes the timer of a resumed process also held before the resume. It answered the repeat `Withheld`, and each such answer renewed the patience of all that caller's calls.

**Fix.** The rule leaves a parked process out. Patience is renewed only when a withheld reply arrives, and the inputs of a client that has left get 2 s.

**Tests.** `Answers.AProcessThatHasParkedOnATimerOrADeadlineTakesInputsAndRepeats` and `CallsTest.AReplyThatStaysWithheldKeepsNoCallWaitingForGood`.
