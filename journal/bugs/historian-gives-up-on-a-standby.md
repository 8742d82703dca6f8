# The historian gave up on a standby after ten minutes

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** A standby lagged for over 600 s, and the historian acknowledged rows that it lacked, though the quota was nearly empty. A failover would then lose them.
- **Cause.** The wait was a fixed time, where its only purpose is to keep the quota from filling.
- **Fix.** By default it waits on until the records fill three quarters of the quota. A time that is given with `--standby-wait` means what it did. The Python client's `backlog()` reads the figure, since a token with a prefix cannot read the status.
- **Cost.** A standby that is gone for good, or whose progress the role cannot see, now keeps that much backlog, which raises `TandemBacklogGrowing`.
- **Test.** `test_waits_for_a_standby_for_as_long_as_the_quota_has_room` in `tests/python/test_postgres_sites.py`.
