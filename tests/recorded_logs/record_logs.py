#!/usr/bin/env python3
"""Runs two clusters of this commit through all that a shard can log, and keeps their logs as VERSION.tar.xz.

Run it once for each release, at that release's commit, after building tandem, gamblers1, gamblers2 and extract_logs.
Then name the recording in recorded_logs_test.cpp. The archive holds no key or token.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Iterator

BOXES = range(3)


class Cluster:
    def __init__(self, program: Path, folder: Path, module: Path, shards: int, port: int) -> None:
        self._program, self._folder, self._port = program, folder, port
        self._hosts: dict[int, subprocess.Popen[bytes]] = {}
        self._numbers: Counter[str] = Counter()
        self.data = folder / "b0.data"
        self.tandem("init", "--dir", folder, "--nodes", 1, "--lanes", 1, "--shards", shards, "--module", module,
                    *(f"--box=b{box}=127.0.0.1:{port + 4 * box}" for box in BOXES))
        self._token = json.loads((folder / "cluster.json").read_text())["token"]

    def tandem(self, *words: object) -> None:
        subprocess.run([self._program, *map(str, words)], check=True, stdout=subprocess.DEVNULL,
                       env={**os.environ, "TANDEM_CLUSTER": str(self._folder / "cluster.json")})

    def start(self, *boxes: int) -> None:
        for box in boxes:
            stem = self._folder / f"b{box}"
            self._hosts[box] = subprocess.Popen(
                [self._program, "host", "--allow-volatile-data", "--config", f"{stem}.toml", "--data", f"{stem}.data"],
                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        self.tandem("status", "--wait")

    def kill(self, *boxes: int) -> None:
        for host in [self._hosts.pop(box) for box in boxes if box in self._hosts]:
            os.killpg(host.pid, signal.SIGKILL)
            host.wait()

    def pause(self, seconds: float, *boxes: int) -> None:
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for box in boxes:
                os.killpg(self._hosts[box].pid, number)
            time.sleep(seconds)
        self.tandem("status", "--wait")

    def open(self, method: str, path: str, body: str | None, headers: dict[str, str]) -> HTTPResponse:
        connection = HTTPConnection("127.0.0.1", self._port, timeout=40)
        connection.request(method, f"/v1/{path}", body, {"Authorization": f"Bearer {self._token}", **headers})
        return connection.getresponse()

    def call(self, method: str, path: str, body: object = None, key: str = "", may_refuse: bool = False) -> None:
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        with self.open(method, path, text, {"Idempotency-Key": key} if key else {}) as response:
            answer = response.read()
            if response.status != 200 and not may_refuse:
                raise RuntimeError(f"{method} {path}: {answer!r}")

    def send(self, *inputs: tuple[str, str, object]) -> None:
        """In one batch. An input with no type is a blank."""
        lines = []
        for process, kind, body in inputs:
            self._numbers[process] += 1
            content: dict[str, object] = {"type": kind, "body": body} if kind else {"blank": True}
            lines.append(json.dumps({"to": process, "producer": "croupier", "seq": self._numbers[process], **content}))
        self.open("POST", "inputs", "\n".join(lines), {"Accept": "application/x-ndjson;replies=immediate"}).read()

    def follow(self, path: str, count: int) -> list[str]:
        """The ids of a stream's first records, or of fewer if it ends."""
        ids: list[str] = []
        with suppress(OSError, HTTPException), self.open("GET", path, None, {}) as response:
            while len(ids) < count and (line := response.readline().decode()):
                ids += line.split()[1:] if line.startswith("id:") else []
        return ids


class Bank(BaseHTTPRequestHandler):
    """The service. It refuses one wager, and leaves one open."""

    def do_POST(self) -> None:
        wager = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["idempotency_key"]
        self.send_response({"refused": 402, "open": 503}.get(wager, 200))
        self.end_headers()
        self.wfile.write('{"hash":7,"remark":"payé"}'.encode())

    def log_message(self, *_: object) -> None:
        pass


@contextmanager
def running(cluster: Cluster) -> Iterator[Cluster]:
    try:
        cluster.start(*BOXES)
        yield cluster
    finally:
        cluster.kill(*BOXES)


def deal(cluster: Cluster) -> None:
    """Sets the players going, so that the next step finds messages, timers and asks under way."""
    cluster.send(("dealer/1", "Open", {"rounds": 4}), *((f"player/{n}", "Play", {"moves": 3}) for n in range(24, 29)))


