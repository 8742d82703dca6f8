# A replay dropped acknowledged inputs

**Found by** a model reading the runtime. An event failed only on replay, and 7 MB of acknowledged inputs followed it. After `resume --again` the process had 44 of 72.

**Cause.** Every copy judged each input afresh. On the replay the process was parked, so its mail passed 4 MiB, and the later inputs were answered `Busy` to nobody.

**Fix.** From protocol 10 on, a transcript ends with the new inputs that the primary turned away. A copy that follows it takes all the others, as mail if need be, and
none of those. It still runs its own checks, since they take steps and post letters, and a faithful copy must stay byte for byte the primary. Only the verdict is overruled.
The list lies outside the transcript's parts, so that it does not count towards the 32 MiB after which inputs wait.

A higher limit on mail would only move the loss, and taking every input would apply those that got 429.

**Cost.** About four bytes of log for each input that is turned away. The loss remains until `tandem upgrade`.

**Test.** `Reruns.EveryInputThatWasTakenSinceWaitsAsMailHoweverMuchThatIs` and `Transcripts.AnInputThatWasTurnedAwayIsNotTakenOnAReplayThatHasRoom`.
