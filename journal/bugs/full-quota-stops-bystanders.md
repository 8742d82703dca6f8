# A full consumer refused inputs to processes that never fed it

**Found by** a model testing the runtime. A running process under a full consumer's prefix got 429 for an input with a map, and not for one with a vector.

**Cause.** The rule for inputs that would start a process was applied to every input that left the quick path.

**Fix.** From protocol 10 on it applies only to a process that is not running. Without the protocol, a replay would apply inputs that had got 429.

**Test.** `Answers.AFullConsumerTurnsAwayOnlyTheInputsThatWouldStartAProcess`.
