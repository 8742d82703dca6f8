# A client waited for the reply of a life that had ended, or got the reply to another question

A model checking a history of requests saw a client wait 20 s for a process that had deferred its reply, exited and started again. A model testing the gateway deleted a producer while a reply was due,
asked again under number 1, and got the old question's reply.

**Cause.** A deferred reply was known only by a process's name, a producer and a number. All three can be used again.

**Fix.** From protocol 8 a life keeps the set of replies that it owes, which an exit clears. Searching the shard's keys at each exit would have needed no new state, but would cost every short-lived process a pass over them all.
An `Asker` has a *ticket* in place of the number, with 30 random bits. Gateways copy it from the notice into their polls unread, so no frame changed.
Deleting a producer also takes its name off its inputs that wait as mail, whose replies would have gone astray in the same way.

**Tests.** `Answers.NobodyWaitsForTheReplyOfALifeThatHasEnded`, `ADeferredReplyDoesNotReachTheInputThatHasItsNumberAfterADeletion` and `NorDoesTheReplyToAnInputThatWaitedAsMail` in `tests/runtime`.
