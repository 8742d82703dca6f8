# Open: the released records of a handler that is not deterministic can be replaced

The model that wrote [the handling of copies that differ](../one-process-pays.md) recorded it. After a failover, or when the backups outvote the primary, a reader finds other records under numbers that it has seen.
A difference that lies only in a rarely used state can also go [unaudited](../digests.md) for long.

**Cause.** A record leaves once its event is on three disks, and each copy makes its own by running the handler.

**Why it stays.** Holding every record until the backups have run its event and agreed would add their replay, up to 280 ms, to every output. A later replay from the disks could differ all the same.
Only logging the records closes it, which is another design. No fix was tried.

**Test.** `KnownBugRuntime.AFickleHandlersReleasedRecordStands` in `tests/runtime`.
