# An archiver's slot stood in for a standby that was away

- **Found by** a model testing the bridges.
- **How it showed.** A standby with no slot was away, and `pg_receivewal --slot` started. The historian acknowledged 10 records, which a failover then lost.
- **Cause.** The historian misses a standby by a fall in the count of standbys and slots, which the new slot made up for. Since [an earlier fix](historian-waits-for-a-backup.md), an archiver holds nothing back either.
- **Fix.** It also counts the connected standbys, and those with no slot, and waits if any of the three counts falls.
  To leave an archiver's slot out of the one count would not do: while it is idle, it looks like a standby's.
- **Cost.** A standby that is given a slot is waited for like a retired one, unless the historian is restarted.
- **A new standby with no slot stood in too.** Counting those for each name and address left out a new one that had both. The database shows nothing else that outlasts a connection, so each connection now counts by itself.
  That holds records back after every restart of a standby with no slot, as for a retired one, until the wait ends or the historian is restarted.
- **Test.** `test_an_archivers_slot_does_not_stand_in_for_a_standby` and `test_a_new_standby_does_not_stand_in...` in `tests/python/test_postgres_sites.py`.
