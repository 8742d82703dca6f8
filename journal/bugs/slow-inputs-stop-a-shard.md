# Slow inputs that arrived together stopped their shard

**Found by** a model testing slow handlers. 300 inputs of 50 ms for one process held up its shard for 15 s.

**Cause.** An input cannot wait as mail, and a replay could not know that one had been turned away for time. So only their number bounded an entry.

**Fix.** From protocol 10 on, a transcript [lists the inputs that were turned away](replay-drops-inputs.md). So once the inputs that were logged within 100 ms have taken a process 1.5 s, its further ones of that time are answered `Busy`.
That test comes after all the others, so that a replay takes the same steps.

**What failed.** A debt that only the logged time pays off. Where handlers' clocks run far ahead of that, it throttles a process for good: a client of `Overruns.ThatCopiesSeeDifferentlyChangeNoAnswer` waited 16 s.

**Cost.** Such inputs get 429 once they have waited 2 s. The client libraries send them again.

**Test.** `SlowProcesses.InputsThatArriveTogetherHoldUpTheirShardForUnderFiveSeconds`.
