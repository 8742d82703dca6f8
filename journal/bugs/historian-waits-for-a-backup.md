# The historian took a base backup for a standby

- **Found by** a model that tried the faults which other systems' users have reported.
- **How it showed.** After `pg_basebackup` of a database with no standby, acknowledgements stopped. With a quota of 64 MiB, a process took no input after 1.6 MB.
- **Cause.** It counted every sender of the database's log, and waited 600 s for one that had gone.
- **Fix.** It leaves out a sender that is connected to a database, as a logical subscriber is, one that sends a backup, and one that writes the log without replaying it. Most roles cannot see the last two, so it also goes by the names that such programs give themselves.
  Any other sender still counts, since to overlook a standby loses rows in a failover.
- **Cost.** A role without `pg_read_all_stats` still waits for a backup that has been given another name, and any role for a lasting slot that nobody uses.
- **Test.** `test_waits_for_no_backup_archiver_or_logical_subscriber` in `tests/python/test_postgres_sites.py`.
