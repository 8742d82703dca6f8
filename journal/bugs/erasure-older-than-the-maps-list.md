# An erased process returned from disks older than the last 256 erasures

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** A process was erased, and then 300 others. Its shard's disks were put back from before all that, and after `tandem recover` the process ran with its data.
- **Cause.** A shard that is set back repeats the erasures that the map lists, and the map lists 256.
- **Fix.** From protocol 10 on, every box adds what its maps list to a ledger on its own disk. Each second it compares a digest with the coordinator's, and either fetches what it lacks.
  After a recovery, the reviving box first reads every serving box's ledger to the end. It then gives the shard the unlisted erasures in pages, which leave the shard's own latest erasure as it is, so that a later life of a name is still told from an earlier.
- **Rejected, by reasoning.** The map cannot keep all: 50,000 would pass etcd's limit for a value. Other shards may share the disks that went back, and would write the list again in each snapshot.
- **Cost.** On each box about 25 bytes of disk and 100 of memory for each erasure, for good. A cluster that has erased anything takes a quarter of a second longer to revive a shard.
- **Still so.** What the map had dropped before the upgrade is in no ledger. If every disk goes back, so does every ledger, as with [an earlier backup](erased-process-in-an-earlier-copy.md).
- **Tests.** `ErasuresAndRecoveries.AnErasureThatTheMapNoLongerLists*`, `ErasureLedgers.*` and `LedgerFile.*`.
