"""The cluster under test: real hosts, made and started by the commands that an operator uses."""
import os
import re
import signal
import struct
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Iterator, NamedTuple

import network

PORT = 7400


class Shape(NamedTuple):
    boxes: int = 5
    spares: int = 2
    zones: int = 0  # Box N is in zone N modulo this.
    journal_mb: int = 4  # Small, so that snapshots and trimming happen throughout a short run.
    shards: int = 0  # The default number.
    guild: bool = False  # Whether the clients of guild.py run too.
    backups: bool = False  # Whether the guild's run is backed up throughout, and restored afterwards.
    cold: bool = False  # Whether all boxes but the first have no memory for processes.


def kind_of(process: Path) -> str:
    """Of a folder in /proc: "node", "etcd" or else "host"."""
    with suppress(OSError):
        for word in (process / "cmdline").read_text().split("\0")[:2]:
            if Path(word).name in ("node", "etcd"):
                return Path(word).name
    return "host"


def set_dial(path: Path, value: int) -> None:
    """See dial.hpp. The file is mapped, so it is written in place."""
    path.touch()
    with path.open("r+b") as file:
        file.write(struct.pack("q", value))


class Box:
    def __init__(self, index: int, build: Path, folder: Path) -> None:
        self.index = index
        self.name = f"b{index}"
        self.data = folder / f"{self.name}.data"
        self.log = folder / f"{self.name}.log"
        self._clock = folder / f"{self.name}.clock"
        self._disk_delay = folder / f"{self.name}.delay"
        self.set_clock(0)
        self.set_disk_delay(0)
        self.program = build / "bin/tandem"
        self._words = ["host", "--allow-volatile-data", "--config", str(folder / f"{self.name}.toml"),
                       "--data", str(self.data)]
        # Strict, since the loader would go on without them, and their faults would silently do nothing.
        shims = [(build / "tests/faults" / shim).resolve(strict=True) for shim in ("false_clock.so", "false_disk.so")]
        preloaded = ":".join([*map(str, shims), os.environ.get("LD_PRELOAD", "")])
        self._environment = {**os.environ, "LD_PRELOAD": preloaded, "FALSE_CLOCK": str(self._clock),
                             "FALSE_DISK": str(self._disk_delay), "ASAN_OPTIONS": "verify_asan_link_order=0"}
        self._host: subprocess.Popen[bytes] | None = None
        self._excused: subprocess.Popen[bytes] | None = None  # A host that has been given a reason to end.
        self.started_at = 0.0

    def start(self, may_end: bool = False) -> None:
        assert self._host is None
        with self.log.open("a") as log:
            host = subprocess.Popen([*network.inside(self.index), str(self.program), *self._words],
                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._environment,
                                    start_new_session=True)
        if may_end:
            self._excused = host
        self._host = host
        self.started_at = time.monotonic()

    def is_started(self) -> bool:
        return self._host is not None

    def exit_status(self) -> int | None:
        """Of a host that has ended, and has not been killed since."""
        host = self._host
        return host.poll() if host else None

    def ended_by_itself(self) -> bool:
        """Another thread may be killing it just now, which does not count."""
        host = self._host
        return host is not None and host.poll() is not None and host is not self._excused

    def signal_all(self, number: signal.Signals) -> None:
        assert self._host
        with suppress(ProcessLookupError):
            os.killpg(self._host.pid, number)

    def end_host(self, number: signal.Signals) -> None:
        assert self._host
        self._excused = self._host
        self._host.send_signal(number)

    def await_end(self, timeout: float = 60) -> int:
        """Returns once the host and its children, which fall to this program, are gone."""
        assert self._host
        status = self._host.wait(timeout)
        with suppress(ChildProcessError):
            while True:
                os.waitpid(-self._host.pid, 0)
        self._host = None
        return status

    def kill(self) -> None:
        self._excused = self._host
        self.signal_all(signal.SIGKILL)
        self.await_end()

    @contextmanager
    def frozen(self) -> Iterator[None]:
        self.signal_all(signal.SIGSTOP)
        yield
        self.signal_all(signal.SIGCONT)

    def is_still(self) -> bool:
        """A thread that is told to stop first finishes its system call, which may rename or remove a file."""
        with suppress(OSError):
            return all(stat.read_text().rpartition(")")[2].split()[0] in "TZ"
                       for process in self.processes() for stat in process.glob("task/*/stat"))
        return False

    def processes(self) -> list[Path]:
        """The folders in /proc of the host and its children."""
        host = self._host
        found = []
        for folder in Path("/proc").glob("[0-9]*"):
            with suppress(ProcessLookupError):
                if host and os.getpgid(int(folder.name)) == host.pid:
                    found.append(folder)
        return found

    def children(self, word: str) -> list[int]:
        """Those of one kind: "node", "etcd" or "host"."""
        return [int(folder.name) for folder in self.processes() if kind_of(folder) == word]

    def set_clock(self, offset_seconds: int) -> None:
        set_dial(self._clock, offset_seconds)

    def set_disk_delay(self, seconds: float) -> None:
        set_dial(self._disk_delay, round(seconds * 1000))


def found_cluster(build: Path, folder: Path, shape: Shape, lanes: int, previous: Path | None = None) -> list[Box]:
    program = (previous or build / "bin/tandem").resolve()
    # Only a module of the earlier SDK runs on both programs.
    module = previous.with_name("walk.so") if previous else build / "tests/faults/walk.so"
    places = [f"--box=b{box}={network.address(box)}:{PORT}" for box in range(shape.boxes)]
    zones = [f"--zone=b{box}=zone{box % shape.zones}" for box in range(shape.boxes) if shape.zones]
    shards = [f"--shards={shape.shards}"] if shape.shards else []
    subprocess.run([program, "init", "--dir", folder, "--nodes", "2", "--lanes", str(lanes), *places,
                    *zones, *shards, "--spares", str(shape.spares), "--module", module],
                   check=True, stdout=subprocess.DEVNULL)
    for config in folder.glob("b*.toml"):
        others = re.sub(r"(?m)^journal_bytes\b.*\n", "", config.read_text())
        memory = "memory_bytes = 1\n" if shape.cold and config.stem != "b0" else ""
        config.write_text(f"journal_bytes = {shape.journal_mb << 20}\n{memory}{others}")
    boxes = [Box(box, build, folder) for box in range(shape.boxes)]
    for box in boxes:
        box.program = program
    return boxes
