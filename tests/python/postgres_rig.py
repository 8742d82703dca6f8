"""A real PostgreSQL and the historian of examples/postgres."""
import glob
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import psycopg

from rig import SERVER_PORT, SOURCES, ClusterTest, Program, new_folder

PROGRAMS = max(glob.glob("/usr/lib/postgresql/*/bin"))
DATABASE = f"host=127.0.0.1 port={SERVER_PORT} user=tester dbname=postgres"


def query(text: str, database: str = DATABASE) -> list[Any]:
    with psycopg.connect(database, autocommit=True) as connection:
        cursor = connection.execute(text)
        return cursor.fetchall() if cursor.description else []


def rows(database: str = DATABASE) -> int:
    return int(query("SELECT count(*) FROM tandem_records", database)[0][0])


class HistorianTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        # PostgreSQL refuses to run as root.
        self.owner: dict[str, Any] = {"user": "postgres", "cwd": "/"} if os.geteuid() == 0 else {}
        self.data = self.owners_folder()
        subprocess.run([f"{PROGRAMS}/initdb", "--no-sync", "--auth=trust", "--username=tester", "--encoding=UTF8",
                        "--locale=C", self.data], check=True, stdout=subprocess.DEVNULL, **self.owner)
        self.start_database()

    def owners_folder(self) -> Path:
        folder = new_folder()
        if self.owner:
            folder.parent.chmod(0o711)
            subprocess.run(["chown", "postgres", folder], check=True)
        return folder

    def start_server(self, data: Path, port: int) -> Program:
        server = self.start([f"{PROGRAMS}/postgres", "-D", data, "-h", "127.0.0.1", "-p", port, "-k", ""], **self.owner)
        self.addCleanup(server.stop, signal.SIGQUIT)
        server.wait_for("ready to accept")
        return server

    def start_database(self) -> None:
        self.server = self.start_server(self.data, SERVER_PORT)

    def start_historian(self, prefix: str = "tally/", *options: str, database: str = DATABASE) -> Program:
        return self.start([sys.executable, SOURCES / "examples/postgres/historian.py", self.cluster.file,
                           database, "--prefix", prefix, *options])
