# After a restore into fewer shards, the repeat of an erasure left the process's replies

- **Found by** a model testing erasures.
- **How it showed.** After a split, a keyed erasure got 503 because a neighbour of the process's shard was down. The cluster was backed up, and restored from 8 shards into 3 or 1. The repeat under the same key got 200, but the replies stayed in the boxes' files and in new backups. With one shard, a repeat of a keyed input was given the erased reply.
- **Cause.** The neighbour still had the split's copies of the process's keys, with their replies. Of two copies of a key, the restore kept the first, even if the second had been erased. It also gave the merged shard the erasure's key, so the repeat did nothing there.
- **Fix.** From protocol 10 on, a restore prefers the erased copy of a key. That is enough in the process's own shard, which has all of its keys. Any other shard carries an erasure out once more if its key came with a backup.
- **What that broke.** A model testing the fix found that the second erasure marked a neighbour's copies of a later life's keys as erased, and that a further restore then preferred those. A neighbour now only empties its copies, and an empty one never wins.
- **Rejected, by reasoning.** The own shard cannot drop every reply at a repeat, since a later life's must stay. Nor can it go by the keys' ages, which each shard counts in its own time of service.
- **Cost.** The first such repeat rewrites the consumers' backlogs in the other shards, as a new erasure does.
- **Where it ends.** A key lasts for a day of its shard's service. If it had expired in the own shard and not yet in the neighbour that was down, its reply stays until it expires in the restored cluster too.
- **Tests.** `ErasureBesideAStaleKey.*`.
