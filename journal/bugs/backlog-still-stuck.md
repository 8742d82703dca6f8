# Open: a reader that resumes past its backlog can still hold up the feeders

**Found by** a model testing [the prompt](reader-past-a-full-backlog.md).

**How it showed.** A reader died between storing and acknowledging, and resumed. Inputs kept getting 429 if it read a part whose processes were quiet, if a split then took the backlog over its quota, or if its stream was open before `tandem upgrade`.

**Cause.** A prompt lets only that part's processes go, while a shard lets records go in order. And `prompt_if_stuck` acts only when a stream opens.

**Fix.** None yet. A reader avoids it by acknowledging its stored id when it resumes.

**Test.** `KnownBugConsumerStreams.AQuietPartThatResumesPastItsRecordsHoldsUpNoOther` shows the first case.
