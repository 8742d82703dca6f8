# Open: an erased process returns from an earlier backup, or from very old disks

- **Found by** a model that checked the limits which the manual admits.
- **How it shows.** A backup from before an erasure is restored into a new cluster, and the process runs again. Or three of a shard's disks go back past the last 256 erasures, and `tandem recover` goes on from them.
- **Why the first has no fix.** The restore reads only the backup, and may run after the first cluster is gone. That backup is the same whether or not an erasure followed, so the restore must do the same in both cases.
  Only something outside both could tell, such as a key for each process in a store that erasures can reach and that outlives the cluster. That would be a new service. A later backup into the same place does remove the process.
- **Options for the second, all reasoned.** The map could keep every hash, but each takes about 25 bytes in every version that etcd keeps, so 50,000 erasures would pass etcd's limit for a value.
  The process's shard could, but it is what goes back. Another shard could, but among five boxes it has the same disks.
- **Test.** `KnownBugEarlierBackup.BringsNoErasedProcessBack`.
