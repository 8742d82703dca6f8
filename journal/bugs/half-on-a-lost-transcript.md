# A split's child began from a half that the log did not lead to

**Found by** a model testing sites, splits and overruns. A process overran in an entry with a long transcript while its shard split, and two primaries failed in turn.
The output of a deterministic process then had up to six records twice and lacked up to four, for good.

**Cause.** A new primary runs its log by the transcripts in its uncommitted tail. `Transcripts::settled_through` knew only of those that the node had made itself, so
the half counted as settled, and the child committed entries on it. The next primary logged its own transcript, which overran at another job.
A checkpoint was guarded by the same test.

**Fix.** Nothing beyond the committed transcripts is settled while the node has followed one that is not committed. Reading the code for the same mistake showed that a new
primary also obeys uncommitted parks, so `Replica::settled_through` counts those too, and both the half and every snapshot ask it.
Waiting for `committed_through()` in the callers was not tried: an entry that only carries transcripts gets none itself, so a quiet shard would never save.

**Cost.** After a take-over, a half or a checkpoint may wait for the new term's first commit.

**Test.** `NewPrimary.GivesAChildNoHalfUntilWhatShapedItIsCommitted` and `HandsOutNoCheckpointUntilWhatShapedItIsCommitted`, each for a transcript and for a park.
