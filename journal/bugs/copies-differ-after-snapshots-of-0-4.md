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
- **Not chosen.** `format_2::leave` could level all four. But it also ran at each `Begin` that 0.5.0 to 0.6.0 logged, so a copy that replayed one would differ from a copy with a later snapshot, in a cluster that agrees today.
  Having every other copy load the primary's snapshot at the upgrade would send every cluster's whole state over its links twice.
- **Fix.** From the entry that raises its protocol to 12, each copy adds a hash of all that it would save to its digests: first its tables, and then up to 64 records or 256 KiB [in each Tick](upgrade-pauses-a-cold-shard.md). One that differs is fetched again like any other, with an alert. So this also covers differences that nobody has found.
  Between `tandem migrate` and `tandem upgrade` the copies still differ, since protocol 10 must replay as 0.6.1 does.
- **It had been tried, and taken out for a wrong reason** (`2ce8a7c7`). The test failed in 7 of 24 runs, and no log showed a repair, so we took the hash for useless. But alerts go to the status and not to the log. And the test also compared the superseded snapshot that a repaired copy still has on its disk, and stopped the cluster before all repairs had ended.
  It now waits for the alerts, and compares the snapshots that the boxes would begin from.
- **A wrong guess in that trial.** An unborn child was hashed too. Its parent's digests then replaced its own under the unchecked event, and 4 of 1,431 simulated seeds reported a difference between sound copies.
  That trial also hashed only a shard's first 16 MiB, all in one entry.
- **Tests.** `SnapshotsOf04.*`, and `*AfterTheUpgrade.Levelling*` for a shard of many slices.
