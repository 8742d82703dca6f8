# Looking at a consumer could drop another part's unread records

**Found by** a model testing the core. The fix for [half an acknowledgement](half-an-acknowledgement.md) had caused it, so no release had it.

**Showed as** five records of part 1 that were gone with no `gap`, though nobody had acknowledged them. One shard's share of the quota was full. Someone opened the whole stream while the other shard failed over, and part 0 acknowledged meanwhile.

**Cause.** A shard tells a stream where its records begin. For a stream of the whole, a full shard raises that place to what its own parts have acknowledged. A stream that was still opening took this for an acknowledgement of the whole. It hid the other shards' earlier records, as in 0.6.0, and then sent that acknowledgement to all.

**Fix.** A stream that finds the shards uneven asks them as for a part, to which they answer only what has been acknowledged for all of that part. It passes on the highest of those answers. And only a shard's first answer to a stream of the whole can hide records.

**Left.** If that first answer is lost, the answer to its repeat can be raised already. The stream then starts late, and still drops nothing. That was read from the code, and not seen.

**Cost.** One more request to each shard, when a stream opens on uneven shards.

**Tests.** `BacklogOfTwoShards.DoesNotPassOnWhatOnlyAPartHasAcknowledged` and `.HidesNoRecordBehindWhatAPartAcknowledgesWhileItOpens`.
