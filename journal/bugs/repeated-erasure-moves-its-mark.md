# Open: an erasure that is repeated under its key ends a later life at a recovery

- **Found by** a model testing erasures.
- **How it shows.** A process is erased and begins again. The request is repeated with its key, and rightly does nothing. `tandem recover` then goes on from a copy from between the two, and the new life is erased.
- **Cause.** The shard answers a repeat with its present position, which the map takes for the erasure's.
- **Not tried.** The key would have to keep the first shard and position, and the answer carry both. Listing no repeat at all is wrong, since the first request may have failed before it reached the map.
- **Test.** `KnownBugRepeatedErasure.*`.
