# The status promised a past that an erasure had removed

**Found by** a model testing the operator's tools. `replay_since_ms` stayed as it was after an erasure, though no box could replay that time.

**Cause.** The horizon moved only when files passed their bounds.

**Fix.** It also moves when a purge begins to cleanse files, and when a damaged segment is removed.

**Test.** `PastAndPurge.APurgeMovesTheTimeThatReplaysReachBackTo`.
