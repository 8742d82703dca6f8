# The repeat of a keyed skip of all dropped another input

**Found by** a model testing guards. `POST /v1/resume` with `skip` and a key was repeated after another process had parked. It dropped that process's saved input, and gave other counts.

**Cause.** The key was kept only with each process that had been resumed, and a repeat listed the parked processes anew.

**Fix.** From protocol 10 on, each shard first stores the key with the time of its fence. Every try acts only on what had parked by then, so a repeat can still finish a first try that broke off.
The shards count the outcomes, and the gateway adds those up. The tally lies among the idempotency keys, so it expires, splits and is backed up with them. A child counts from zero, or the sum would double.
The text of a refusal can quote a state, so it is kept apart, and an erasure drops it.

**Cost.** Two more commits on every shard for each such command. The bug remains until `tandem upgrade`, since a gateway cannot tell a repeat by itself.

**Test.** `GivenUp.AKeyedSkipOfAllThatIsRepeatedAfterASplitGetsItsFirstAnswerAndDropsNothing`.
