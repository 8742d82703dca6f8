"""A run's steady load: every kind of client, each on its own thread, and the orderly end that lets it be judged."""
import itertools
import random
import subprocess
import threading
import time
from functools import partial
from pathlib import Path
from typing import Callable, NamedTuple, Sequence

from apart import NAP, Board, ClientProcess, Shared, Work, spawn, watch_lateness
from gateways import Access, Gateways
from producers import Producer
from readers import Reader, read_state
from record import DRIVER, STALLING, Recorder, Seen, Trouble

WALKERS = [f"walker/{key}" for key in range(32)]
BUSY_WALKERS = WALKERS[:3]
BATCH_LINES = 12
CROWD = 25
READER_PROCESSES = 3
PATIENCE = 90.0  # Decides only how long a failing run takes.


class Beat(NamedTuple):
    """Repeats actions until the load has had enough."""
    pace: float
    enough: Shared

    def repeat(self, period: float, action: Callable[[], object]) -> None:
        time.sleep(period / self.pace)
        while not self.enough.get():
            action()
            time.sleep(period / self.pace)

    def repeat_each(self, recorder: Recorder, actions: Sequence[tuple[float, Callable[[], object]]]) -> None:
        for thread in [spawn(recorder, partial(self.repeat, *each)) for each in actions]:
            thread.join()


class Identity(NamedTuple):
    """All that a producer needs but its process's recorder."""
    name: str
    gateways: Gateways
    seed: int

    def producer(self, recorder: Recorder) -> Producer:
        return Producer(self.name, self.gateways, recorder, random.Random(self.seed))


class Walk:
    """The steady inputs and reads."""

    def __init__(self, beat: Beat, chance: random.Random) -> None:
        self._beat = beat
        self._chance = chance
        self.singles: list[Identity] = []
        self.reads: list[Gateways] = []
        self.batches: list[Identity] = []

    def run(self, recorder: Recorder) -> None:
        self._beat.repeat_each(recorder, [
            *((0.05, partial(self._send_one, each.producer(recorder))) for each in self.singles),
            *((0.1, partial(self._read, each, recorder)) for each in self.reads),
            *((0.12, partial(self._send_batch, each.producer(recorder))) for each in self.batches)])

    def _pick(self) -> str:
        return self._chance.choice(BUSY_WALKERS if self._chance.random() < 0.3 else WALKERS)

    def _send_one(self, producer: Producer) -> None:
        ways = [producer.send, producer.send_with_key, producer.send_clumsily]
        self._chance.choices(ways, [90, 5, 5])[0](self._pick())

    def _send_batch(self, producer: Producer) -> None:
        producer.send_batch([self._pick() for _ in range(BATCH_LINES)])

    def _read(self, gateways: Gateways, recorder: Recorder) -> None:
        # Left to themselves, clients would gather on the boxes that have not failed, and never meet a zombie.
        if self._chance.random() < 0.2:
            gateways.move_on()
        read_state(gateways, recorder, self._pick())


def feed_neighbour(beat: Beat, identity: Identity, walker: str, recorder: Recorder) -> None:
    beat.repeat(0.05, partial(identity.producer(recorder).send, walker))


