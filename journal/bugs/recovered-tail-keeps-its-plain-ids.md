# After `recover`, one plain id stands for two records

**Closed in protocol 11** by [branches](../branches.md), which give the tail new plain ids. The rest is about protocol 10.

- **Found by** a model testing the core. 0.6.0 has it too.
- **How it showed.** A primary was cut off, and logged an input that made a process's record 2. The others gave that number to another record, which readers saw, and then lost their disks. After `recover`, a reader of the process that resumed from plain id 2 got no `reset`, and never saw the surviving record.
  A reader with eras that had also seen a record 3 was reset only to 2.
- **Cause.** `Forked` follows the surviving copy's uncommitted tail, so the tail's records keep the old offset. And for a reader who is beyond the end of an era, `find_fork` takes all of that era for shared, even if the reader's own era is unknown.
- **Why it is open.** No fix was built. As with [a consumer's records](recovered-tail-is-skipped.md), the survivor cannot tell which of its last records the others had. New plain ids for all of them would make devices take commands twice in the usual case, where the others had them.
  `find_fork` could go back to the start of the era, but it cannot tell a recovery from a restore, after which the end of the era is exact (`Eras.ShowWhereAReadersHistoryLeftTheOutputs`).
- **Tests.** `RecoveredOutput.*`.
