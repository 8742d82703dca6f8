# A message that was put off started its process

**Found by** a model testing [the respite](many-loops-stop-a-shard.md), on the day that it was written. Deposits were acknowledged by accounts whose opening message had yet to run, and that then overwrote them.

**Cause.** To keep reads from showing an empty state, the process was left started. An input, which overtakes mail, then found it running whatever `starts_on` said.

**Fix.** The start is undone, as it is for a deploy. Reads and listings leave out a process whose first event has been put off, for either reason.

**Test.** `PuttingOff.AMessageStartsItsProcessOnlyWhenItRuns`.
