"""Prints where the time went in a run, as Markdown."""
import argparse
import collections
import math
from collections.abc import Callable, Iterable, Sequence
from operator import itemgetter
from pathlib import Path
from typing import Any

from runs import Counts, Machine, Run, Series, Sighting, Span, add_up, ending, flatten, longest_ms, spread, under
from sampling import STEP, Json

TAKE_OVER_MS = 80
ROUND_TRIPS = 5  # A reading takes three commits, and four hops from box to box.
BEAT_MS = 9  # A busy lane closes its entries this often, and a reading is in three.
SLOW_READING_MS = 1000
GATEWAY_QUEUES = ('credit', 'retry', 'answer')
BOX_QUEUES = ('link', 'lane', 'disk')  # They hold up every shard.


def waiting(queues: Sequence[str], limit_ms: int) -> Callable[[Json], bool]:
    return lambda row: any(row['waits'].get(queue, {}).get('oldest_ms', 0) > limit_ms for queue in queues)


DRAINED = 'Inputs wait under 150 ms at primaries'
LOADED = 'No copy is loading'
FILLED = 'No copy awaits a snapshot'
PHASES: dict[str, Callable[[Json], Any]] = {
    DRAINED: waiting(('admission', 'node'), 150),
    'Inputs wait under 500 ms at gateways': waiting(GATEWAY_QUEUES, 500),
    'Commits and acknowledgements take under 150 ms': waiting(('commit', 'transcript', 'acknowledgement'), 150),
    'Letters are confirmed within 500 ms': waiting(('letters', 'inbox'), 500),
    'Streams are within 500 ms': waiting(('stream', 'reader'), 500),
    'Backups are within 500 ms of their logs': waiting(('backup',), 500),
    LOADED: lambda row: row['copies']['loading'],
    FILLED: lambda row: row['copies']['empty'],
}


def show(value: object) -> str:
    if value is None:
        return ''
    if isinstance(value, float):
        return f'{value:,.0f}' if abs(value) >= 100 else f'{value:.1f}' if abs(value) >= 10 else f'{value:.2f}'
    if isinstance(value, (list, tuple)):
        return '; '.join(map(show, value))
    if isinstance(value, dict):
        return ', '.join(f'{key} {show(each)}' for key, each in collections.Counter(value).most_common()) or '0'
    return f'{value:,}' if isinstance(value, int) else str(value)


def print_table(rows: Iterable[Sequence[object]]) -> None:
    for place, row in enumerate(rows):
        print('| ' + ' | '.join(map(show, row)) + ' |')
        if place == 0:
            print('|' + '---|' * len(row))
    print()


def print_columns(corner: str, columns: dict[str, dict[str, object]]) -> None:
    names = dict.fromkeys(name for column in columns.values() for name in column)
    print_table([(corner, *columns), *((name, *(column.get(name) for column in columns.values())) for name in names)])


def whole(counts: Counts) -> dict[str, int]:
    return {key: round(value) for key, value in counts.items()}


