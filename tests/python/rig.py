"""Real clusters and other programs on loopback, in the ports and the folder that python_test.cpp has set aside."""
import ctypes
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
import urllib.request
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from pathlib import Path
from threading import Thread
from typing import Any, TypeVar

import tandem

Result = TypeVar("Result")

SOURCES = Path(__file__).parents[2]
FIRST_PORT = int(os.environ["TEST_PORT"])
SERVER_PORT = FIRST_PORT + 63  # After room for two clusters.
PATIENCE = 60
PR_SET_PDEATHSIG = 1


def new_folder() -> Path:
    return Path(tempfile.mkdtemp(dir=os.environ["TEST_FOLDER"]))


def eventually(check: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not check():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.02)


def in_background(job: Callable[[], Result]) -> Future[Result]:
    """Unlike an executor's, its thread does not keep a failed test from ending."""
    future: Future[Result] = Future()

    def run() -> None:
        try:
            future.set_result(job())
        except BaseException as error:
            future.set_exception(error)

    Thread(target=run, daemon=True).start()
    return future


def take(stream: tandem.Stream[Result], count: int) -> list[Result]:
    records: list[Result] = []
    while len(records) < count:
        more = stream.read(PATIENCE)
        assert more, f"only {len(records)} of {count} records came"
        records += more
    return records


class Program:
    """It dies with the test, however that ends."""

    def __init__(self, words: Sequence[object], **options: Any) -> None:
        self._log = new_folder() / "program.log"
        prctl = ctypes.CDLL(None).prctl
        with self._log.open("w") as log:
            self.process = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, **options,
                                            preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL))

    def log(self) -> str:
        return self._log.read_text()

    def wait_for(self, words: str) -> None:
        eventually(lambda: words in self.log() or self.process.poll() is not None)
        assert words in self.log(), self.log()

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.process.send_signal(how)
        self.process.wait(PATIENCE)


class Cluster:
    def __init__(self, boxes: int = 5, first_port: int = FIRST_PORT, address: str = "127.0.0.1") -> None:
        self.folder = new_folder()
        self.file = self.folder / "cluster.json"
        places = [f"--box=b{box}={address}:{first_port + 4 * box}" for box in range(boxes)]
        self._run("init", "--dir", self.folder, "--nodes", 1, "--module", os.environ["TEST_MODULE"], *places)
        self.endpoints: list[str] = json.loads(self.file.read_text())["endpoints"]
        self.start()

    def start(self) -> None:
        self._up = Program([os.environ["TEST_PROGRAM"], "up", "--dir", self.folder])
        self._up.wait_for("Tandem is up")

    def black_out(self) -> None:
        for box in range(len(self.endpoints)):
            self.signal(f"b{box}", signal.SIGKILL)
        self._up.process.wait(PATIENCE)

    def command(self, *words: object) -> str:
        return self._run("--cluster", self.file, "--timeout", PATIENCE, *words)

    def token(self, name: str, *words: str) -> str:
        """Returns once every box knows it."""
        token = self.command("token", "create", name, *words).split()[0]
        for endpoint in self.endpoints:
            with tandem.Client({"endpoints": [endpoint], "token": token}) as client:
                list(client.scan())
        return token

    def box_at(self, endpoint: str) -> str:
        return f"b{self.endpoints.index(endpoint)}"

    def signal(self, box: str, number: signal.Signals) -> None:
        os.killpg(int((self.folder / f"{box}.pid").read_text()), number)

    def kill(self, box: str) -> None:
        """Returns once `tandem up` has noticed, since it would not start the box again before."""
        deaths = self._up.log().count(f"box {box} ended")
        self.signal(box, signal.SIGKILL)
        eventually(lambda: self._up.log().count(f"box {box} ended") > deaths)

    def freeze(self, box: str) -> None:
        """A silent death: the box's connections stay open, and nothing answers."""
        self.signal(box, signal.SIGSTOP)

    def revive(self) -> None:
        """Starts the boxes that were killed."""
        self._run("up", "--dir", self.folder)

    def stop(self) -> None:
        self._up.stop(signal.SIGINT)

    @staticmethod
    def _run(*words: object) -> str:
        done = subprocess.run([os.environ["TEST_PROGRAM"], *map(str, words)], capture_output=True, text=True,
                              timeout=2 * PATIENCE)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout


class ClusterTest(unittest.TestCase):
    """Each test has its own cluster."""
    address = "127.0.0.1"
    boxes = 5

    def setUp(self) -> None:
        self.cluster = Cluster(self.boxes, address=self.address)
        self.addCleanup(self.cluster.stop)
        self.client = self.connect()

    def connect(self, **options: Any) -> tandem.Client:
        client = tandem.Client(self.cluster.file, **options)
        self.addCleanup(client.close)
        return client

    def start(self, words: Sequence[object], **options: Any) -> Program:
        program = Program(words, **options)
        self.addCleanup(program.stop)
        return program

    def state(self, process: str) -> Any:
        return (self.client.inspect(process) or {}).get("state", {})

    def request(self, method: str, path: str, body: object = None) -> Any:
        """For what the client has no call for."""
        headers = {"Authorization": "Bearer " + json.loads(self.cluster.file.read_text())["token"]}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.client.endpoint + path, data, headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE) as answer:
            return json.load(answer)

    def backlog(self) -> int:
        """How many records the consumer has whose name comes first."""
        return int(self.request("GET", "/v1/consumers")["consumers"][0]["records"])

    def own_box(self) -> str:
        return self.cluster.box_at(self.client.endpoint)

    def assert_fails(self, kind: str, words: str, call: Callable[[], object]) -> None:
        with self.assertRaises(tandem.TandemError) as caught:
            call()
        self.assertEqual(caught.exception.kind, kind, caught.exception)
        self.assertIn(words, str(caught.exception))