def send_inputs(cluster: Cluster) -> None:
    for number in range(12):
        for moves in (number % 3, number % 3, 9):  # The input, its repeat, and another under the same key.
            cluster.call("POST", f"processes/player/{10 + number}/inputs/Echo", {"bytes": moves}, f"key{number}", True)
    cluster.send(("player/7", "", {}), *[("player/7", "Echo", {"bytes": 5000})] * 3)
    cluster.send(("player/quiet", "Echo", {}), *[("player/quiet", "Word", {})] * 30, ("player/quiet", "Quit", {}),
                 ("player/quiet", "Echo", {}), ("player/gone", "Echo", {}), ("player/gone", "Quit", {}))
    for process, kind, seq in [("player/7", "Play", 1), ("player/7", "Play", 99), ("player/nobody", "Word", 1),
                               ("player/7", "Nonsense", 5)]:
        cluster.call("POST", "inputs", {"to": process, "type": kind, "body": {}, "producer": "croupier", "seq": seq})
    cluster.call("POST", "inputs", {"to": "player/8", "type": "Echo", "body": {}, "producer": "guest", "seq": 1})
    cluster.call("DELETE", "producers/guest")


def wager(cluster: Cluster) -> None:
    """The answers to the gateway's requests for calls have their keys."""
    names = ("", "", "invoice 1", "refused", "open")
    cluster.send(*((f"dealer/{4 + n}", "Wager", {"idempotency_key": name}) for n in range(3) for name in names))
    time.sleep(0.5)


def send_by_position(cluster: Cluster, first: int) -> None:
    """As the bridge from Kafka does, with a gap, a repeat and a refusal."""
    cluster.call("PUT", "producers/topic/refusals", {})
    with cluster.open("GET", "producers/topic/position", None, {}) as read:
        timeline = {"Tandem-Timeline": read.getheader("Tandem-Timeline", "")}
    for seq, after, kind in [(3, 0, "Echo"), (9, 7, "Echo"), (5, 3, "Echo"), (3, 0, "Echo"), (8, 5, "Nonsense")]:
        cluster.call("POST", "inputs", {"to": "player/9", "type": kind, "body": {}, "producer": "topic",
                                        "seq": first + seq, "after": after and first + after, "position": first})
    rise = json.dumps({"from": first, "to": first + 10})
    with cluster.open("PUT", "producers/topic/position", rise, timeline) as put:
        if put.status != 200:
            raise RuntimeError(f"the position did not rise: {put.read()!r}")
    cluster.call("GET", "producers/topic/refusals")


def fill_a_consumer(cluster: Cluster) -> None:
    """Its quota turns inputs away."""
    cluster.call("PUT", "consumers/tight", {"prefix": "player/tight", "quota_bytes": 1})
    cluster.send(("player/tight", "Play", {}))
    cluster.send(("player/tight", "Echo", {}), *((f"player/tight{n}", "Echo", {}) for n in range(4)))
    cluster.call("DELETE", "consumers/tight")


def look_around(cluster: Cluster) -> None:
    for path in ("processes", "processes?sort=mail", "processes?parked=true", "processes/dealer/1", "producers",
                 "processes/dealer/1?state=false", "processes/dealer/1/log", "producers/croupier?prefix=player/",
                 "producers/croupier?process=dealer/1", "consumers", "tables/odds", "states?prefix=player/&mail=true",
                 "waiting?prefix=dealer/"):
        cluster.call("GET", path)
    cluster.tandem("query", "--allow-waiting", "select count(*), max(dealt) from dealer")
    cluster.call("POST", "consumers/auditor/ack", {"id": cluster.follow("consumers/auditor/output", 20)[-1]})
    cluster.call("POST", "consumers/auditor/ack?part=1/2",
                 {"id": cluster.follow("consumers/auditor/output?part=1/2", 1)[-1]})


def park_and_press(cluster: Cluster) -> None:
    """Three players throw. One gets so much mail that its sender is held back, and stays so."""
    for player in ("player/20", "player/doomed", "player/buried"):
        cluster.send((player, "Echo", {}), (player, "Trip", {}), (player, "Quit", {}), (player, "Echo", {}))
    cluster.send(("dealer/2", "Flood", {"to": "player/buried", "letters": 9}))
    deal(cluster)
    time.sleep(1)
    look_around(cluster)
    cluster.tandem("resume", "--skip", "player/20")
    cluster.tandem("kill", "player/doomed")
    cluster.send(("player/skipped", "Trip", {}), ("player/skipped", "Echo", {}))
    cluster.call("POST", "resume?prefix=player/skipped", {"skip": True}, "skip all")
    cluster.call("POST", "processes/dealer/5/cancel", key="cancel", may_refuse=True)
    cluster.tandem("cancel", "--all", "dealer/6")
    cluster.tandem("kill", "--all", "player/tight")


