"""Reads the files of one run, and answers questions about stretches of it. Times count from the run's origin."""
import bisect
import collections
import gzip
import json
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from sampling import STEP, THREADS_WITH_SOCKETS, Json

DISK_THREADS = ('journal', 'journal-reader', 'snapshots', 'scan', 'scrubber', 'high-water')
Span = tuple[float, float]
Counts = dict[str, float]


def flatten(row: Json, prefix: str = '') -> Counts:
    counts: Counts = collections.defaultdict(float)
    for key, value in row.items():
        if isinstance(value, dict):
            counts.update(flatten(value, f'{prefix}{key}.'))
        elif isinstance(value, (int, float)):
            counts[prefix + key] = value
    return counts


def under(counts: Counts, prefix: str) -> Counts:
    return {key[len(prefix):]: value for key, value in counts.items() if key.startswith(prefix) and value}


def add_up(many: Iterable[Counts], scale: float = 1) -> Counts:
    sums: Counts = collections.defaultdict(float)
    for counts in many:
        for key, value in counts.items():
            sums[key] += value * scale
    return sums


class Series:
    """Rows in the order of their times."""

    def __init__(self, rows: list[Json], origin: float) -> None:
        self.rows = [row | {'at': row['at'] - origin} for row in rows]
        self.times = [row['at'] for row in self.rows]

    def within(self, span: Span) -> list[Json]:
        return self.rows[bisect.bisect_left(self.times, span[0]):bisect.bisect_left(self.times, span[1])]

    def nearest(self, at: float) -> Json:
        place = bisect.bisect_left(self.times, at)
        return min(self.rows[max(place - 1, 0):place + 1], key=lambda row: float(abs(row['at'] - at)), default={})

    def growth(self, span: Span) -> Counts:
        """Of running totals. A total that has started again shows none."""
        first, last = (flatten(self.nearest(at)) for at in span)
        return collections.defaultdict(float, {key: max(value - first[key], 0) for key, value in last.items()})

    def rates(self, span: Span) -> Counts:
        growth = self.growth(span)
        return add_up([growth], 1 / max(growth['at'], STEP))


@dataclass(frozen=True)
class Sighting:
    """The oldest item of one kind of queue on one box."""
    box: str
    queue: str
    at: float
    ms: int
    shard: int | None
    awaits: str | None


class Machine:
    def __init__(self, file: Json, origin: float) -> None:
        self.file = file
        self.name: str = file['name']
        self.machine = Series(file.get('rows', []), origin)
        self.work = Series(file.get('work', []), origin)

    def cores(self, span: Span) -> Counts:
        """`network` is all that no thread of the box took: the kernel's, tunnels', and any other program's."""
        rate = self.machine.rates(span)
        ran = under(rate, 'run.')
        stolen = ran.pop('thief', 0) + rate['stolen']
        own, disk = sum(ran.values()), sum(ran.get(name, 0) for name in DISK_THREADS)
        sockets = sum(rate[f'kernel.{name}'] for name in THREADS_WITH_SOCKETS)
        lanes, gateways = (ran.get(name, 0) - rate[f'kernel.{name}'] for name in THREADS_WITH_SOCKETS)
        return {'computing': own - disk - sockets, 'nodes': ran.get('tandem-node', 0), 'lanes': lanes,
                'gateways': gateways, 'sockets': sockets, 'disk': disk, 'stolen': stolen, 'idle': rate['idle'],
                'network': max(self.file['cores'] - own - stolen - rate['idle'], 0),
                'queued': sum(value for name, value in under(rate, 'queued.').items() if name != 'thief')}

    def sent(self, span: Span) -> Counts:
        rate = self.machine.rates(span)
        sizes = under(rate, 'bytes.')
        device = max(sizes, key=lambda name: sizes[name], default='')
        return {'bytes': rate[f'bytes.{device}'], 'packets': rate[f'packets.{device}']}

    def sightings(self, span: Span) -> list[Sighting]:
        return [Sighting(self.name, queue, row['at'], wait['oldest_ms'], wait.get('shard'), wait.get('awaits'))
                for row in self.work.within(span) for queue, wait in row['waits'].items() if wait['oldest_ms']]


