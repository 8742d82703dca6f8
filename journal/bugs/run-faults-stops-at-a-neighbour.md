# `--run-faults` stopped at another process's failure

**Found by** a model testing the operator's tools. The command ended on a neighbour's exception, long since resumed, and never came to the named process's event.

**Cause.** It left out all the shard's parks and transcripts.

**Fix.** It leaves out only the named process's last failure within the times asked for. Leaving out all of that process's would stop at one that was skipped earlier.

**Test.** `Replay.OnlyTheNamedProcessesLastFailureIsRunOnRequest`.
