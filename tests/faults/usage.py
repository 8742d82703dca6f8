"""The memory and disk that the boxes use, sampled through a run."""
import csv
import os
import threading
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import NamedTuple

from boxes import Box

PERIOD = 1.0
ALLOWED_GROWTH = 1.25


class Sample(NamedTuple):
    at: float
    memory_mb: float
    disk_mb: float


def memory_mb(box: Box) -> float:
    pages = 0
    for process in box.processes():
        with suppress(OSError):  # Faults remove processes and files at any moment.
            pages += int((process / "statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") / 1e6


def spilled_mb(box: Box) -> float:
    """Backlogs on disk. Their files have no name, so only a process that holds one shows it."""
    blocks = 0
    for process in box.processes():
        with suppress(OSError):
            for file in (process / "fd").iterdir():
                with suppress(OSError):
                    blocks += file.stat().st_blocks if file.readlink().name.startswith("spill-") else 0
    return blocks * 512 / 1e6


def disk_mb(box: Box) -> float:
    blocks = 0
    for folder, _, files in os.walk(box.data):
        for name in files:
            with suppress(OSError):
                blocks += Path(folder, name).stat().st_blocks
    return blocks * 512 / 1e6 + spilled_mb(box)


class Usage:
    """Sums over all boxes, also written to a CSV file."""

    def __init__(self, boxes: list[Box], path: Path) -> None:
        self._samples: list[Sample] = []
        threading.Thread(target=self._sample, args=(boxes, path), daemon=True).start()

    def thirds(self, since: float) -> list[Sample]:
        """The medians of each third of the time since then."""
        samples = [sample for sample in self._samples if sample.at >= since]
        size = len(samples) // 3
        return [Sample(*(round(median(column), 1) for column in zip(*samples[third * size:(third + 1) * size])))
                for third in range(3)]

    def longest_delay(self) -> float:
        """How late this thread has been: a starved driver makes the cluster look slow."""
        return max(later.at - earlier.at for earlier, later in pairwise(self._samples)) - PERIOD

    def _sample(self, boxes: list[Box], path: Path) -> None:
        with path.open("w", buffering=1) as file:
            table = csv.writer(file)
            table.writerow(Sample._fields)
            while True:
                self._samples.append(Sample(time.monotonic(), sum(map(memory_mb, boxes)), sum(map(disk_mb, boxes))))
                table.writerow(f"{value:.1f}" for value in self._samples[-1])
                time.sleep(PERIOD)


def is_flat(thirds: list[Sample]) -> bool:
    """The first third is left for outputs, journals and queues to fill."""
    _, middle, last = thirds
    return last.memory_mb <= ALLOWED_GROWTH * middle.memory_mb and last.disk_mb <= ALLOWED_GROWTH * middle.disk_mb
