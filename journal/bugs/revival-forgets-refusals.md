# After a recovery, refusals that were to be kept never came

- **Found by** two models, which tested the operator's tools and the gateway.
- **How it showed.** One shard lost all its copies. It then kept no refusals, and reading them got 404. In a restored cluster, even a queue that was made afterwards gave 4 refusals of 20, with no error.
- **Cause.** The reviver copied what `ListConsumers` shows, which leaves out the hidden queues. And the count of restores, which lies above the time in every stamp, came back only to the consumers that existed. A later queue began far below the other shards' stamps, and a reading stops at the lowest shard's.
- **Fix.** The reviver also copies the queues, and deletes those that were deleted since. `RaiseStamps` gives the count to the shard's era, from which every later consumer, erasure's mark and branch takes it. A reading that finds a shard more than a second behind asks again and tells it the highest stamp, which also mends a cluster that 0.7.0 has recovered.
- **Elsewhere.** The id of a page of refusals named no history, so one from before a restore could drop refusals that nobody had read. It now names its issuer, and gets 409.
- **Cost.** Two requests and the longer id wait behind protocol 12. Before the upgrade, a recovery still loses the queue, and its producer must `PUT` it again.

**Tests.** `EmptiedShard.GetsTheQueuesOfRefusalsAndTheCountOfRestores`, `ReturningReaders.WhoStoreNoIdAreToldOfWhatARestoreMayRepeat`.