class Report:
    def __init__(self, run: Run) -> None:
        self.run = run
        self.calm: Span = (max(run.began, -8), -1) if run.began < -1.5 else (run.began, run.load_ended)
        self.after: Span = (0, run.load_ended)
        readings = [ending(part.within(self.after), is_slow) for part in run.parts]
        self.drained = {box.name: ending(box.work.within(self.after), PHASES[DRAINED]) for box in run.boxes}
        self.ninety = max(spread(self.drained.values() if run.has_work else readings)[1], 1)
        self.busy: Span = (0, self.ninety)

    def longest(self, span: Span) -> str:
        """A part that was stopped may have had inputs that waited longer than any that were answered."""
        seen = max(map(longest_ms, self.run.slots(span)), default=0) / 1000
        unanswered = [ended - slot['at'] for part, ended in zip(self.run.parts, self.run.given_up_at)
                      for slot in part.within(span) if ended is not None and slot['acknowledged'] < slot['inputs']]
        return f'over {max(unanswered):.1f}' if max(unanswered, default=0) > seen else f'{seen:.2f}'

    def limit(self) -> str:
        round_trip = 1000 * spread(box.file['round_trip'] for box in self.run.boxes)[0]
        disk = self.run.mean(lambda box: box.machine.rates(self.calm))
        write = disk['write_ms'] / max(disk['writes'], 1)
        take_over = TAKE_OVER_MS if self.run.deaths else 0
        limit = ROUND_TRIPS * round_trip + 3 * (write + BEAT_MS) + take_over
        return (f'{limit / 1000:.2f}: {ROUND_TRIPS} round trips of {round_trip:.1f} ms, 3 writes of {write:.1f} ms, '
                f'3 beats of {BEAT_MS} ms and {take_over} ms for a take-over, if cores and links have room')

    def print_outcome(self) -> None:
        run = self.run
        figures = [load['figures'] for load in run.loads if 'figures' in load]
        errors = {str(each.get('error', 'stopped'))[:120] for each in figures if not each.get('ok')}
        sound = [f'{box} at {at:.1f}' for box, at in run.failovers if at < run.deaths.get(box, math.inf)]
        origin = "the storm's start" if run.has_storm else 'the fault' if run.deaths else 'the start of measuring'
        print(f'Times count from {origin}. {len(run.boxes)} of {len(run.all_boxes)} boxes lived, with '
              f'{run.boxes[0].file["cores"]:.3g} cores each. The load ended at {run.load_ended:.1f} s.\n')
        print_table([
            ('Outcome', ''),
            ('**Longest wait of an ordinary reading, s**', f'**{self.longest((run.began, run.load_ended))}**'),
            ('The limit, s', self.limit()),
            ('Before 0: p50; p99, ms; longest, s',
             [*run.quantiles(self.calm, (0.5, 0.99)), self.longest((run.began, -1))]),
            (f'From 0 to {self.ninety:.1f} s: p50; p99, ms', run.quantiles(self.busy, (0.5, 0.99))),
            ('The generators sent late by at most, ms', max(slot['sent_late_ms'] for slot in run.slots(self.after))),
            ('Audits passed', [f'{run.given_up_at.count(None)} of {len(run.loads)}', *errors]),
            ('Deaths: first; last, s', [min(run.deaths.values()), max(run.deaths.values())] if run.deaths else 'None'),
            ('Sound boxes taken down', f'{len(sound)}: {", ".join(sound[:12])}' if sound else 0),
            ('Largest memory of a machine, GiB',
             max(row['memory'] for box in run.boxes for row in box.machine.rows) / 2**30),
        ])

    def print_phases(self) -> None:
        run = self.run
        rows: list[Sequence[object]] = [('Phase, s', 'Half', '90%', 'Last', 'Who was last', 'Not so again as late as')]

        def add(name: str, series: dict[str, Series], is_shown: Callable[[Json], Any], limit: float) -> None:
            seen = {who: each.within((0, limit)) for who, each in series.items()}
            ends = {who: ending(each, is_shown) for who, each in seen.items()}
            latest = max((row['at'] for each in seen.values() for row in each if is_shown(row)), default=0)
            rows.append((name, *phase_cells(ends, limit), f'{latest:.1f}' if latest > max(ends.values()) else ''))

        add('Readings that fall due wait under 1 s', dict(zip(run.names_of_parts, run.parts)), is_slow, run.load_ended)
        if run.has_work:
            rows.append(('Primaries are taken over',
                         *phase_cells({box.name: taken_over(box) for box in run.boxes}, run.ended), ''))
            for name, is_shown in PHASES.items():  # The audit is a load too, so it is left out where it would show.
                add(name, {box.name: box.work for box in run.boxes}, is_shown,
                    run.ended if name in (LOADED, FILLED) else run.load_ended)
        print_table(rows)

    def use_of(self, span: Span) -> dict[str, object]:
        run = self.run
        cores = run.mean(lambda box: box.cores(span))
        sent = run.mean(lambda box: box.sent(span))
        rate = run.mean(lambda box: box.machine.rates(span))

        def share(*kinds: str) -> str:
            return f'{sum(cores[kind] for kind in kinds) / run.boxes[0].file["cores"]:.0%}'

        use: dict[str, object] = {
            'Computing': share('computing'),
            'Sending, with the kernel and any other program': share('sockets', 'network'),
            'Working for the disk': share('disk'), 'Stolen': share('stolen'), 'Idle': share('idle'),
            'Cores: nodes; lanes; gateways': [cores[kind] for kind in ('nodes', 'lanes', 'gateways')],
            'Threads that are ready but have no core': cores['queued'],
            'Device: MB/s; packets a second': [sent['bytes'] / 1e6, sent['packets']],
            'Disk: MB/s written; read': [rate['written'] / 1e6, rate['read'] / 1e6]}
        if run.generators:
            use['Least idle cores of a generator'] = min(each.cores(span)['idle'] for each in run.generators)
        if not run.has_work:
            return use
        work = run.mean(lambda box: box.work.rates(span))
        events = max(work['inputs'] + work['letters'], 1)
        return use | {
            "Nodes' cores by task": add_up([under(work, 'node_ms.')], 1 / 1000),
            'Events a second': events,
            'Lanes: bytes for an event; packets a second': [work['sent_bytes'] / events, work['sent_packets']],
            'Bytes for an event, by frame': {frame: round(size / events) for frame, size in
                                             under(work, 'frame_bytes.').items() if size >= 2 * events}}

    def print_use(self) -> None:
        spans = {'Calm': self.calm, 'From 0.3 to 1.3 s': (0.3, 1.3), f'Up to the 90%, {self.ninety:.1f} s': self.busy}
        print_columns('A box that lived', {name: self.use_of(span) for name, span in spans.items()})

    def print_moves(self) -> None:
        def moves(span: Span) -> dict[str, object]:
            grown = add_up(box.work.growth(span) for box in self.run.all_boxes)
            return {'Loads': whole(under(grown, 'loads.')), 'New primaries': whole(under(grown, 'successions.')),
                    'Handed over for room': whole(under(grown, 'relieved_of.')),
                    'Of those, led there again at once': round(grown['came_back']),
                    'Take-downs that a box saw of itself': whole(under(grown, 'take_downs.'))}

        first = min(box.work.times[0] for box in self.run.boxes if box.work.times)
        print_columns('All boxes', {f'From {first:.0f} s to 0': moves((first, 0)),
                                    f'From 0 to {self.run.load_ended:.0f} s': moves(self.after)})

    def sightings(self, span: Span) -> list[Sighting]:
        return [each for box in self.run.all_boxes for each in box.sightings(span)]

    def typical_ms(self, queue: str, span: Span) -> float:
        ages = [row['waits'].get(queue, {}).get('oldest_ms', 0) for box in self.run.boxes
                for row in box.work.within(span)]
        return round(spread(ages or [0])[0])

    def print_queues(self) -> None:
        rows: list[Sequence[object]] = [('Oldest item of a queue', 'Median when calm, ms', 'Median up to the 90%',
                                         'Greatest', 'At, s', 'Box', 'Shard', 'It awaited')]
        seen = self.sightings((self.run.began, self.run.load_ended))
        for queue in next(box for box in self.run.boxes if box.work.rows).work.rows[0]['waits']:
            if oldest := max((each for each in seen if each.queue == queue), key=lambda each: each.ms, default=None):
                rows.append((queue, self.typical_ms(queue, self.calm), self.typical_ms(queue, self.busy), oldest.ms,
                             f'{oldest.at:.1f}', oldest.box, oldest.shard, oldest.awaits))
        print_table(rows)

    def sightings_on_way(self, reading: Json) -> list[Sighting]:
        """The queues in which the reading's shards had their box's oldest item while it waited, the oldest first."""
        seen = self.sightings(span_of(reading))
        on_way = [each for each in seen if each.shard in reading['shards']
                  and each.queue not in (*GATEWAY_QUEUES, 'backup', 'load')]
        on_way += [each for each in seen if each.shard == reading['shards'][0] and each.box == reading['box']
                   and each.queue in GATEWAY_QUEUES]
        boxes = {reading['box']} | {each.box for each in on_way if each.queue != 'letters'}
        on_way += [each for each in seen if each.queue in BOX_QUEUES and each.box in boxes]
        oldest = {(each.queue, each.box, each.shard): each for each in sorted(on_way, key=lambda each: each.ms)}
        return sorted(oldest.values(), key=lambda each: -each.ms)[:5]

    def trail_of(self, reading: Json) -> str:
        on_way = self.sightings_on_way(reading)
        words = [f'{each.queue} on {each.box}' + ('' if each.shard is None else f' for shard {each.shard}') +
                 (f', awaiting {each.awaits}' if each.awaits else '') + f': {each.ms:,}' for each in on_way]
        # Another shard's older request can hide the reading at its gateway.
        hiding = [each for each in self.sightings(span_of(reading))
                  if each.box == reading['box'] and each.queue in GATEWAY_QUEUES]
        if max((each.ms for each in on_way + hiding), default=0) < 0.6 * reading['ms']:
            words.insert(0, '**no queue was nearly as old, so it waited in its client or in several in turn**')
        return '; '.join(words)

    def readings(self, kind: str, span: Span) -> list[Json]:
        """The slowest of each first shard, with the slowest of all first."""
        each = [slot[kind] | {'due': slot['at']} for slot in self.run.slots(span) if slot[kind]['shards']]
        by_shard = {reading['shards'][0]: reading for reading in sorted(each, key=itemgetter('ms'))}
        return sorted(by_shard.values(), key=itemgetter('ms'), reverse=True)

    def print_slowest(self) -> None:
        """For each kind, the slowest before 0, and the slowest of three different shards after it."""
        rows: list[Sequence[object]] = [('Slowest', 'Due, s', 'Waited, ms', 'Gateway', 'Shards',
                                         'Oldest items on its way, ms')]
        for kind in ('acknowledgement', 'record'):
            for span, count in (((self.run.began, -1), 1), ((-1, self.run.load_ended), 3)):
                rows += [(kind, f'{reading["due"]:.1f}', reading['ms'], reading['box'], reading['shards'],
                          self.trail_of(reading) if self.run.has_work else '')
                         for reading in self.readings(kind, span)[:count]]
        print_table(rows)

    def print_boxes(self, title: str, boxes: Iterable[Machine], span: Span) -> None:
        def cells(box: Machine) -> list[float]:
            cores, work = box.cores(span), box.work.growth(span)
            events = work['inputs'] + work['letters']
            own = [cores['stolen'], cores['idle'], cores['nodes'], box.sent(span)['bytes'] / 1e6,
                   sum(name == box.name for name, _ in self.run.failovers)]
            if not box.work.rows:
                return own
            return [*own, self.drained[box.name], box.work.nearest(sum(span) / 2)['copies']['primary'], events / 1e6,
                    1000 * work['node_ms.leading'] / max(events, 1), round(sum(under(work, 'loads.').values()))]

        heads = ['Stolen cores', 'Idle', "Nodes'", 'MB/s', 'Taken down in the run', 'Drained, s', 'Primaries',
                 'Million events', 'µs to lead one', 'Loads']
        rows = [(box.name, *cells(box)) for box in boxes]
        rows.append(('The median of each column', *(spread(each)[0] for each in zip(*map(cells, self.run.boxes)))))
        print_table([(f'{title}, from {span[0]:.1f} to {span[1]:.1f} s', *heads[:len(rows[-1]) - 1]), *rows])

    def print_last_boxes(self, count: int) -> None:
        boxes = sorted(self.run.boxes, key=lambda box: (-self.drained[box.name], box.cores(self.busy)['idle']))
        self.print_boxes('The last boxes', boxes[:count], self.busy)
        # The longest wait can come long after those have drained.
        for slowest in self.readings('acknowledgement', (self.run.began, self.run.load_ended))[:1]:
            names = {each.awaits or each.box for each in self.sightings_on_way(slowest)}
            if awaited := [box for box in self.run.boxes if box.name in names]:
                self.print_boxes('The boxes that the slowest acknowledgement awaited', awaited, span_of(slowest))

    def print_room(self) -> None:
        """For each box that kept primaries while it was slowed, the means of what it said of itself."""
        rows: list[Sequence[object]] = [('Slowed', 'When', 'Stolen cores', 'Capacity, %', 'Primaries', 'Kept for')]
        for box in self.run.boxes:
            for name, span in (('Calm', self.calm), ('Up to the 90%', self.busy)):
                seen = box.work.within(span)
                mean = add_up(map(flatten, seen), 1 / max(len(seen), 1))
                if kept := {reason: count for reason, count in under(mean, 'kept_for.').items() if count >= 0.1}:
                    rows.append((box.name, name, mean['room.stolen_cores'], round(mean['room.capacity_percent']),
                                 mean['copies.primary'], kept))
        if len(rows) > 1:
            print_table(rows)

    def print_slots(self) -> None:
        rows: list[Sequence[object]] = [('s', 'p50, ms', 'Longest', 'Million inputs/s', 'Primaries', 'Loading',
                                         'Idle cores', 'Stolen', 'Oldest items, ms')]
        for at in [step / 5 for step in range(-2, 20)] + list(range(4, int(self.run.load_ended))):
            span = at, at + (0.2 if at < 4 else 1)
            cores = self.run.mean(lambda box: box.cores(span))
            copies = add_up(box.work.nearest(at).get('copies', {}) for box in self.run.boxes)
            oldest = {each.queue: each for each in sorted(self.sightings(span), key=lambda each: each.ms)
                      if each.queue != 'load'}
            rows.append((f'{at:.1f}', self.run.quantiles(span, [0.5]),
                         max(map(longest_ms, self.run.slots(span)), default=0),
                         sum(box.work.rates(span)['inputs'] for box in self.run.boxes) / 1e6,
                         round(copies['primary']), round(copies['loading']), cores['idle'], cores['stolen'],
                         dict(collections.Counter({f'{queue}@{each.box}': each.ms
                                                   for queue, each in oldest.items()}).most_common(4))))
        print_table(rows)


