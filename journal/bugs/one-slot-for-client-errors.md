# The C++ client dropped refusals, threw them from the wrong call, and hung in `flush`

A model testing the clients and connectors found it. Of 100 refused inputs, three or four were reported. `call` threw the `refused` of another input while its own was applied, so the program applied it twice. After a thrown refusal, `flush` could wait for ever for an input that had its answer.

**Cause.** One slot kept the first exception of a turn, and any wait threw it. The throw also left the loop that reports a process's outcomes.

**Fix.** `Failures` queues them all, and the loop carries on. `poll` and `flush` throw one at a time. Other calls throw one only before they have done anything, and say so. Reading this code showed that a refused acknowledgement dropped the one queued behind it, which is now sent.

**Test.** `ClientFailures.EveryRefusalIsThrown`, `ACallThatHasBegunDoesNotThrowTheFailureOfAnother`, `InputsBehindAThrownRefusalGetTheirOutcomes` and `ARefusedAcknowledgementDoesNotTakeTheNextWithIt`.