def crowd(cluster: Cluster) -> None:
    """Keeps the players so busy that inputs, messages and timers all have to wait for their turn."""
    for wave in range(4):
        deal(cluster)
        cluster.send(*((f"player/{n}", kind, body) for _ in range(12) for n in range(22, 30)
                       for kind, body in [("Toil", {}), ("Play", {"moves": 2})]))
        cluster.send(*((f"dealer/busy{wave}{n}", "Open", {"rounds": 1}) for n in range(2)))  # Each sends many Toils.


def first_life(cluster: Cluster, next_module: Path, backup: Path) -> None:
    cluster.call("PUT", "consumers/auditor", {"prefix": "player/2"})
    cluster.call("PUT", "consumers/passing", {"prefix": "player/", "types": ["Word"]})
    for path in ("processes/player/25/output?eras=true", "outputs?prefix=player/1"):
        threading.Thread(target=cluster.follow, args=(path, 20), daemon=True).start()
    cluster.send(("dealer/1", "Drum", {"period_ms": 7 * 3600 * 1000}), ("dealer/3", "Drum", {"period_ms": 30}))
    deal(cluster)
    send_inputs(cluster)
    cluster.tandem("kill", "dealer/3")
    wager(cluster)
    send_by_position(cluster, 0)
    fill_a_consumer(cluster)
    deal(cluster)
    cluster.call("PUT", "tables/odds", {"value": 7})
    deal(cluster)
    cluster.tandem("split", "--to", 4)
    deal(cluster)
    cluster.kill(1)
    cluster.start(1)
    deal(cluster)
    cluster.tandem("deploy", next_module, "--drop", "gamblers::Suit.trumps")
    cluster.call("DELETE", "consumers/passing")
    cluster.send(("player/saved", "Echo", {}), ("player/saved", "Trip", {}), ("player/saved", "Play", {"moves": 2}))
    wager(cluster)
    deal(cluster)
    cluster.tandem("backup", "--to", backup)
    crowd(cluster)
    deal(cluster)
    cluster.pause(7, 1, 2)  # Long enough to be logged as an outage.
    park_and_press(cluster)
    deal(cluster)


def restored_life(cluster: Cluster, backup: Path) -> None:
    cluster.tandem("restore", "--from", backup)
    cluster.call("GET", "states?prefix=player/&mail=true")
    cluster.send(("player/held", "Echo", {}))
    cluster.tandem("release")
    cluster.tandem("branch", "--ids-above", 1 << 52)
    cluster.tandem("resume", "--skip", "player/saved")
    send_inputs(cluster)
    wager(cluster)
    send_by_position(cluster, 10)
    cluster.call("POST", "processes/dealer/1/inputs/Open", {"rounds": 4}, "again")
    cluster.tandem("split", "--to", 3)
    cluster.follow("processes/player/25/output?after=0", 2)
    look_around(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version")
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--port", type=int, default=7400, help="the first of twelve")
    options = parser.parse_args()
    program = options.build / "bin/tandem"
    bank = ThreadingHTTPServer(("127.0.0.1", 0), Bank)
    threading.Thread(target=bank.serve_forever, daemon=True).start()
    set_bank = ("service", "set", "bank", "--url", f"http://127.0.0.1:{bank.server_port}")
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        one, two = modules = [scratch / f"gamblers{version}.so" for version in (1, 2)]
        for module in modules:
            subprocess.run(["strip", "--strip-debug", "-o", module, options.build / "tests/upgrade" / module.name],
                           check=True)
        with running(Cluster(program, scratch / "first", one, 2, options.port)) as first:
            first.tandem(*set_bank)
            first_life(first, two, scratch / "backup")
        with running(Cluster(program, scratch / "restored", two, 2, options.port)) as restored:
            restored.tandem(*set_bank)
            restored_life(restored, scratch / "backup")
        recording = scratch / options.version
        for data in (first.data, restored.data):
            shutil.copytree(data / "modules", recording / "modules", dirs_exist_ok=True)
            subprocess.run([options.build / "tests/recorded_logs/extract_logs", data, recording / data.parent.name],
                           check=True)
        archive = Path(__file__).with_name(f"{options.version}.tar.xz")
        subprocess.run(["tar", "--create", "--xz", "--file", archive, "--directory", scratch, "--owner=0", "--group=0",
                        "--numeric-owner", "--sort=name", options.version], check=True)


if __name__ == "__main__":
    main()
