"""Numbers the inputs to one process so that each is applied once and in order. Does no I/O.

The cluster applies a number once, so sending again is always safe. But an invalid input uses up no number, and those
behind it must move down. If a copy of one of them went unanswered it may still arrive, and would then be applied a
second time. In that case they move to a new producer instead, and the old copies meet the unfilled number for ever.
"""
import secrets
from collections.abc import Sequence
from typing import Any, Protocol

from ._errors import TandemError
from ._text import to_json

# A line of a batch's answer. The status "unread" is the client's own: the request was turned down before any box looked
# at the line, which says nothing of earlier copies.
Answer = dict[str, Any]


class Caller(Protocol):
    # Only the latest input's reply is sure to be kept for a retry, so nothing may be sent past one that wants it.
    wants_reply: bool

    def saved(self, item: "Input", reply: Any) -> None: ...

    def failed(self, item: "Input", error: TandemError) -> None: ...


class Input:
    __slots__ = ("members", "caller", "place", "seq")

    def __init__(self, members: bytes, caller: Caller, place: int) -> None:
        self.members = members  # The JSON of `type` and `body`, and the line's closing brace.
        self.caller = caller
        self.place = place
        self.seq = 0


def is_sound(answer: Answer) -> bool:
    status = answer["status"]
    if status == "gap":
        return type(answer["expected"]) is int and answer["expected"] > 0
    return status in ("saved", "duplicate", "unknown") or (status == "refused" and "detail" in answer)


def new_producer() -> str:
    return secrets.token_hex(16)


class Numbering:
    __slots__ = ("queue", "_process", "_start", "_in_flight", "_numbered", "_applied", "_adrift")

    def __init__(self, process: str, producer: str) -> None:
        self.queue: list[Input] = []
        self._process = process
        self._use(producer)
        self._in_flight = 0
        self._numbered = 0
        self._applied = 0
        self._adrift = 0  # The highest number of which a copy went unanswered.

    def add(self, item: Input) -> None:
        item.seq = self._numbered = self._numbered + 1
        self.queue.append(item)

    def take(self, most_lines: int, most_bytes: int) -> tuple[list[bytes], int]:
        """The next lines of a batch, at least one, and their size. Until they are settled, the same are taken again."""
        lines: list[bytes] = []
        size = 0
        for item in self.queue:
            line = b"%b%d,%b\n" % (self._start, item.seq, item.members)
            if lines and size + len(line) > most_bytes:
                break
            size += len(line)
            lines.append(line)
            if item.caller.wants_reply or len(lines) == most_lines:
                break
        self._in_flight = len(lines)
        return lines, size

    def settle(self, answers: Sequence[Answer]) -> bool:
        """Takes an answer for each line in flight. Returns whether there was progress."""
        still_open = [line for line, answer in enumerate(answers) if not self._conclude(self.queue[line], answer)]
        self.queue[:self._in_flight] = [self.queue[line] for line in still_open]
        first = answers[still_open[0]] if still_open else {"status": ""}
        if any("reused" in answer for answer in answers):
            self._give_up_adrift("another input has one of this client's numbers")
            self._change_producer()
        elif first["status"] == "gap" and first["expected"] > self._applied:
            self._close_hole(first["expected"])
        elif first["status"] == "gap" and still_open[0] == 0:
            # Behind another line, the same answer would mean only that this one overtook it.
            self._give_up_adrift("the cluster has forgotten this client's numbers")
            self._change_producer()
        else:
            return len(still_open) < len(answers)
        return True

    def give_up(self, error: TandemError) -> None:
        """Fails every input. Later ones start afresh."""
        self._give_up_adrift(str(error))
        self._numbered -= len(self.queue)
        for item in self.queue:
            item.caller.failed(item, error)
        self.queue = []
        if self._adrift > self._applied:
            self._change_producer()

    def _conclude(self, item: Input, answer: Answer) -> bool:
        status = answer["status"]
        if status == "saved" or status == "duplicate":
            self._applied = max(self._applied, item.seq)
            if item.caller.wants_reply and ("parked" in answer or "deferred" in answer):
                why = f"is parked: {answer['parked']}" if "parked" in answer else "has not yet replied"
                item.caller.failed(item, TandemError("unknown", f"the input is saved, but {self._process} {why}"))
            else:
                item.caller.saved(item, answer.get("reply"))
            return True
        if status == "refused" or status == "unread":
            if "by_handler" in answer:  # Its number is used up.
                self._applied = max(self._applied, item.seq)
            may_be_applied = (status == "unread" or "reused" in answer) and item.seq <= self._adrift
            detail = answer["detail"]
            item.caller.failed(item, self._doubt(detail) if may_be_applied else TandemError("refused", detail))
            return True
        if status != "gap":
            self._adrift = max(self._adrift, item.seq)
        return False

    def _close_hole(self, expected: int) -> None:
        if self._adrift >= expected:
            self._change_producer()
        else:
            self._renumber_after(expected - 1)

    def _doubt(self, why: str) -> TandemError:
        return TandemError("unknown", f"an input to {self._process} may or may not be applied: {why}")

    def _give_up_adrift(self, why: str) -> None:
        error = self._doubt(why)
        for item in self.queue:
            if item.seq <= self._adrift:
                item.caller.failed(item, error)
        self.queue = [item for item in self.queue if item.seq > self._adrift]

    def _use(self, producer: str) -> None:
        self._start = b'{"to":%b,"producer":"%b","seq":' % (to_json(self._process), producer.encode())

    def _change_producer(self) -> None:
        self._use(new_producer())
        self._adrift = 0
        self._renumber_after(0)

    def _renumber_after(self, applied: int) -> None:
        self._applied = applied
        self._numbered = applied + len(self.queue)
        for seq, item in enumerate(self.queue, applied + 1):
            item.seq = seq
