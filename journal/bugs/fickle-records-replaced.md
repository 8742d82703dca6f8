# The released records of a handler that was not deterministic could be replaced

The model that wrote [the handling of copies that differ](../one-process-pays.md) recorded it. After a failover, or when the backups outvoted the primary, a reader found other records under numbers that it had seen.

**Cause.** A record left once its event was on three disks, and each copy made its own by running the handler.

**Fix.** [Records and replies are logged before they leave.](../transcripts.md) A difference that lies only in a rarely used state can still go [unaudited](../digests.md) for long.

**Test.** `Transcripts.AFickleHandlersReleasedRecordStands` in `tests/runtime`.
