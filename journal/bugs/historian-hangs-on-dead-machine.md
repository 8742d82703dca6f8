# The historian hung for two hours when a machine died

A model testing the clients and connectors found it. After a power cut of the first historian's machine, the second never got the lock. After one of the database's, the historian wrote nothing more.

**Cause.** Only the system's default keepalive watched the connection.

**Fix.** Both ends probe after 10 s, and give up after 25 s.

**Test.** `test_postgres.py` checks the timers of both sockets.
