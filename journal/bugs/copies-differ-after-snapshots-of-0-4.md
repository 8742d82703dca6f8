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
- **Rejected.** `format_2::leave` could level all four. That was not built, because it also runs at each `Begin` that 0.5.0 to 0.6.0 logged. A copy that replayed one would then differ from a copy with a later snapshot, in a cluster that agrees today. The shard learns its protocol only after that `Begin`, so the levelling needs an event of its own.
- **Test.** `SnapshotsOf04.LeadToOneStateWhicheverACopyBeginsFrom`.
- **Since the old rules went,** 0.6.1 replays those logs for `tandem migrate`, and each copy saves its own result as a base. The test now compares the copies after that, and still finds two states of one shard.
- **Fix.** In the entry that raises its protocol to 11, each copy adds a hash of its saved state to its digests (`audit_shard`). A copy that differs is then fetched again like any other, with an alert, and copies that agree pay only for the hash.
  To load the primary's snapshot into every copy would cover the same, but would send every cluster's whole state over its links twice at the upgrade.
- **A wrong guess.** An unborn child was hashed too. Its parent's digests then replaced its own under the unchecked event, and 4 of 1,431 simulated seeds reported a difference between sound copies.
- **Where it ends.** The hash covers the tables, 20,000 keys and 20,000 processes, or 16 MiB, since the shard waits for it. The known differences lie all through a state. Until `tandem upgrade`, the copies still differ.