class Load:
    """At pace 1, about 300 inputs and 1,200 steps a second. Its steady clients run apart from the driver."""

    def __init__(self, access: Access, folder: Path, cpp_client: Path, seed: int, pace: float) -> None:
        self.access = access
        self.recorder = Recorder(folder / "http.record")
        self._folder = folder
        self._cpp_client = cpp_client
        self._chance = random.Random(seed)
        self._serials = itertools.count()
        self._readers: list[Reader] = []
        self._senders: list[threading.Thread] = []
        self._board = Board(folder)
        self.beat = Beat(pace, self._board.add())
        self._done = self._board.add()
        self._sending = {name: ClientProcess(name, folder, self._board) for name in ("walk", "others")}
        self._following = [ClientProcess(f"readers{serial}", folder, self._board) for serial in range(READER_PROCESSES)]
        spawn(self.recorder, partial(watch_lateness, self.recorder, DRIVER))

    def start(self) -> None:
        for walker in WALKERS + BUSY_WALKERS:
            self.follow(walker)
        walk = Walk(self.beat, self._chance)
        for _ in range(5):
            walk.singles.append(self._identity())
            walk.reads.append(self.gateways())
        walk.batches = [self._identity() for _ in range(2)]
        cpp_seed = self._chance.getrandbits(32)
        self._sending["walk"].run(walk.run)
        self.run_beside(partial(self._run_cpp_client, cpp_seed))

    def gateways(self) -> Gateways:
        return Gateways(self.access, next(self._serials))

    def producer(self, name: str = "") -> Producer:
        return self._identity(name).producer(self.recorder)

    def follow(self, walker: str, may_stall: bool = False, known: Sequence[Seen] | None = None) -> Reader:
        name = f"{STALLING if may_stall else 'r'}{len(self._readers)}"
        reader = Reader(name, walker, self.gateways(), self._board)
        self._readers.append(reader)
        self._following[len(self._readers) % READER_PROCESSES].run(partial(reader.follow, known, self._done))
        return reader

    def add_neighbour(self, group: str) -> None:
        """A walker in that group's shard, with inputs and a reader, so that the record shows how that shard waits."""
        walker = f"walker/{{{group}}}"
        self.follow(walker)
        self.run_apart(partial(feed_neighbour, self.beat, self._identity(), walker))

    def add_crowd(self, walker: str) -> None:
        """More readers, in a process of their own."""
        crowd = ClientProcess(f"crowd{next(self._serials)}", self._folder, self._board)
        self._following.append(crowd)
        for serial in range(CROWD):
            reader = Reader(f"{crowd.name}-{serial}", walker, Gateways(self.access, serial), self._board)
            crowd.run(partial(reader.follow, None, self._done))

    def run_apart(self, work: Work) -> None:
        """As `run_beside`, for a steady client whose waits are judged."""
        self._sending["others"].run(work)

    def repeat(self, period: float, action: Callable[[], object]) -> None:
        self.run_beside(partial(self.beat.repeat, period, action))

    def run_beside(self, work: Callable[[], object]) -> threading.Thread:
        """The run does not end before this work has."""
        self._senders.append(spawn(self.recorder, work))
        return self._senders[-1]

    def finish(self) -> None:
        self.beat.enough.set()
        ending = spawn(self.recorder, self._drain)
        ending.join(PATIENCE)
        if ending.is_alive():
            self.recorder.add(Trouble(time.monotonic(), f"the load had not come to rest after {PATIENCE} s"))
        self._done.set()
        deadline = time.monotonic() + PATIENCE
        while any(process.is_at_work() for process in self._following) and time.monotonic() < deadline:
            time.sleep(NAP)

    def close(self) -> None:
        """Ends the clients' processes, so that the record stands still."""
        for process in [*self._sending.values(), *self._following]:
            if not process.close():
                self.recorder.add(Trouble(time.monotonic(), f"the clients' process {process.name} died or hung"))

    def _identity(self, name: str = "") -> Identity:
        serial = next(self._serials)
        return Identity(name or f"p{serial}", Gateways(self.access, serial), self._chance.getrandbits(64))

    def _drain(self) -> None:
        for sender in self._senders:
            sender.join()
        while any(process.is_at_work() for process in self._sending.values()):
            time.sleep(NAP)
        gateways = self.gateways()
        walkers = sorted({reader.walker for reader in self._readers})
        before = None
        while True:
            states = {walker: read_state(gateways, self.recorder, walker) for walker in walkers}
            if (states == before and sum(state["balance"] for state in states.values()) == 0
                    and not any(state["awaits_idle"] for state in states.values())
                    and all(reader.position.get() >= states[reader.walker]["number"] for reader in self._readers)):
                break
            before = states
            time.sleep(0.2)
        for walker in walkers:
            read_state(gateways, self.recorder, walker, final=True)

    def _run_cpp_client(self, seed: int) -> None:
        period_us = int(20_000 / self.beat.pace)
        words = [self._cpp_client, self.access.path, seed, period_us]
        with (self._folder / "cpp.record").open("w") as record:
            client = subprocess.Popen([str(word) for word in words], stdout=record)
        self.beat.enough.wait()
        client.terminate()
        if client.wait() != 0:
            raise ChildProcessError(f"the C++ client ended with status {client.returncode}")
