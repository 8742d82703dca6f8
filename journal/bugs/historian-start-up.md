# The historian lost records or stalled because of how it started

A model testing the clients and connectors found it. Started with a wider `--prefix`, it silently kept the old one. Started for the first time while the database was away, it kept nothing. Killed during a commit, it never acknowledged that batch, which could leave a small quota full.

**Cause.** It made the consumer only after reading the database, and only if that had no position. It acknowledged only after a new record.

**Fix.** At each start it acknowledges the stored position and repeats the `PUT`, which refuses another prefix. While the database is away it makes the consumer anyway. So a consumer that was deleted is made again if the database is also away at the next start.

**Test.** The last two cases of `test_postgres.py`.
