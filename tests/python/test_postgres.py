"""examples/postgres against a real PostgreSQL."""
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from typing import Any

import psycopg

from postgres_rig import DATABASE, HistorianTest, query, rows
from rig import PATIENCE, SERVER_PORT, eventually, in_background, take

NAMES = [f"tally/{key}" for key in range(30)]


def keepalive_timers() -> list[float]:
    """For each end of each idle connection to the database, in how many seconds it will probe the other."""
    with open("/proc/net/tcp") as table:
        sockets = [line.split() for line in table]
    port, keepalive = f":{SERVER_PORT:04X}", "02:"
    return [int(timer.removeprefix(keepalive), 16) / os.sysconf("SC_CLK_TCK")
            for _, near, far, _, _, timer, *_ in sockets
            if (near.endswith(port) or far.endswith(port)) and timer.startswith(keepalive)]


class Historian(HistorianTest):
    def test_each_record_is_written_once_whatever_is_killed(self) -> None:
        historian = self.start_historian()
        historian.wait_for("writing from")
        is_done = threading.Event()

        def inputs() -> Iterator[tuple[str, str, Any]]:
            while not is_done.is_set():
                yield from ((name, "Add", {"amount": 1}) for name in NAMES)
                time.sleep(0.01)

        def make_progress() -> None:
            before = rows()
            eventually(lambda: rows() > before + 100)

        sending = in_background(lambda: self.client.send_many(inputs()))
        dice = random.Random(1)
        for box in range(5):  # One of them serves the historian.
            standby = self.start_historian()
            self.cluster.kill(f"b{box}")
            make_progress()
            time.sleep(dice.random() / 20)
            historian.stop()
            historian = standby
            make_progress()
            self.cluster.revive()
        self.server.stop(signal.SIGQUIT)  # As in a crash.
        self.start_database()
        make_progress()
        is_done.set()

        count = sending.result(PATIENCE)
        eventually(lambda: rows() >= count)
        written = query("SELECT process, number, (body->>'total')::int FROM tandem_records ORDER BY process, place")
        numbers = range(1, count // len(NAMES) + 1)
        self.assertEqual(written, [(name, number, number) for name in sorted(NAMES) for number in numbers])

    def test_keeps_records_from_a_first_start_with_no_database_and_refuses_another_prefix(self) -> None:
        self.server.stop(signal.SIGINT)
        historian = self.start_historian("tally/a")
        historian.wait_for("no database")
        self.client.send("tally/a", "Add", {"amount": 1})
        self.start_database()
        historian.wait_for("writing from")
        eventually(lambda: rows() == 1)
        eventually(lambda: sum(seconds <= 10 for seconds in keepalive_timers()) == 2)

        historian.stop()
        self.start_historian("tally/").wait_for("another prefix")

    def test_a_commit_that_was_never_acknowledged_is_not_written_again(self) -> None:
        historian = self.start_historian()
        historian.wait_for("writing from")
        with psycopg.connect(DATABASE) as blocker:
            blocker.execute("LOCK TABLE tandem_positions")
            self.client.send("tally/a\0", "Note", {"text": "\0\t\\ü"})
            eventually(lambda: query("SELECT 1 FROM pg_locks WHERE NOT granted"))
            self.cluster.black_out()
        eventually(lambda: rows() == 1)
        historian.stop()

        self.cluster.start()
        historian = self.start_historian()
        historian.wait_for("writing from")
        historian.stop()
        self.client.send("tally/a\0", "Note", {"text": "last"})
        with self.client.consume("historian") as unacknowledged:
            self.assertEqual(take(unacknowledged, 1)[0].number, 2)
        self.start_historian()
        eventually(lambda: rows() >= 2)
        self.assertEqual(query("SELECT process, number, body FROM tandem_records ORDER BY place"),
                         [("tally/a\N{SYMBOL FOR NULL}", 1, {"text": "\0\t\\ü"}),
                          ("tally/a\N{SYMBOL FOR NULL}", 2, {"text": "last"})])
