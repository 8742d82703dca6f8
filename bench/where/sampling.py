"""Samples a machine, the threads of one program on it, and what a box counts of its own work, ten times a second.

Every row holds running totals, so a row that is late or missing loses nothing but detail.
"""
import collections
import gzip
import http.client
import json
import os
import socket
import ssl
import threading
import time
import urllib.parse
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]

STEP = 0.1
TICKS = os.sysconf('SC_CLK_TCK')
THREADS_WITH_SOCKETS = ('lane', 'gateway')


def read(path: str | Path) -> str:
    """Empty if the file has gone, as those of a process do when it ends."""
    try:
        return Path(path).read_text(errors='replace')
    except OSError:
        return ''


def family(pid: int) -> list[int]:
    """The process and all its descendants."""
    children = [int(word) for file in Path(f'/proc/{pid}/task').glob('*/children') for word in read(file).split()]
    return [pid, *(each for child in children for each in family(child))]


def save(result: Json, file: Path) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    with gzip.open(file, 'wt') as out:
        json.dump(result, out, separators=(',', ':'))


def read_processors(cpus: set[int]) -> dict[str, float]:
    ticks = [[int(word) for word in words[1:9]] for words in map(str.split, read('/proc/stat').splitlines())
             if words[0][:3] == 'cpu' and words[0][3:].isdigit() and int(words[0][3:]) in cpus]
    *_, idle, for_disk, _, _, stolen = (sum(column) / TICKS for column in zip(*ticks))
    return {'idle': idle + for_disk, 'stolen': stolen}


def read_disks() -> dict[str, float]:
    disks = [words for words in map(str.split, read('/proc/diskstats').splitlines())
             if Path(f'/sys/block/{words[2]}/device').exists()]
    read_sectors, writes, written_sectors, write_ms = (sum(int(disk[place]) for disk in disks)
                                                       for place in (5, 7, 9, 10))
    return {'read': 512 * read_sectors, 'written': 512 * written_sectors, 'writes': writes, 'write_ms': write_ms}


def read_network(pid: int) -> dict[str, float]:
    """Tunnels carry the same bytes as the device beneath them, so the table later takes only the busiest."""
    counts: dict[str, float] = {}
    for line in read(f'/proc/{pid}/net/dev').splitlines()[2:]:
        device, *words = line.replace(':', ' ').split()
        if device != 'lo':
            counts |= {f'bytes.{device}': int(words[8]), f'packets.{device}': int(words[9])}
    return counts


def read_memory() -> int:
    kib = dict(line.replace(':', '').split()[:2] for line in read('/proc/meminfo').splitlines())
    return (int(kib['MemTotal']) - int(kib['MemAvailable'])) * 1024


class Threads:
    """Seconds that a program's threads have run, waited for a core, and spent in the kernel, by their names."""

    def __init__(self, pid: int, thieves: Sequence[int]) -> None:
        self.pid = pid
        self.names = {f'/proc/{thief}': 'thief' for thief in thieves}
        self.found_at = 0.0
        self.last: dict[str, tuple[float, ...]] = {}
        self.sums: dict[str, float] = collections.defaultdict(float)

    def find(self) -> None:
        for pid in family(self.pid):
            is_etcd = read(f'/proc/{pid}/comm').strip() == 'etcd'
            for task in Path(f'/proc/{pid}/task').glob('*'):
                self.names[str(task)] = 'etcd' if is_etcd else read(task / 'comm').strip()

    def take(self) -> dict[str, float]:
        if time.monotonic() > self.found_at + 2:
            self.found_at = time.monotonic()
            self.find()
        for task, name in list(self.names.items()):
            clocks = read(f'{task}/schedstat').split()
            if not clocks:
                del self.names[task]
                continue
            facts = read(f'{task}/stat').rpartition(')')[2].split() if name in THREADS_WITH_SOCKETS else []
            now = int(clocks[0]) / 1e9, int(clocks[1]) / 1e9, int(facts[12]) / TICKS if facts else 0
            for kind, value, before in zip(('run', 'queued', 'kernel'), now, self.last.get(task, now)):
                self.sums[f'{kind}.{name}'] += max(value - before, 0)
            self.last[task] = now
        return {key: value for key, value in self.sums.items() if value}


class Sampler:
    """Runs on threads of its own from `start` until `finish`.

    Each of so many `neighbours` on one machine is given an equal part of its disks' totals, and likewise of its
    processors' unless it has `cpus` of its own.
    """

    def __init__(self, pid: int, cpus: Sequence[int] = (), neighbours: int = 1, thieves: Sequence[int] = ()) -> None:
        self.pid, self.neighbours = pid, neighbours
        self.cpus, self.sharers = (set(cpus), 1) if cpus else (os.sched_getaffinity(0), neighbours)
        self.threads = Threads(pid, thieves)
        self.rows: list[Json] = []
        self.work: list[Json] = []
        self.ended = threading.Event()
        self.workers = [threading.Thread(target=self.sample_machine, daemon=True)]

    def ask_box(self, cluster: Json, endpoint: str) -> None:
        """Call it before `start`. A box of 0.6.1 has nothing to say."""
        self.workers.append(threading.Thread(target=self.sample_work, args=(cluster, endpoint), daemon=True))

    def start(self) -> None:
        for worker in self.workers:
            worker.start()

    def finish(self) -> Json:
        self.ended.set()
        for worker in self.workers:
            worker.join()
        return {'cores': len(self.cpus) / self.sharers, 'rows': self.rows, 'work': self.work}

    def await_step(self) -> bool:
        return not self.ended.wait(STEP - time.time() % STEP)

    def sample_machine(self) -> None:
        while self.await_step():
            row = {'at': time.time(), 'memory': read_memory(), **self.threads.take(), **read_network(self.pid)}
            row |= {key: value / self.sharers for key, value in read_processors(self.cpus).items()}
            row |= {key: value / self.neighbours for key, value in read_disks().items()}
            self.rows.append({key: round(value, 4) for key, value in row.items()})

    def sample_work(self, cluster: Json, endpoint: str) -> None:
        connection = connect(cluster, endpoint)
        while self.await_step():
            try:
                connection.request('GET', '/v1/work', headers={'Authorization': f'Bearer {cluster["token"]}'})
                response = connection.getresponse()
                body = response.read()
            except (OSError, http.client.HTTPException):
                connection.close()  # The next request opens it again.
                continue
            if response.status == http.client.NOT_FOUND:
                return
            if response.status == http.client.OK:
                self.work.append({'at': round(time.time(), 3), **json.loads(body)})


def connect(cluster: Json, endpoint: str) -> http.client.HTTPConnection:
    url = urllib.parse.urlsplit(endpoint)
    if url.scheme == 'http':
        return http.client.HTTPConnection(url.netloc, timeout=3)
    return http.client.HTTPSConnection(url.netloc, timeout=3, context=ssl.create_default_context(cadata=cluster['ca']))


def time_round_trip(endpoint: str) -> float:
    """The quickest of a few connections, in seconds. Zero if none was taken."""
    url = urllib.parse.urlsplit(endpoint)
    times = []
    for _ in range(3):
        try:
            address = socket.gethostbyname(url.hostname or ''), url.port or 0
            began = time.monotonic()
            with socket.create_connection(address, timeout=1):
                times.append(time.monotonic() - began)
        except OSError:
            continue
    return min(times, default=0)
