# A reader with a plain id got no `reset` after every data folder was put back from a copy

- **Found by** a model that tried the limits which the manual admits.
- **How it showed.** A reader had seen a total of 101 as record 2. The folders went back to record 1, and two more inputs came. It resumed after 2, and got a total of 11 as record 3.
- **Cause.** Only a restore or a recovery made [plain ids](../plain-ids.md) jump, and a start from copies was taken for the end of a blackout.
- **A wrong proof.** The bug was first left open because the copies equal the disks of a blackout bit for bit. That holds for the files' contents, but not for their inodes.
- **Fix.** The file `stamp` in a data folder holds its own inode and time of birth. A box whose stamp does not fit says so with each vote for a founding, until it has been admitted, and only then stamps the folder anew.
  If all voters say so, the founding notes each shard's next epoch. The first primary from there on logs `Forked`, as after a recovery.
  It does not set the map's `forked`, which would tell clients that an operator has accepted the loss, so that witnesses were no longer turned away.

| Other options, which were reasoned | Why not |
|---|---|
| Jump at every blackout | Programs count on consecutive ids through a blackout |
| Jump once a witness has shown the loss | Records that came before the witness would share ids with undone ones |
| Jump if any box, or most, have a copy | One sound disk can bring back all, and then nothing was lost |
| Go by the file's time of last change | `chown -R` moves that, and some platforms run it at every mount |

- **What was missed.** A model testing this fix found that a consumer's reader got no `reset`. Its ids now change with such a start, as with a recovery.
- **Cost.** A new frame and a field of the map, from protocol 10 on. Moving all of a stopped cluster's folders to other file systems makes ids jump too, and gives consumers' readers a `reset` that keeps their place.
- **Where it ends.** An image of a file system keeps inodes, and so does writing a copy over the existing files. For an image the first proof holds.
- **Test.** `PlainReader.IsResetAfterEveryDiskWentBack`, `Seats.NumbersComeAgainOnlyIfEveryBoxHasJustStartedFromACopy`, `BacklogReaderTest.IsResetByAStart*`.
