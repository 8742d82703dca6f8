# The historian keeps nothing in its session

**Problem.** Behind PgBouncer, two historians shared one session, so both had the session's lock and both wrote every record. `synchronous_commit` and psycopg's prepared statements lived in the session too.
Apart from that, the historian acknowledged at the commit, so a failover to a standby that lagged lost records in silence.

| Option (reasoned) | Verdict |
|---|---|
| Detect a pooler, and refuse | No test for one is sure, and large sites give no other way in |
| A transaction that compares the position, and then copies | Right, but a historian that freezes in it holds the row's lock. Row-level security forbids `COPY`, and pooling by statement forbids the transaction |
| **One statement that compares and moves the position, and inserts from arrays** | Chosen. It needs no lock between statements, so a take-over waits for no keepalive |

It still takes the old lock, for that one statement. A historian of 0.5 compares nothing, and may be running beside it during an upgrade.

**Standbys.** The historian acknowledges a position once every standby has the log up to there. It reads the position and the log's end in one statement, and does not trust its own memory of what it wrote:
a pooler can fail over beneath an open connection. A standby with no slot vanishes from the database's views when it is cut off, which is just when it matters, so the historian remembers how many it has seen.
Waiting without end was rejected, since a retired standby would fill the quota and stop the processes. Delaying every acknowledgement by a fixed time was too, since it takes quota from sites with no standby.

What that cannot prevent is now at least seen. The consumer's stream [tells of the gap](consumers-that-skip.md), and the historian stops, because the old primary may still have the rows.
It stores the stream's starting position before any record, or a database that went back to being empty would look like a new one.

The speed of arrays against `COPY` was not measured.
