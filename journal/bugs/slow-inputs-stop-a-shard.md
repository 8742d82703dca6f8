# Slow inputs that arrive together stop their shard

**Found by** a model testing slow handlers. 300 inputs of 50 ms for one process held up its shard for 15 s.

**Cause.** An input cannot wait as mail, so only their number bounds an entry.

**Still open.** A transcript now [lists the inputs that were turned away](replay-drops-inputs.md), so the primary may answer `Busy` for time. Two rules were tried, and both were taken back.

| Rule | Result |
|---|---|
| A debt of 1.5 s, which the logged time pays off | A client of `Overruns.ThatCopiesSeeDifferentlyChangeNoAnswer` waited 16 s |
| 1.5 s for the inputs that were logged within 100 ms | That story and the test below passed, but in seed 969 a client waited 6.3 s. Why was not traced |

In both runs the copies' clocks disagree on which handlers are slow.

**Test.** `KnownBugSlowInputs.*`.
