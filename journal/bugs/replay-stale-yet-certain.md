# A cut-off primary's replay gave a stale state as certain

**Found by** a model testing the fixes to replay.

**How it showed.** The story ended with a total of 5 and `"certain":true`, for a time 7.5 s after 105 was acknowledged.

**Cause.** The last line took its time from uncommitted entries, and doubted only if one of them touched the process.

**Fix.** A certain state has the time of the last entry that is known to be committed. Calling it uncertain instead would cast doubt on every quiet process of a busy shard.

**Test.** `Replay.ACertainStateIsDatedByCommittedEntriesAlone`.
