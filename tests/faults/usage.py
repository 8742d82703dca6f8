"""The memory and disk that the boxes use, sampled through a run."""
import csv
import os
import threading
import time
from contextlib import suppress
from itertools import count
from pathlib import Path
from statistics import median
from typing import Iterator, NamedTuple

from boxes import Box, kind_of

PERIOD = 1.0
WRITTEN_EVERY = 10
KINDS = ["host", "node", "etcd"]
ALLOWED_GROWTH = 1.25
# A lane's files for replays are meant to grow: by this much at once, then by 1 MB a second, up to their limit.
PAST_BURST_MB = 2**28 / 1e6
PAST_LIMIT_MB = 2**30 / 1e6


class Sample(NamedTuple):
    at: float
    hosts_mb: float
    nodes_mb: float
    etcd_mb: float
    disk_mb: float
    largest_past_mb: float  # Of any one lane's files for replays, which `disk_mb` leaves out.

    def memory_mb(self) -> float:
        return self.hosts_mb + self.nodes_mb + self.etcd_mb

    def __str__(self) -> str:
        return (f"{self.memory_mb():.0f} MB of memory (hosts {self.hosts_mb:.0f}, nodes {self.nodes_mb:.0f}, "
                f"etcd {self.etcd_mb:.0f}) and {self.disk_mb:.0f} MB of disk, "
                f"besides up to {self.largest_past_mb:.0f} MB in a lane for replays")


class Resident(NamedTuple):
    """One process's memory. A leak grows with its age, and state with the cluster's."""
    box: str
    kind: str
    age: float
    private_mb: float
    shared_mb: float
    files_mb: float

    def total_mb(self) -> float:
        return self.private_mb + self.shared_mb + self.files_mb


def residents(box: Box) -> Iterator[Resident]:
    for process in box.processes():
        with suppress(OSError, KeyError):  # Faults remove processes and files at any moment.
            status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
            born = int((process / "stat").read_text().rpartition(")")[2].split()[19]) / os.sysconf("SC_CLK_TCK")
            sizes = [int(status[part].split()[0]) * 1024 / 1e6 for part in ("RssAnon", "RssShmem", "RssFile")]
            yield Resident(box.name, kind_of(process), time.clock_gettime(time.CLOCK_BOOTTIME) - born, *sizes)


def spilled_mb(box: Box) -> float:
    """Backlogs on disk. Their files have no name, so only a process that holds one shows it."""
    blocks = 0
    for process in box.processes():
        with suppress(OSError):
            for file in (process / "fd").iterdir():
                with suppress(OSError):
                    blocks += file.stat().st_blocks if file.readlink().name.startswith("spill-") else 0
    return blocks * 512 / 1e6


def files_mb(box: Box, for_replays: bool) -> list[float]:
    """For each folder."""
    sizes = []
    for folder, _, files in os.walk(box.data):
        blocks = 0
        for name in files:
            with suppress(OSError):
                blocks += Path(folder, name).stat().st_blocks if name.startswith("past-") == for_replays else 0
        sizes.append(blocks * 512 / 1e6)
    return sizes


def disk_mb(box: Box) -> float:
    return sum(files_mb(box, for_replays=False)) + spilled_mb(box)


def past_mb(box: Box) -> float:
    return max(files_mb(box, for_replays=True), default=0)


class Usage:
    """Sums over all boxes. A CSV file gets the memory of each process."""

    def __init__(self, boxes: list[Box], path: Path) -> None:
        self._samples: list[Sample] = []
        threading.Thread(target=self._sample, args=(boxes, path), daemon=True).start()

    def thirds(self, since: float) -> list[Sample]:
        """The medians of each third of the time since then, or none if that was too short."""
        samples = [sample for sample in self._samples if sample.at >= since]
        size = len(samples) // 3
        return [Sample(*(round(median(column), 1) for column in zip(*samples[third * size:(third + 1) * size])))
                for third in range(3) if size]

    def _sample(self, boxes: list[Box], path: Path) -> None:
        with path.open("w", buffering=1) as file:
            table = csv.writer(file)
            table.writerow(["at", *Resident._fields])
            for turn in count():
                now = time.monotonic()
                found = [resident for box in boxes for resident in residents(box)]
                memory = [sum(each.total_mb() for each in found if each.kind == kind) for kind in KINDS]
                disk = [sum(map(disk_mb, boxes)), max(map(past_mb, boxes))]
                self._samples.append(Sample._make([now, *memory, *disk]))
                if turn % WRITTEN_EVERY == 0:
                    table.writerows([f"{now:.1f}", box, kind, *(f"{value:.1f}" for value in figures)]
                                    for box, kind, *figures in found)
                time.sleep(PERIOD)


def describe(thirds: list[Sample]) -> str:
    return "; then ".join(map(str, thirds))


def is_flat(thirds: list[Sample]) -> bool:
    """The first third is left for outputs, journals and queues to fill."""
    _, middle, last = thirds
    past_bound = min(middle.largest_past_mb + PAST_BURST_MB + last.at - middle.at, PAST_LIMIT_MB)
    return (last.memory_mb() <= ALLOWED_GROWTH * middle.memory_mb() and last.disk_mb <= ALLOWED_GROWTH * middle.disk_mb
            and last.largest_past_mb <= past_bound)
