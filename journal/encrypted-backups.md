# Encrypted backups

**Problem.** Whoever could read a backup's files had every process's state. `--key-file` now encrypts them. A command without it goes on working, because a backup that stops at an upgrade is the greater danger.

| Question | Choice, and what was rejected by reasoning |
|---|---|
| Where? | Below the formats: around the store for series, and in blocks of 64 KiB for a folder's packs. Writing encrypted folders as series would have been less code, but a later backup would then write the whole state again |
| Which nonces? | Random ones, under a key of its own for each name. That also keeps one part from standing in for another. Under one key, random nonces are safe for only 2^32 texts |
| Which salt? | A fixed one. Two commands may begin in an empty bucket at once, and have no lock by which to agree on one. It matters only for a passphrase, and the manual asks for a random key |
| Can a place change its key? | No. Old and new objects would lie side by side, and a wrong key would look like damage, which a backup mends by deleting |
| A key for each process, so that an erasure shreds old backups | No. It needs a store of millions of keys that must itself never be backed up. Changing the backup's key, and destroying the old one, does the same more slowly |

The services' headers were already sealed with AES-256-GCM, so both now use `io/config/cipher`.

## One bad object no longer stops the rest

- **Found by** a model that ran backups against MinIO and Garage.
- **Reading.** MinIO answers 503 for an object with a changed byte. The follower read that object before each cut, threw, and so never stored another. Treating every failed read as damage would begin a whole new series after each outage.
  So an object counts as damaged if it fails twice while the place's marker can be read. The same goes for a series that cannot be listed. In a folder, any error that concerns the file itself counts.
- **Deleting.** Garage gives version ids and cannot list versions. That failure ended each pruning at the same series, so erased data stayed for good. Every deletion is now a step of its own: all are tried, and the first failure is reported afterwards.
  A store that does not implement versions has none to delete.
- **Object Lock.** Such a bucket refuses a PUT that has no `Content-MD5`, so each now has one.
- **Tests.** `SeriesOfCuts.IsReplacedIfSomething*`, `SeriesOfCuts.AndEveryOtherObject*` and `BackupKeys.*`.
