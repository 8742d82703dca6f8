"""Runs clients on threads of other processes.

The checker charges every wait to the cluster. Threads of one interpreter take turns, so a client that shared the
driver's would also wait for the faults, the sampler and every other client.
"""
import itertools
import mmap
import multiprocessing
import os
import threading
import time
import traceback
from functools import cache
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Callable

from record import Late, Recorder, Trouble

NUMBERS = 4096
NAP = 0.02
SECONDS_TO_END = 30
Work = Callable[[Recorder], object]  # It must be possible to pickle it.


def spawn(recorder: Recorder, work: Callable[[], object]) -> threading.Thread:
    def guarded() -> None:
        try:
            work()
        except Exception:
            recorder.add(Trouble(time.monotonic(), traceback.format_exc()))
    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


@cache
def numbers_in(path: Path) -> memoryview:
    with path.open("r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("q")


class Shared:
    """A number that all processes see. It takes no lock, so a reader can look at it after every record."""

    def __init__(self, path: Path, index: int) -> None:
        self._path = path
        self._index = index

    def get(self) -> int:
        return numbers_in(self._path)[self._index]

    def set(self, value: int = 1) -> None:
        numbers_in(self._path)[self._index] = value

    def wait(self) -> None:
        """Until it is not zero."""
        while not self.get():
            time.sleep(NAP)


class Board:
    """The file that holds the shared numbers."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "board"
        self._path.write_bytes(bytes(8 * NUMBERS))
        self._indexes = itertools.count()

    def add(self, value: int = 0) -> Shared:
        number = Shared(self._path, next(self._indexes))
        number.set(value)
        return number


def watch_lateness(recorder: Recorder, process: str) -> None:
    """This thread only sleeps, so it is late only when every thread of its process may be."""
    longest = 0.0
    while True:
        began = time.monotonic()
        time.sleep(NAP)
        if (late := time.monotonic() - began - NAP) > longest:
            recorder.add(Late(time.monotonic(), process, longest := late))


def host_clients(orders: Connection, record: Path, name: str) -> None:
    def carry_out(work: Work, ended: Shared) -> None:
        spawn(recorder, lambda: work(recorder)).join()
        recorder.flush()
        ended.set()

    recorder = Recorder(record, gathers_sights=True)
    spawn(recorder, lambda: watch_lateness(recorder, name))
    orders.send("ready")
    while True:
        recorder.flush()
        try:
            if orders.poll(0.1):
                threading.Thread(target=carry_out, args=orders.recv(), daemon=True).start()
        except EOFError:
            recorder.close()
            os._exit(0)


class ClientProcess:
    """It has a record of its own."""

    def __init__(self, name: str, folder: Path, board: Board) -> None:
        self.name = name
        self._board = board
        self._endings: list[Shared] = []
        self._ordering = threading.Lock()
        self._orders, theirs = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("spawn").Process(
            target=host_clients, args=(theirs, folder / f"clients-{name}.record", name), daemon=True)
        self._process.start()
        theirs.close()
        self._orders.recv()

    def run(self, work: Work) -> None:
        with self._ordering:
            self._endings.append(self._board.add())
            self._orders.send((work, self._endings[-1]))

    def is_at_work(self) -> bool:
        return self._process.is_alive() and not all(ended.get() for ended in self._endings)

    def close(self) -> bool:
        """False if it had died, or does not end."""
        was_alive = self._process.is_alive()
        self._orders.close()
        self._process.join(SECONDS_TO_END)
        has_ended = self._process.exitcode == 0
        self._process.kill()
        return was_alive and has_ended
