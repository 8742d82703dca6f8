# An erased process returned from an earlier backup

- **Found by** a model that checked the limits which the manual admits.
- **How it shows.** A backup from before an erasure is restored into a new cluster, and the process runs again.
- **Fix.** [The place keeps a ledger](../guarded-erasures.md#restores), which `tandem erase` and later backups add to. The next point was once taken to rule out any fix, but it holds only for a backup that nothing can reach.
- **What no fix can reach.** Take two histories. In both, a backup is made and carried off, and the cluster is later destroyed. In one the process was erased in between, and in the other it was not.
  The restore reads the same bytes in both, and nothing else is left to ask. It must drop the process in the first, and must keep it in the second.
  Only something outside both could tell, such as a key for each process in a store that erasures can reach and that outlives the cluster. A backup would then be useless without that store. A later backup into the same place does remove the process.
- **Old disks** in a cluster that still has a later one [were mended](erasure-older-than-the-maps-list.md).
- **Test.** `EarlierBackup.*`.
