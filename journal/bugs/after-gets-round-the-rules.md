# `after` got round the rules for numbers

**Found by** models testing clients. A producer that had expired in 2001 got `saved`. The number 2^64 - 1 was saved, and its repeat got `gap`. A deferred reply was `forgotten` once its producer had skipped 2^32 numbers.

**Cause.** `after` was added to rules that assume consecutive numbers. A gateway sent a producer's name only with the number 1 or after a gap, and the shard needs the name to know its expiry.
A ticket has the low half of its input's number, and the rest was taken from the latest. An input that skipped numbers also used them up before it was judged.

**Fix.** The name of an expiring producer goes with every input that skips, and the last number is refused. From protocol 10 on, the numbers are used up only when the input is taken,
so the limit on producers holds too. A reply is found by the ticket in its kept notice. The ticket cannot have the whole number, since it lies in users' states and needs its random part.

**Test.** `PlantCluster.HoldsAnInputThatSkipsNumbersToTheRulesForAllOthers`, `Answers.ADeferredReplyIsFoundHoweverFarTheNumbersHaveSkipped` and `AnInputThatSkipsNumbersAndIsRefusedUsesUpNone`.
