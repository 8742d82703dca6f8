"""The historian's two tables. Each step is one statement that relies on nothing in its session, as a pooler needs."""
import json
import os
import re
from collections import Counter
from contextlib import suppress
from typing import Any, NamedTuple

import psycopg
from psycopg import errors, sql
from psycopg.conninfo import conninfo_to_dict, make_conninfo

import tandem

COLUMNS = {
    "positions": "consumer text PRIMARY KEY, id text",
    "records": """
        place bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        consumer text NOT NULL,
        process text NOT NULL,
        number bigint NOT NULL,
        type text NOT NULL,
        reset boolean NOT NULL,  -- A restore or a recovery came just before this record, so numbers may come again.
        body json NOT NULL  -- Not jsonb, which refuses a string with a zero byte.
    """}

# The records are added only if the position is still the one that they follow, so any number of historians can try.
# The cluster forgets what is acknowledged, so the commit must wait for the disks. A historian of 0.5 compares no
# position, but holds that lock for as long as it runs.
WRITE = """
    WITH ready AS (
        SELECT pg_advisory_xact_lock(hashtext('tandem_positions'), hashtext(%(consumer)s)),
               CASE WHEN current_setting('synchronous_commit') <> 'remote_apply'
                    THEN set_config('synchronous_commit', 'on', true) END
    ), moved AS (
        UPDATE {positions} SET id = %(last)s FROM ready
        WHERE consumer = %(consumer)s AND id IS NOT DISTINCT FROM %(after)s RETURNING 1
    ), added AS (
        INSERT INTO {records} (consumer, process, number, type, reset, body)
        SELECT %(consumer)s, process, number, type, reset, body::json
        FROM moved, unnest(%(process)b::text[], %(number)b::bigint[], %(type)b::text[], %(reset)b::boolean[],
                           %(body)b::text[]) WITH ORDINALITY AS batch (process, number, type, reset, body, nth)
        ORDER BY nth
    )
    SELECT count(*) FROM moved"""

# Every role sees that a sender is connected, and how far a slot is. Only some see how far one with no slot is, and
# whether it replays the log. A backup, an archiver or a logical subscriber never becomes the primary. A sender that has
# yet to show what it is holds records back, but is not missed when it goes.
SENDERS = """
    WITH senders AS (
        SELECT flush_lsn, restart_lsn, coalesce(NOT temporary, false) AS has_lasting_slot, pid,
               pid IS NULL OR state IS NULL OR replay_lsn IS NOT NULL AS has_shown,
               coalesce(pid IN (SELECT pid FROM pg_stat_activity WHERE datid IS NOT NULL) OR replay_lsn IS NULL AND (
                   state = 'backup' OR write_lsn IS NOT NULL OR application_name = ANY(%(copiers)s)), false) AS copies
        FROM pg_stat_replication
        FULL JOIN (SELECT * FROM pg_replication_slots WHERE slot_type = 'physical') AS slots ON active_pid = pid
        WHERE NOT (pid IS NULL AND temporary))
    SELECT ARRAY(SELECT coalesce(flush_lsn, restart_lsn, '0/0') - '0/0' FROM senders WHERE NOT copies),
           ARRAY(SELECT 'any' FROM senders WHERE has_shown AND NOT copies OR has_lasting_slot
                 UNION ALL SELECT 'connected' FROM senders WHERE has_shown AND NOT copies AND pid IS NOT NULL
                 UNION ALL SELECT pid::text FROM senders WHERE has_shown AND NOT copies AND NOT has_lasting_slot)"""
PROGRESS = SENDERS + """,
           (SELECT id FROM {positions} WHERE consumer = %(consumer)s), pg_current_wal_flush_lsn() - '0/0'"""
# The names that such programs give themselves, which every role sees.
COPIERS = ["pg_basebackup", "pg_receivewal", "barman_streaming_backup", "barman_receive_wal"]

# A machine that dies closes no connection. With these, each end gives the other up after 25 s, and not after two hours.
KEEPALIVES = {"keepalives_idle": 10, "keepalives_interval": 5, "keepalives_count": 3, "tcp_user_timeout": 25_000}
DEFAULTS = {**KEEPALIVES, "connect_timeout": 10, "target_session_attrs": "read-write"}


class Progress(NamedTuple):
    position: str | None
    written: int  # A place in the database's log, at or past the commit that stored the position.
    standbys: list[int]  # How much of that log each has on disk, or 0 if that is unknown.
    # Of standbys and slots, of connected standbys, and of those with no slot for each connection. If any falls, a
    # standby may be away. With the first alone, an archiver's new slot or a new standby would stand in for it.
    counts: Counter[str]


