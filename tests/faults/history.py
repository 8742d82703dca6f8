"""A run's record, sorted for judging: each walker's steps as first seen, and all else that clients learned."""
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from typing import Iterable

from record import (Act, Answered, Audited, BackedUp, Consumed, Cut, Erased, Event, Excuse, Gap, Hidden,
                    Late, Note, Published, Queried, Read, Reopened, Restored, Reused, Scanned, Seen, Sent, Step,
                    Trouble)

IDLE_DELAY_US = 250_000
InputId = tuple[str, str, int]  # Walker, producer, number.


def next_digest(digest: int, step: Step) -> int:
    """What walk.cpp computes."""
    for value in (step.cause, step.proof, step.now, step.draw):
        product = (digest ^ value) * 0x9E3779B97F4A7C15 % 2**64
        digest = (product << 29 | product >> 35) % 2**64
    return digest


def input_id(event: Sent | Answered) -> InputId:
    return event.name, event.producer, event.seq


def is_saved(answer: Answered) -> bool:
    return answer.status in ("saved", "duplicate")


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.outputs: dict[str, dict[int, Seen]] = defaultdict(dict)  # The earliest sight of each record.
        self.sights: dict[tuple[str, str], list[tuple[int, float]]] = defaultdict(list)  # By reader and walker.
        self.contradictions: list[tuple[Seen, Seen]] = []
        self.jumps: list[tuple[Seen | Gap, int]] = []  # With the number that the reader should have had next.
        self.sent: dict[InputId, Sent] = {}
        self.answers: list[Answered] = []
        self.reuses: list[Reused] = []
        self.reads: list[Read] = []
        self.gaps: list[Gap] = []
        self.audits: list[Audited] = []
        self.consumed: dict[tuple[str, str], list[Consumed]] = {}  # By consumer and reader.
        self.acts: dict[str, list[Act]] = {}  # Each guild process's output, as first consumed.
        self.reopenings: list[Reopened] = []
        self.queries: list[Queried] = []
        self.editions: list[Published] = []
        self.scans: list[Scanned] = []
        self.backups: list[BackedUp] = []
        self.erasures: list[Erased] = []
        self.is_restored = False
        self.excuses: list[Excuse] = []
        self.hidden: list[Hidden] = []
        self.cuts: list[Cut] = []
        self.notes: list[Note] = []
        self.lateness: dict[str, Late] = {}  # The worst of each process.
        self.troubles: list[Trouble] = []
        self._positions: dict[tuple[str, str], int] = defaultdict(int)
        for event in events:
            self._add(event)

        self.applied: dict[InputId, Seen] = {
            (seen.name, seen.step.origin, seen.step.cause): seen for seen in self.steps() if seen.step.kind == "input"}
        self.saved_at: dict[InputId, float] = {}
        for answer in filter(is_saved, self.answers):
            self.saved_at.setdefault(input_id(answer), answer.at)
        self._progress = self._find_progress()

    def steps(self) -> Iterable[Seen]:
        """Walker by walker, each in order."""
        for output in self.outputs.values():
            yield from (output[number] for number in sorted(output))

    def find(self, name: str, number: int) -> Seen | None:
        return self.outputs.get(name, {}).get(number)

    def known_before(self, name: str, moment: float) -> int:
        """The furthest step of a walker that any client had learned of by then."""
        times, numbers = self._progress.get(name, ([], []))
        index = bisect_left(times, moment)
        return numbers[index - 1] if index else 0

    def wait(self, began: float, ended: float) -> float:
        """The longest stretch of a wait that has no excuse."""
        longest = 0.0
        for excuse in sorted(each for each in self.excuses if each.began < ended and each.at > began):
            longest = max(longest, excuse.began - began)
            began = max(began, excuse.at)
        return max(longest, ended - began)

    def _add(self, event: Event) -> None:
        match event:
            case Seen():
                self._add_sight(event)
            case Sent():
                self.sent[input_id(event)] = event
            case Answered():
                self.answers.append(event)
            case Reused():
                self.reuses.append(event)
            case Read():
                self.reads.append(event)
            case Gap():
                self._move_reader(event, event.first, event.last)
                self.gaps.append(event)
            case Audited():
                self.audits.append(event)
            case Consumed():
                self.consumed.setdefault((event.consumer, event.reader), []).append(event)
                if isinstance(event.body, Act) and event.number == len(self.acts.get(event.name, [])) + 1:
                    self.acts.setdefault(event.name, []).append(event.body)
            case Reopened():
                self.reopenings.append(event)
            case Queried():
                self.queries.append(event)
            case Published():
                self.editions.append(event)
            case Scanned():
                self.scans.append(event)
            case BackedUp():
                self.backups.append(event)
            case Erased():
                self.erasures.append(event)
            case Restored():
                self.is_restored = True
            case Excuse():
                self.excuses.append(event)
            case Hidden():
                self.hidden.append(event)
            case Cut():
                self.cuts.append(event)
            case Note():
                self.notes.append(event)
            case Late():
                self.lateness[event.process] = event
            case Trouble():
                self.troubles.append(event)

    def _add_sight(self, seen: Seen) -> None:
        self._move_reader(seen, seen.number, seen.number)
        self.sights[seen.reader, seen.name].append((seen.number, seen.at))
        earlier = self.outputs[seen.name].setdefault(seen.number, seen)
        if earlier.step != seen.step:
            self.contradictions.append((earlier, seen))
        elif seen.at < earlier.at:
            self.outputs[seen.name][seen.number] = seen

    def _move_reader(self, event: Seen | Gap, first: int, last: int) -> None:
        due = self._positions[event.reader, event.name] + 1
        if first != due:
            self.jumps.append((event, due))
        self._positions[event.reader, event.name] = last

    def _find_progress(self) -> dict[str, tuple[list[float], list[int]]]:
        learned: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for seen in self.steps():
            learned[seen.name].append((seen.at, seen.number))
        for read in self.reads:
            learned[read.name].append((read.at, read.number))
        for key in self.saved_at.keys() & self.applied.keys():
            learned[key[0]].append((self.saved_at[key], self.applied[key].number))
        for sights in learned.values():
            sights.sort()
        return {name: ([at for at, _ in sights], list(accumulate((number for _, number in sights), max)))
                for name, sights in learned.items()}