def span_of(reading: Json) -> Span:
    return reading['due'], reading['due'] + reading['ms'] / 1000 + STEP


def is_slow(slot: Json) -> bool:
    return longest_ms(slot) > SLOW_READING_MS or slot['acknowledged'] < slot['inputs']


def phase_cells(ends: dict[str, float], limit: float) -> list[str]:
    times = [f'not by {limit:.0f}' if end > limit - 1 else f'{end:.1f}' for end in spread(ends.values())]
    return [*times, ', '.join(who for who in sorted(ends, key=lambda who: -ends[who])[:3] if ends[who] > 0)]


def taken_over(box: Machine) -> float:
    """The last of the take-overs that follow the fault with no gap of half a second."""
    last = 0.0
    rows = box.work.within((0, math.inf))
    for before, row in zip(rows, rows[1:]):
        if before['at'] > max(last, 0.5) + 0.5:
            break
        if row['successions']['take_over'] > before['successions']['take_over']:
            last = row['at']
    return last


def print_run(files: list[Path], options: argparse.Namespace) -> None:
    report = Report(Run(files))
    report.print_outcome()
    report.print_phases()
    report.print_use()
    if report.run.has_work:
        report.print_moves()
        report.print_room()
        report.print_queues()
    report.print_slowest()
    report.print_last_boxes(len(report.run.boxes) if options.boxes else 3)
    if options.slots:
        report.print_slots()


def print_tables(options: argparse.Namespace) -> None:
    runs = collections.defaultdict(list)
    for file in options.results.resolve().rglob('*.json.gz'):
        if file.parent.name.startswith(options.run):
            runs[file.parent.name].append(file)
    if not runs:
        raise SystemExit(f'{options.results} has no files of such a run')
    has_failed = False
    for name, files in sorted(runs.items()):
        print(f'## {name}\n' if len(runs) > 1 else '', end='\n' * (len(runs) > 1))
        try:
            print_run(files, options)
        except ValueError as error:
            print(f'There is no table, because {error}.\n')
            has_failed = True
    raise SystemExit(int(has_failed))
