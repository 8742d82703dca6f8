"""The record of a run: all that clients sent and received, and what the driver did. One JSON array a line.

Times are seconds on the clients' monotonic clock. A box is its index among the endpoints.
"""
import json
import os
import threading
from collections import deque
from pathlib import Path
from typing import Any, Iterator, NamedTuple, get_args

DRIVER = "driver"  # The process that injects the faults.
STALLING = "stalling"  # Begins the name of a reader that stops reading on purpose.
LIVE = "live"  # The consumer that is read and acknowledged throughout.
ARCHIVE = "archive"  # The one that keeps everything until the end.


class Sent(NamedTuple):
    """An input, written down before its first try."""
    at: float
    name: str
    producer: str
    seq: int
    nonce: int


class Answered(NamedTuple):
    """The end of one try. `mark` is the reply, as [number, digest]; `expected` goes with the status "gap"."""
    at: float
    began: float
    box: int
    name: str
    producer: str
    seq: int
    status: str
    mark: list[int] | None = None
    expected: int | None = None


class Reused(NamedTuple):
    """The HTTP status of a different input, sent under the number of its producer's latest acknowledged one."""
    at: float
    name: str
    producer: str
    seq: int
    status: int


class Read(NamedTuple):
    """A walker's state; number 0 if it was not running. A final read was made with nothing left under way.

    `began` is the start of the try that was answered, and `earlier_tries` the seconds that were spent before it.
    """
    at: float
    began: float
    box: int
    name: str
    number: int
    digest: int
    final: bool = False
    earlier_tries: float = 0.0


class Step(NamedTuple):
    """An output record's body; see walk.hpp."""
    kind: str
    origin: str
    cause: int
    proof: int
    now: int
    draw: int
    digest: int
    sent_to: str
    timer_us: int


class Seen(NamedTuple):
    """An output record. Every reader starts from the beginning of one walker's output."""
    at: float
    box: int
    reader: str
    name: str
    number: int
    step: Step


class Gap(NamedTuple):
    at: float
    reader: str
    name: str
    first: int
    last: int


class Audited(NamedTuple):
    """The sink's own account, beside the sum of the acknowledged inputs that fed it."""
    drops_sent: int
    words_sent: int
    drops: int
    words: int
    flaws: int


class Act(NamedTuple):
    """An output record's body; see guild.hpp."""
    kind: str
    peer: str
    serial: int
    value: int
    now: int
    edition: int
    senders_edition: int


class Consumed(NamedTuple):
    """A record from a consumer's stream. Of a walker's step, only the digest is kept."""
    at: float
    consumer: str
    reader: str
    id: str
    name: str
    number: int
    body: Act | int


class Reopened(NamedTuple):
    """The first id of a stream that was opened with no position, just after an acknowledgement."""
    at: float
    acknowledged: str
    first: str


class Queried(NamedTuple):
    """A desk's deferred reply, as [serial, value]. `began` is the start of the first try."""
    at: float
    began: float
    serial: int
    reply: list[int] | None


class Published(NamedTuple):
    """One try to set the table. It has a version if it was confirmed."""
    at: float
    edition: int
    version: int | None


class Scanned(NamedTuple):
    """A whole cut of the walkers, from a scan or a restored backup."""
    at: float
    began: float
    source: str
    total: int
    states: list[tuple[str, int, int]]  # Walker, number, digest.
    mail: list[tuple[str, str, int]]  # From, to, the sender's step.


class BackedUp(NamedTuple):
    """A copy of the backups' folder. After a try that failed, `began` is that of the last one that succeeded."""
    at: float
    began: float
    folder: str
    succeeded: bool


class Restored(NamedTuple):
    """Marks the record of a cluster that went on from a backup."""
    at: float


class Erased(NamedTuple):
    """Where a process's secret was found."""
    at: float
    name: str
    found_before: list[str]
    found_after: list[str]


class Excuse(NamedTuple):
    """A time with more than two boxes affected, in which no limit on pauses is promised."""
    began: float
    at: float
    most_died: bool = False  # The boxes that returned may then have begun a new branch of history.


class Hidden(NamedTuple):
    """A time in which one box was slow, and most acknowledgements were not to wait for it."""
    began: float
    at: float


class Cut(NamedTuple):
    """A time in which a minority of boxes could reach clients, but none of the other boxes."""
    began: float
    at: float
    boxes: list[int]


class Note(NamedTuple):
    at: float
    text: str


class Late(NamedTuple):
    """The longest that one of the driver's own processes has been held up so far. It excuses no wait."""
    at: float
    process: str
    seconds: float


class Trouble(NamedTuple):
    """A failure that needs no judging: a host crashed, the cluster did not heal, or an answer made no sense."""
    at: float
    text: str


Event = (Sent | Answered | Reused | Read | Seen | Gap | Audited | Consumed | Reopened | Queried | Published | Scanned
         | BackedUp | Restored | Erased | Excuse | Hidden | Cut | Note | Late | Trouble)
KINDS: dict[str, Any] = {kind.__name__: kind for kind in get_args(Event)}


class Recorder:
    """Appends events to a file, from any thread. The file stays open for as long as the program runs."""

    def __init__(self, path: Path, gathers_sights: bool = False) -> None:
        """Gathered sights are written with the next other event. A write for each would make its reader queue for the
        interpreter again, and fall seconds behind."""
        self._gathers_sights = gathers_sights
        self._lines: deque[str] = deque()
        self._writing = threading.Lock()
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def add(self, event: Event) -> None:
        line = json.dumps([type(event).__name__, *event], separators=(",", ":"))
        self._lines.append(f"{line}\n")
        if not (self._gathers_sights and isinstance(event, Seen)):
            self.flush()

    def flush(self) -> None:
        with self._writing:
            if lines := [self._lines.popleft() for _ in range(len(self._lines))]:
                os.write(self._file, "".join(lines).encode())

    def close(self) -> None:
        """Before the process exits. Later writers wait for ever, so that no line is cut short."""
        self.flush()
        self._writing.acquire()


def load(folder: Path) -> Iterator[Event]:
    """Every event of a run. Those of one client come in their order."""
    for path in sorted(folder.glob("*.record")):
        with path.open() as lines:
            for line in lines:
                kind, *fields = json.loads(line)
                if kind == "Seen":
                    fields[-1] = Step(*fields[-1])
                if kind == "Consumed" and isinstance(fields[-1], list):
                    fields[-1] = Act(*fields[-1])
                yield KINDS[kind](*fields)
