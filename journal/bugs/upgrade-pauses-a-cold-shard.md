# The upgrade stopped a shard of cold processes for half a minute

- **Found by** a model testing upgrades, before the release.
- **How it showed.** `tandem upgrade` met a shard with 40,000 processes on disk, where a read that had not been advised took 1 ms. The whole shard waited 27 s.
- **Cause.** After the upgrade, copies [compare their whole states](copies-differ-after-snapshots-of-0-4.md). That read 256 records in every entry, one by one. Inputs make entries faster than that, so they queued behind nearly the whole walk.
- **Fix.** Only a Tick takes a slice, of 64 records, and advises the disk of the next. A Tick is logged only once the one before has run, and the primary asks for one every 25 ms.
- **Cost.** The comparison takes about 40 s for 100,000 processes or keys of a shard. The command does not wait for it.

**Test.** `UnlikeAfterTheUpgrade.LevellingGoesNoFasterForABurstOfEntries`.
