"""examples/postgres against a database that is run as large sites run one."""
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from postgres_rig import DATABASE, PROGRAMS, HistorianTest, query, rows
from rig import PATIENCE, SERVER_PORT, SOURCES, eventually, new_folder

SECOND_PORT = SERVER_PORT - 1
SECOND = f"{DATABASE} port={SECOND_PORT}"
TABLES = """
    CREATE SCHEMA plant;
    SET search_path = plant;
    CREATE TABLE tandem_positions (consumer text PRIMARY KEY, id text);
    CREATE TABLE tandem_records (place bigint GENERATED ALWAYS AS IDENTITY, at timestamptz DEFAULT now(),
        commits text DEFAULT current_setting('synchronous_commit'), delay text DEFAULT pg_sleep(0.01)::text,
        consumer text, process text, number bigint, type text, reset boolean, body jsonb) PARTITION BY RANGE (number);
    CREATE TABLE early PARTITION OF tandem_records FOR VALUES FROM (1) TO (101);
    ALTER TABLE tandem_records ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON tandem_records WITH CHECK (consumer = current_user);
    CREATE ROLE historian LOGIN;
    GRANT USAGE ON SCHEMA plant TO historian;
    GRANT INSERT ON tandem_records TO historian;
    GRANT SELECT, INSERT, UPDATE ON tandem_positions TO historian;
    ALTER ROLE historian SET synchronous_commit = off;
    ALTER ROLE historian SET statement_timeout = 500;
    ALTER ROLE tester SET search_path = plant"""


