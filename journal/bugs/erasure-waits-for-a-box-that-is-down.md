# An erasure never ended beside a box that was down but answered

- **Found by** a model testing backups beside a lagging box.
- **How it showed.** `tandem erase` waited until the box had returned or was stopped.
- **Cause.** A box that is down gets no entries, so it could not save a state from after the erasure. Nor may it [drop its copy](../erasing.md#a-box-that-is-down-and-answers).
- **Fix.** It fetches a snapshot from a member, as a joiner does, and replaces its copy if that lies beyond both the erasure and all that it has (`replication/repair/clean_copy.hpp`).
  It promises the snapshot's term first, or an earlier primary could take the new log for a copy of its own. No frame changes.
- **Cost.** Such a box is sent the whole state of each shard that an erasure concerns, one at a time in each lane, and loads it even where it was a spare.
- **Still so.** A box whose disk is stuck, or that reaches no member, cannot erase.
- **Test.** `ErasingBesideALaggard.*`.
