# A bucket with versions kept what had been erased

- **Found by** a model testing buckets.
- **How it showed.** A backup deleted its old series, and the manual said that an erased process was then gone. In a bucket with versions, every object was still there.
- **Cause.** There a plain `DELETE` only adds a marker.
- **Fix.** Deleting a series' folder also deletes every version under it. The series' mark of deletion goes afterwards, so a command that dies midway is finished by the next.
  The headers of its answers tell whether a bucket keeps versions, so other buckets need no new right. If the store denies it, the command names the folder that stays and goes on: an operator may have locked it on purpose, and a backup that failed for that would be worse.
  Series that 0.6.0 deleted have no mark left, so their versions stay until the operator deletes them.
- **Test.** `RealBucket.KeepsNoVersionOfWhatADeletedFolderHeld`, against SeaweedFS.
