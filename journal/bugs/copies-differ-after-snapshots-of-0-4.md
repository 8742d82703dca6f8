# Copies differ after beginning from different snapshots of 0.4.0

- **Found by** a model testing upgrades. 0.6.0 has it too.
- **How it shows.** A cluster of 0.4.0 with snapshots was stopped, and started with this version. Four or five of six shards raised "the copies of shard N have different states after the same entries". Every state that clients read was right.
- **Cause.** Replaying an entry of format 2 keeps more than a snapshot of format 2 holds, so a copy's state depends on where its snapshot lies. Replaying the same logs from each snapshot, and comparing the saved bytes, showed four differences:

  | | From an entry | From a snapshot |
  |---|---|---|
  | A producer's replies | Each one | Only the latest |
  | The time of a reply | The entry's | The snapshot's |
  | The process of an idempotency key | Its hash | Zero |
  | The shard's unserved time | The log's first entry adds all the time since 1970 | Zero |

- **Not ruled out.** There may be more, since only the first records that differed were read. The alert came only with a busy ring of messages and timers. That ring may add a difference, or only bring on the checkpoint that compares the copies.
- **Open.** `format_2::leave` could level all four. That was not built, because it also runs at each `Begin` that 0.5.0 to 0.6.0 logged. A copy that replayed one would then differ from a copy with a later snapshot, in a cluster that agrees today. The shard learns its protocol only after that `Begin`, so the levelling needs an event of its own.
- **Test.** `KnownBugSnapshotsOf04.LeadToOneStateWhicheverACopyBeginsFrom`.
- **Since the old rules went,** 0.6.1 replays those logs for `tandem migrate`, and each copy saves its own result as a base. The test now compares the copies after that, and still finds two states of one shard.
  One cure is for every other copy to load the primary's snapshot at the upgrade, but that sends every cluster's whole state over its links twice. Restoring a backup should level them too, since it reads one copy.
- **Tried, and taken out** (`2ce8a7c7` has the code). In the entry that raised its protocol to 11, each copy added a hash of its saved state to its digests, so that one which differed would be fetched again like any other.
  With an upgrade added to the test, the copies' bases still differed in 7 of 24 runs, and in 1 of 12 with two seconds' wait after the upgrade. No run was seen to log a difference or a repair, so the hash is not shown to have done anything, and why is not known.
  Look first at whether the note with that digest is logged before the upgrade's erasure, and at what the passing runs have in common.
- **A wrong guess in that trial.** An unborn child was hashed too. Its parent's digests then replaced its own under the unchecked event, and 4 of 1,431 simulated seeds reported a difference between sound copies.