def connect(conninfo: str, encoding: str) -> psycopg.Connection[Any]:
    settings: dict[str, Any] = {**DEFAULTS, **conninfo_to_dict(conninfo), "client_encoding": encoding}
    return psycopg.connect(autocommit=True, prepare_threshold=None, **settings)


def each_host_of(conninfo: str) -> list[str]:
    """A connection string for each of its hosts, which takes a standby too."""
    given = conninfo_to_dict(conninfo)
    lists = {name: str(value).split(",") for name in ("host", "hostaddr", "port")
             if (value := given.get(name) or os.environ.get("PG" + name.upper()))}
    hosts: list[dict[str, Any]] = [{name: values[place % len(values)] for name, values in lists.items()}
                                   for place in range(max(map(len, lists.values()), default=1))]
    return list(dict.fromkeys(make_conninfo(conninfo, target_session_attrs="any", **host) for host in hosts))


class Database:
    def __init__(self, conninfo: str, schema: str | None, consumer: str) -> None:
        self.consumer = consumer
        self.tables = {name: sql.Identifier(*filter(None, [schema, "tandem_" + name])) for name in COLUMNS}
        self.connection = connect(conninfo, "UTF8")
        encoding = self.connection.info.parameter_status("server_encoding") or "UTF8"
        if encoding not in ("UTF8", "SQL_ASCII"):  # The connection then shows which letters the database can hold.
            self.connection.close()
            self.connection = connect(conninfo, encoding)

    def close(self) -> None:
        self.connection.close()

    def prepare(self) -> None:
        for name, value in KEEPALIVES.items():
            self._run("SELECT set_config(name, %(value)s, false) FROM pg_settings "
                      "WHERE name = %(name)s AND source = 'default'",
                      name="tcp_" + name.removeprefix("tcp_"), value=str(value))
        for name, table in self.tables.items():
            # Even with IF NOT EXISTS, a role would need the right to create, and two historians could collide.
            if self._run("SELECT to_regclass(%(table)s)", table=table.as_string(self.connection)) == [(None,)]:
                with suppress(errors.DuplicateTable, errors.DuplicateObject, errors.UniqueViolation):
                    self._run(f"CREATE TABLE {{{name}}} ({COLUMNS[name]})")
        if not self._run("SELECT 1 FROM {positions} WHERE consumer = %(consumer)s"):
            self._run("INSERT INTO {positions} (consumer) VALUES (%(consumer)s) ON CONFLICT DO NOTHING")

    def position(self) -> str | None:
        [(position,)] = self._run("SELECT max(id) FROM {positions} WHERE consumer = %(consumer)s")
        return None if position is None else str(position)

    def progress(self) -> Progress:
        try:
            [(standbys, counts, position, written)] = self._run(PROGRESS, copiers=COPIERS)
        except (errors.InsufficientPrivilege, psycopg.NotSupportedError):
            return Progress(self.position(), 1, [0], Counter(any=1))  # There may be a standby.
        return Progress(position, int(written), [int(each) for each in standbys], Counter(counts))

    def followers_of_a_standby(self) -> tuple[list[int], Counter[str]]:
        """The last two fields of a Progress. Both are empty if this is the primary."""
        for standbys, counts in self._run(SENDERS + " WHERE pg_is_in_recovery()", copiers=COPIERS):
            return [int(each) for each in standbys], Counter(counts)
        return [], Counter()

    def write(self, after: str | None, records: list[tandem.ConsumedRecord], last: str) -> bool:
        """Adds the records, and moves the position to `last`. False, with no change, if that was not at `after`."""
        return self._run(WRITE, after=after, last=last,
                         process=[self._as_text(each.process) for each in records],
                         number=[each.number for each in records],
                         type=[self._as_text(each.type or "") for each in records],
                         reset=[each.reset or each.perhaps_repeated for each in records],
                         body=[json.dumps(each.body) for each in records]) == [(1,)]

    def _as_text(self, name: str) -> str:
        name = name.replace("\0", "\N{SYMBOL FOR NULL}")  # No text can hold a zero byte.
        if (name.isascii() and "\\" not in name) or (encoding := self.connection.info.encoding) == "utf-8":
            return name
        unambiguous = re.sub(r"\\(?=[xuU][0-9a-f]{2})", r"\\x5c", name)
        return unambiguous.encode(encoding, "backslashreplace").decode(encoding)

    def _run(self, statement: str, **values: object) -> list[Any]:
        query = sql.SQL(statement).format(**self.tables)
        cursor = self.connection.execute(query, {"consumer": self.consumer, **values} if "%(" in statement else None)
        return cursor.fetchall() if cursor.description else []
