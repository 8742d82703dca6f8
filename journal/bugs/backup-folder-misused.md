# A backup went to a local folder named `s3:`, or deleted what a restore was reading

- **Found by** a model that built a power plant on 0.5.1, and by reading each pair of commands that can share a folder.
- **How it showed.** `tandem backup --to s3://plant/grid` reported success and wrote `./s3:/plant/grid`. By the code, a backup that ended during a restore deleted that restore's packs, and the new cluster stayed held for a backup that no longer existed.
- **Cause.** Any text is a valid path. Backups locked the folder, and restores did not.
- **Fix.** Every option that takes a path refuses a URL, `host:path` and `user@host:path`. A colon before a digit passes, as in `grid-08:00`. A restore takes a shared lock. A backup also checks that all its files exist before it replaces the manifest, since NFS does not pass a folder's lock on.
- **Test.** `Arguments.AnAddressIsNotTakenForALocalPath` and `BackupFolder.*`.

Letting both commands run, with the backup leaving the old packs behind, was weighed. An interrupted restore could then not be run again, and an erased process would outlast the next backup.
A lock on a file would work over NFS, but `cp -al`, which the manual advises, would make every copy share it.
