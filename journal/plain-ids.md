# Plain ids follow the clock after a restore

**Problem.** A browser's `EventSource` keeps one id, and an MQTT device keeps one number. A reader had seen records 1 to 3, a backup with one record was restored, and the process emitted
three more. The reader resumed after 3, and got only the last, with no `reset`. A device dropped the restored cluster's commands as repeats. [Eras](eras.md) cure this only for those who ask,
and that entry says that a plain number cannot be helped. That was wrong: it assumed that the id must equal the record's number.

All options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Ids with eras by default | Programs read an id as a number |
| Each era has its own range of ids | Ids would jump at every failover, and programs count on consecutive ones |
| The records' own numbers jump | The simplest, and it would also cover a client that stores `number` without `era`. But the manual promises that numbers come again, `records` counts by them, and an ended process keeps its last in 32 bits |
| Add 2^40 for each restore, counted in the state | Two restores of one backup get the same count |
| The same, counted in the backup's folder | The folder may be read-only, or a copy. Two backups have two counts |
| Add a random offset | Ids must rise, or a device drops the commands |
| **Add the microsecond of the restore or the recovery** | Chosen. The clock is the one counter that two restores share. It stays under 2^53 until the year 2255 |

A shard keeps only its present offset. An output notes a jump when it first emits under a new one, so jumps travel with the process through backups and splits. A list for each shard would not do:
a restored shard takes processes from several, which were recovered at different times. The jumps ride in the output's list of eras, with the top bit set, so no frame changed.
The gateway turns ids into numbers from the first answer, which costs one more commit for a reader that resumes behind the end in a restored cluster.

A recovery is logged by the first primary whose log ends before the map's `forked`, in the same entry as its `Begin`. A later request from the reviver would let a timer emit under the old offset first.
The shard then drops its subscriptions, so that no gateway passes on a record with ids that it learned before.

A consumer's record carries its offset, because the bridge must give a command the same number each time that it reads it, even from a backup's backlog.

**An id from another restore goes back to 0.** The first idea was to go back to this cluster's cut. That is wrong if the other restore was of an older backup: the reader then has other records below the cut too.
An id has no room to name its backup. The same mistake was in `find_fork` for readers with eras, and is mended there too.

**Where it ends.**

- Two histories share an id if a process emits more records than there are microseconds between their beginnings.
- If the second restore of a backup has a clock that is behind the first's, and finds [no note of it](bugs/second-restore-with-an-earlier-clock.md), readers are still reset, but devices drop commands. A clock behind that of the backed-up cluster is handled.
- [An output that has lost its records](bugs/an-erased-output-forgets-a-restore.md) keeps its jumps, but one that lost them before protocol 9 has no eras.
- When every disk is put back from an image, no restore or recovery takes place, so only eras show it. [Copied folders](bugs/plain-reader-after-copied-folders.md) are noticed.
