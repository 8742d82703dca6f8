"""Numbers the inputs to one process so that each is applied once and in order. Does no I/O.

The cluster applies a number once, so sending again is always safe. But an invalid input uses up no number, and a stray
copy of it may be valid when it arrives, as after a deploy. Even a proxy can make such a copy. So a blank takes the
input's place, and only when that has used up the number is the input reported as refused.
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
    __slots__ = ("members", "caller", "place", "seq", "refusal")

    def __init__(self, members: bytes, caller: Caller, place: int) -> None:
        self.members = members  # The JSON of `type` and `body`, and the line's closing brace.
        self.caller = caller
        self.place = place
        self.seq = 0
        self.refusal: str | None = None  # While this is set, a blank is sent in the input's place.


class _Nobody:
    """Hears of the blanks that take the numbers of inputs that were given up."""

    wants_reply = False

    def saved(self, item: Input, reply: Any) -> None:
        pass

    def failed(self, item: Input, error: TandemError) -> None:
        pass


def is_sound(answer: Answer) -> bool:
    status = answer["status"]
    if status == "gap":
        return type(answer["expected"]) is int and answer["expected"] > 0
    return status in ("saved", "duplicate", "unknown") or (status == "refused" and "detail" in answer)


def _why_no_reply(answer: Answer) -> str | None:
    if "parked" in answer:
        return f"is parked: {answer['parked']}"
    if "deferred" in answer:
        return "has not yet replied"
    return "no longer has its reply" if "forgotten" in answer else None


def new_producer() -> str:
    return secrets.token_hex(16)


class Numbering:
    __slots__ = ("queue", "_process", "_start", "_in_flight", "_numbered", "_used", "_sent", "_adrift")

    def __init__(self, process: str, producer: str) -> None:
        self.queue: list[Input] = []
        self._process = process
        self._in_flight = 0
        self._numbered = 0
        self._used = 0  # The highest number that the cluster is known to have used up.
        self._sent = 0  # The highest number that may have reached a box.
        self._adrift = 0  # The highest number of which a copy went unanswered.
        self._use(producer)

    def add(self, item: Input) -> None:
        while self._numbered < self._sent:  # A stray copy of an input that was given up must not follow this one.
            blank = Input(b"", _Nobody(), 0)
            blank.refusal = ""
            self._number(blank)
        self._number(item)

    def _number(self, item: Input) -> None:
        item.seq = self._numbered = self._numbered + 1
        self.queue.append(item)

    def take(self, most_lines: int, most_bytes: int) -> tuple[list[bytes], int]:
        """The next lines of a batch, at least one, and their size. Until they are settled, the same are taken again."""
        lines: list[bytes] = []
        size = 0
        for item in self.queue:
            line = b"%b%d,%b\n" % (self._start, item.seq, item.members if item.refusal is None else b'"blank":true}')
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
        sent = self.queue[:self._in_flight]
        self._sent = max(self._sent, sent[-1].seq)
        # Behind another line, a gap would mean only that this one overtook it.
        dead_end = "the cluster has forgotten this client's numbers" if answers[0]["status"] == "gap" else None
        still_open = []
        has_progress = is_behind_reuse = False
        for item, answer in zip(sent, answers):
            status = answer["status"]
            if status == "saved" or status == "duplicate" or "by_handler" in answer:
                self._conclude(item, answer)
            elif status == "unknown" or status == "gap" or is_behind_reuse:
                if status == "unknown":
                    self._adrift = max(self._adrift, item.seq)
                still_open.append(item)
                continue
            elif "reused" in answer and item.refusal is not None:
                # A stray copy came before the blank. A repeat of the input gets that copy's answer.
                is_behind_reuse = True
                item.refusal = None
                self._used = max(self._used, item.seq, min(answer.get("next", 0) - 1, self._sent))
                still_open.append(item)
            elif "reused" in answer:
                is_behind_reuse = True
                dead_end = "another input has one of this client's numbers"
                self._refuse_unless_adrift(item, answer["detail"])
            elif item.refusal is not None:  # Even the blank is refused, as when the name or the token is at fault.
                dead_end = answer["detail"]
                self._refuse_unless_adrift(item, item.refusal)
            elif item.seq <= self._used:
                item.caller.failed(item, self._doubt(answer["detail"]))
            else:
                item.refusal = answer["detail"]
                still_open.append(item)
            has_progress = True
        self.queue[:self._in_flight] = still_open
        if is_behind_reuse:
            self.queue = [item for item in self.queue if item.members or item.seq > self._used]
        if dead_end is not None:
            self._give_up_through(max(self._adrift, self._used), dead_end)
            self._use(new_producer())
        return has_progress or dead_end is not None

    def give_up(self, error: TandemError) -> None:
        """Fails every input."""
        self._give_up_through(self._sent, str(error))
        for item in self.queue:
            item.caller.failed(item, error)
        self.queue = []
        self._numbered = self._used

    def _conclude(self, item: Input, answer: Answer) -> None:
        """For a line that has used up its number."""
        self._used = max(self._used, item.seq)
        if "by_handler" in answer:
            item.caller.failed(item, TandemError("refused", answer["detail"]))
        elif item.refusal is not None:
            item.caller.failed(item, TandemError("refused", item.refusal))
        elif item.caller.wants_reply and (why := _why_no_reply(answer)):
            item.caller.failed(item, TandemError("unknown", f"the input is saved, but {self._process} {why}"))
        else:
            item.caller.saved(item, answer.get("reply"))

    def _doubt(self, why: str) -> TandemError:
        return TandemError("unknown", f"an input to {self._process} may or may not be applied: {why}")

    def _refuse_unless_adrift(self, item: Input, why: str) -> None:
        may_be_applied = item.seq <= max(self._adrift, self._used)
        item.caller.failed(item, self._doubt(why) if may_be_applied else TandemError("refused", why))

    def _give_up_through(self, seq: int, why: str) -> None:
        error = self._doubt(why)
        for item in self.queue:
            if item.seq <= seq:
                item.caller.failed(item, error)
        self.queue = [item for item in self.queue if item.seq > seq]

    def _use(self, producer: str) -> None:
        self._start = b'{"to":%b,"producer":"%b","seq":' % (to_json(self._process), producer.encode())
        self._used = self._sent = self._adrift = 0
        self._numbered = len(self.queue)
        for seq, item in enumerate(self.queue, 1):
            item.seq = seq
