"""A run's steady load: every kind of client, each on its own thread, and the orderly end that lets it be judged."""
import itertools
import multiprocessing
import random
import subprocess
import threading
import time
import traceback
from functools import partial
from pathlib import Path
from typing import Callable, Sequence

from gateways import Access, Gateways
from producers import Producer
from readers import Reader, read_state
from record import STALLING, Recorder, Seen, Trouble

WALKERS = [f"walker/{key}" for key in range(32)]
BUSY_WALKERS = WALKERS[:3]
BATCH_LINES = 12
CROWD = 25
PATIENCE = 90.0  # Decides only how long a failing run takes.


def spawn(recorder: Recorder, work: Callable[[], object]) -> threading.Thread:
    def guarded() -> None:
        try:
            work()
        except Exception:
            recorder.add(Trouble(time.monotonic(), traceback.format_exc()))
    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def run_crowd(cluster_file: Path, record: Path, walker: str) -> None:
    access, recorder, never = Access(cluster_file), Recorder(record), threading.Event()
    for serial in range(CROWD):
        reader = Reader(f"{record.stem}-{serial}", walker, Gateways(access, serial), recorder)
        spawn(recorder, partial(reader.follow, never))
    never.wait()


class Load:
    """At pace 1, about 300 inputs and 1,200 steps a second."""

    def __init__(self, access: Access, folder: Path, cpp_client: Path, seed: int, pace: float) -> None:
        self.access = access
        self.recorder = Recorder(folder / "http.record", gathers_sights=True)
        self._folder = folder
        self._cpp_client = cpp_client
        self._chance = random.Random(seed)
        self._pace = pace
        self._serials = itertools.count()
        self._readers: list[Reader] = []
        self._senders: list[threading.Thread] = []
        self._followers: list[threading.Thread] = []
        self._enough = threading.Event()
        self._done = threading.Event()

    def start(self) -> None:
        for walker in WALKERS + BUSY_WALKERS:
            self.follow(walker)
        for _ in range(5):
            self.repeat(0.05, self._singles())
            self.repeat(0.1, self._reads())
        for _ in range(2):
            self.repeat(0.12, self._batches())
        self.run_beside(self._run_cpp_client)

    def gateways(self) -> Gateways:
        return Gateways(self.access, next(self._serials))

    def producer(self, name: str = "") -> Producer:
        serial = next(self._serials)
        chance = random.Random(self._chance.getrandbits(64))
        return Producer(name or f"p{serial}", Gateways(self.access, serial), self.recorder, chance)

    def follow(self, walker: str, may_stall: bool = False, known: Sequence[Seen] = ()) -> Reader:
        """It goes on after the `known` records, which are written down as if it had read them."""
        name = f"{STALLING if may_stall else 'r'}{len(self._readers)}"
        reader = Reader(name, walker, self.gateways(), self.recorder)
        for seen in known:
            self.recorder.add(seen._replace(reader=name))
        reader.position = len(known)
        self._readers.append(reader)
        self._followers.append(spawn(self.recorder, lambda: reader.follow(self._done)))
        return reader

    def add_neighbour(self, group: str) -> None:
        """A walker in that group's shard, with inputs and a reader, so that the record shows how that shard waits."""
        walker = f"walker/{{{group}}}"
        self.follow(walker)
        self.repeat(0.05, partial(self.producer().send, walker))

    def add_crowd(self, walker: str) -> None:
        """More readers, in a process of their own: in this one they would keep the other clients from running."""
        words = (self.access.path, self._folder / f"crowd{next(self._serials)}.record", walker)
        multiprocessing.get_context("spawn").Process(target=run_crowd, args=words, daemon=True).start()

    def run_beside(self, work: Callable[[], object]) -> threading.Thread:
        """The run does not end before this work has."""
        self._senders.append(spawn(self.recorder, work))
        return self._senders[-1]

    def finish(self) -> None:
        self._enough.set()
        ending = spawn(self.recorder, self._drain)
        ending.join(PATIENCE)
        if ending.is_alive():
            self.recorder.add(Trouble(time.monotonic(), f"the load had not come to rest after {PATIENCE} s"))
        self._done.set()
        for crowd in multiprocessing.active_children():
            crowd.terminate()
            crowd.join()
        for follower in self._followers:
            follower.join(PATIENCE)
        self.recorder.flush()

    def _drain(self) -> None:
        for sender in self._senders:
            sender.join()
        gateways = self.gateways()
        walkers = sorted({reader.walker for reader in self._readers})
        before = None
        while True:
            states = {walker: read_state(gateways, self.recorder, walker) for walker in walkers}
            if (states == before and sum(state["balance"] for state in states.values()) == 0
                    and not any(state["awaits_idle"] for state in states.values())
                    and all(reader.position >= states[reader.walker]["number"] for reader in self._readers)):
                break
            before = states
            time.sleep(0.2)
        for walker in walkers:
            read_state(gateways, self.recorder, walker, final=True)

    def _run_cpp_client(self) -> None:
        period_us = int(20_000 / self._pace)
        words = [self._cpp_client, self.access.path, self._chance.getrandbits(32), period_us]
        with (self._folder / "cpp.record").open("w") as record:
            client = subprocess.Popen([str(word) for word in words], stdout=record)
        self._enough.wait()
        client.terminate()
        if client.wait() != 0:
            raise ChildProcessError(f"the C++ client ended with status {client.returncode}")

    def _pick(self) -> str:
        return self._chance.choice(BUSY_WALKERS if self._chance.random() < 0.3 else WALKERS)

    def _singles(self) -> Callable[[], object]:
        producer = self.producer()
        ways = [producer.send, producer.send_with_key, producer.send_clumsily]
        return lambda: self._chance.choices(ways, [90, 5, 5])[0](self._pick())

    def _batches(self) -> Callable[[], object]:
        producer = self.producer()
        return lambda: producer.send_batch([self._pick() for _ in range(BATCH_LINES)])

    def _reads(self) -> Callable[[], object]:
        gateways = self.gateways()

        def read() -> None:
            # Left to themselves, clients would gather on the boxes that have not failed, and never meet a zombie.
            if self._chance.random() < 0.2:
                gateways.move_on()
            read_state(gateways, self.recorder, self._pick())
        return read

    def repeat(self, period: float, action: Callable[[], object]) -> None:
        def loop() -> None:
            while not self._enough.wait(period / self._pace):
                action()
        self.run_beside(loop)