class Run:
    """Its origin is the start of its first storm, or else its first fault, or else the start of measuring."""

    def __init__(self, files: list[Path]) -> None:
        contents = []
        for file in files:
            with gzip.open(file) as text:
                contents.append(json.load(text))
        contents.sort(key=lambda content: (len(content['name']), content['name']))
        self.loads = [content for content in contents if content['role'] == 'load']
        parts = [load['waits'] for load in self.loads if load['waits']]
        self.names_of_parts = [load['name'] for load in self.loads if load['waits']]
        if not parts:
            last_words = [load.get('figures', {}).get('error') or load.get('log', [])[-1:] for load in self.loads]
            raise ValueError(f'no part of the load began to measure: {last_words[:1]}')
        deaths = {content['name']: content['died_at'] for content in contents if 'died_at' in content}
        deaths |= {box: fault['at'] for fault in parts[0]['faults'] for box in fault['boxes']}
        self.has_storm = bool(parts[0]['storms'])
        origin = parts[0]['storms'][0] if self.has_storm else min(deaths.values(), default=parts[0]['from'])
        self.deaths = {box: at - origin for box, at in deaths.items()}
        self.began, self.load_ended = parts[0]['from'] - origin, parts[0]['to'] - origin
        self.all_boxes = [Machine(content, origin) for content in contents if content['role'] == 'box']
        self.boxes = [box for box in self.all_boxes if box.name not in deaths] or self.all_boxes
        if not self.boxes:
            raise ValueError('no box has left a file')
        self.generators = [Machine(load, origin) for load in self.loads if load.get('rows')]
        self.ended = max(box.machine.times[-1] for box in self.boxes)
        self.parts = [Series(part['slots'], origin - STEP / 2) for part in parts]  # Each at its middle.
        self.given_up_at = [None if part['given_up_at'] is None else part['given_up_at'] - origin for part in parts]
        self.failovers = [(each['box'], each['at'] - origin)
                          for each in max((part['failovers'] for part in parts), key=len)]
        self.has_work = any(box.work.rows for box in self.boxes)

    def slots(self, span: Span) -> list[Json]:
        return [slot for part in self.parts for slot in part.within(span)]

    def quantiles(self, span: Span, shares: Iterable[float]) -> list[float]:
        """Of the waits for records, in milliseconds, over all parts of the load."""
        counts: dict[float, int] = collections.Counter()
        for slot in self.slots(span):
            for top, count in slot['waits']:
                counts[top] += count
        return [quantile(counts, share) for share in shares]

    def mean(self, counts_of: Callable[[Machine], Counts]) -> Counts:
        return add_up(map(counts_of, self.boxes), 1 / len(self.boxes))


def quantile(counts: dict[float, int], share: float) -> float:
    left = share * sum(counts.values())
    for top in sorted(counts):
        left -= counts[top]
        if left <= 0:
            return top
    return 0


def longest_ms(slot: Json) -> float:
    return float(max(slot[kind]['ms'] for kind in ('acknowledgement', 'record')))


def ending(rows: list[Json], is_shown: Callable[[Json], Any]) -> float:
    """When a sign was last seen, before a second without it. It may take three seconds to show."""
    last: float | None = None
    for row in rows:
        if is_shown(row):
            last = row['at']
        elif row['at'] >= 3 and (last is None or row['at'] >= last + 1):
            break
    return 0 if last is None else last + STEP / 2


def spread(values: Iterable[float]) -> list[float]:
    """The values by which half, 90% and all had come."""
    ordered = sorted(values)
    return [ordered[(len(ordered) * share + 99) // 100 - 1] for share in (50, 90, 100)]