class Sites(HistorianTest):
    boxes = 3

    def add(self, count: int, name: str = "tally/a") -> None:
        self.client.send_many([(name, "Add", {"amount": 1})] * count)

    def has_each_once(self, count: int, database: str = DATABASE) -> None:
        eventually(lambda: rows(database) >= count)
        self.assertEqual(query("SELECT number FROM tandem_records ORDER BY place", database),
                         [(number,) for number in range(1, count + 1)])

    def copy_database(self, *options: str) -> Path:
        folder = self.owners_folder()
        subprocess.run([f"{PROGRAMS}/pg_basebackup", "--no-sync", "--checkpoint=fast", "--wal-method=fetch",
                        "-d", DATABASE, "-D", folder, *options], check=True, **self.owner)
        return folder

    def test_two_behind_a_pooler_write_each_record_once_and_neither_waits_for_a_frozen_one(self) -> None:
        settings = self.owners_folder() / "pgbouncer.ini"
        settings.write_text(f"[databases]\npostgres = {DATABASE}\n[pgbouncer]\nlisten_addr = 127.0.0.1\n"
                            f"listen_port = {SECOND_PORT}\nunix_socket_dir =\nauth_type = any\npool_mode = statement\n"
                            "server_round_robin = 1\n")
        self.start(["/usr/sbin/pgbouncer", settings], **self.owner).wait_for("process up")
        historians = [self.start_historian(database=SECOND) for _ in range(2)]
        for historian in historians:
            historian.wait_for("writing from")
        for count in range(1, 21):  # A driver prepares a statement that it has run five times.
            self.add(1)
            self.has_each_once(count)
        for count, historian in enumerate(historians, 21):
            historian.process.send_signal(signal.SIGSTOP)
            self.add(1)
            self.has_each_once(count)
            historian.process.send_signal(signal.SIGCONT)
            self.assertNotIn("no database", historian.log())

    def test_a_failover_to_a_standby_that_lags_loses_nothing(self) -> None:
        self.fail_over_to_a_standby_that_was_away(lambda: None)

    def test_an_archivers_slot_does_not_stand_in_for_a_standby(self) -> None:
        def start_archiver() -> None:
            query("SELECT pg_create_physical_replication_slot('archive')")
            self.start([f"{PROGRAMS}/pg_receivewal", "-d", DATABASE, "--slot", "archive", "-D", new_folder()])
            eventually(lambda: query("SELECT active FROM pg_replication_slots") == [(True,)])
        self.fail_over_to_a_standby_that_was_away(start_archiver)

    def test_a_new_standby_does_not_stand_in_for_one_that_is_away(self) -> None:
        def start_another() -> None:
            self.start_server(self.copy_database("--write-recovery-conf"), SECOND_PORT - 1).wait_for("streaming")
        self.fail_over_to_a_standby_that_was_away(start_another)

    def test_waits_for_a_standby_that_follows_another(self) -> None:
        near = self.start_server(self.copy_database("--write-recovery-conf"), SECOND_PORT)
        near.wait_for("started streaming")
        query("SELECT pg_create_physical_replication_slot('far', true)", SECOND)
        self.start_historian(database=f"{DATABASE} host=127.0.0.1,127.0.0.1 port={SERVER_PORT},{SECOND_PORT}") \
            .wait_for("writing from")
        for count in range(1, 6):
            self.add(1)
            self.has_each_once(count)
            eventually(lambda: rows(SECOND) == count)
        self.assertEqual(self.backlog(), 5)
        query("SELECT pg_replication_slot_advance('far', pg_last_wal_replay_lsn())", SECOND)
        eventually(lambda: self.backlog() < 5)

    def fail_over_to_a_standby_that_was_away(self, meanwhile: Callable[[], None]) -> None:
        copy = self.copy_database("--write-recovery-conf")
        standby = self.start_server(copy, SECOND_PORT)
        standby.wait_for("started streaming")
        both = f"{DATABASE} host=127.0.0.1,127.0.0.1 port={SECOND_PORT},{SERVER_PORT}"
        self.start_historian(database=both).wait_for("writing from")
        self.add(2)
        eventually(lambda: self.backlog() == 0)
        standby.stop(signal.SIGINT)
        meanwhile()
        for count in range(3, 6):
            self.add(1)
            self.has_each_once(count)
        self.server.stop(signal.SIGQUIT)
        self.start_server(copy, SECOND_PORT)
        query("SELECT pg_promote()", SECOND)
        self.add(1)
        self.has_each_once(6, SECOND)

    def test_waits_for_a_standby_for_as_long_as_the_quota_has_room(self) -> None:
        query("SELECT pg_create_physical_replication_slot('away', true)")
        program = "import standbys, historian; standbys.USUAL_WAIT = 0; historian.main()"
        historian = self.start([sys.executable, "-c", program, self.cluster.file, DATABASE],
                               cwd=SOURCES / "examples/postgres")
        historian.wait_for("writing from")
        for count in range(1, 4):  # Before each write, it has acknowledged what it will of the last.
            self.add(1)
            self.has_each_once(count)
        self.assertEqual(self.backlog(), 3)
        self.cluster.command("consumer", "set", "historian", "--prefix", "", "--quota", 1)
        historian.wait_for("a failover may lose them")
        eventually(lambda: self.backlog() == 0)

    def test_waits_for_no_backup_archiver_or_logical_subscriber(self) -> None:
        query("ALTER SYSTEM SET wal_level = logical")
        self.server.stop(signal.SIGINT)
        self.start_database()
        query("CREATE ROLE plain LOGIN; GRANT ALL ON SCHEMA public TO plain")
        for count, role in enumerate(("plain", "tester")):
            historian = self.start_historian(database=f"{DATABASE} user={role}")
            historian.wait_for("writing from")
            # A role that sees what a sender does needs no name to go by.
            source = ["-d", DATABASE + (" application_name=nightly" if role == "tester" else "")]
            senders = [self.start([f"{PROGRAMS}/{program}", *source, *options]) for program, *options in (
                ("pg_basebackup", "--checkpoint=fast", "--max-rate=32k", "-Xnone", "-D", new_folder()),
                ("pg_receivewal", "--status-interval=1", "-D", new_folder()),
                ("pg_recvlogical", "--create-slot", "--slot", role, "--start", "-f", "/dev/null"))]
            eventually(lambda: query("SELECT count(*) FROM pg_stat_replication") == [(3,)])
            self.add(1)
            eventually(lambda: self.backlog() == 0)
            for sender in senders:
                sender.stop()
            eventually(lambda: not query("SELECT 1 FROM pg_stat_replication"))
            self.add(1)
            eventually(lambda: self.backlog() == 0)
            self.has_each_once(2 * count + 2)
            historian.stop()

    def test_stops_rather_than_leave_a_gap_in_a_database_that_went_back(self) -> None:
        historian = self.start_historian()
        historian.wait_for("writing from")
        copy = self.copy_database()
        self.add(2)
        eventually(lambda: self.backlog() == 0)
        self.server.stop(signal.SIGQUIT)
        self.start_server(copy, SERVER_PORT)
        self.add(1)
        self.assertEqual(historian.process.wait(PATIENCE), 1)
        historian.wait_for("--accept-gap")
        self.start_historian("tally/", "--accept-gap")
        eventually(lambda: query("SELECT number FROM tandem_records") == [(3,)])

    def test_writes_to_a_sites_own_tables_with_few_rights(self) -> None:
        query("CREATE DATABASE old ENCODING 'LATIN1' TEMPLATE template0")
        database = DATABASE + " dbname=old"
        query(TABLES, database)
        self.client.consume("historian", "tally/")
        self.add(101, "tally/Łódź\0")
        query("ALTER ROLE historian SET default_transaction_read_only = on")
        historian = self.start_historian("tally/", "--schema", "plant",
                                         database=database + " user=historian target_session_attrs=any")
        historian.wait_for("read-only")
        query("ALTER ROLE historian RESET default_transaction_read_only")
        historian.wait_for("statement timeout")
        historian.wait_for("no partition")
        query("CREATE TABLE late PARTITION OF tandem_records DEFAULT", database)
        self.has_each_once(101, database)
        self.assertEqual(query("SELECT DISTINCT process, commits FROM tandem_records", database),
                         [(r"tally/\u0141ód\u017a\u2400", "on")])
