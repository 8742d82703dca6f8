# A quiet part's records held up the other parts

- **Found by** a model testing [the prompt](reader-past-a-full-backlog.md).
- **How it showed.** A part's reader resumed past unacknowledged records that alone filled a shard's share. Its processes were quiet, so it had nothing to acknowledge, and the other parts' inputs got 429.
- **Cause.** Those records cannot be dropped, since libraries resume from what they have seen, and not from what was stored.
- **Fix.** While such a part awaits its record, and the backlog begins with one of its own, the others get half a share beyond what the backlog then held. Counting the part's bytes would need a pass over the whole backlog.
- **Cost.** The backlog can then reach twice its share.
- **Test.** `ConsumerStreams.AQuietPartThatAloneHasFilledTheQuotaHoldsUpNoOther` and `AQuietPartThatKeepsResumingDoesNotUndoTheQuota`.
