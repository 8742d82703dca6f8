"""Numbers the inputs to one process so that each is applied once and in order. Does no I/O.

The cluster applies a number once, so sending again is always safe. But an invalid input uses up no number, and a stray
copy of it may be valid when it arrives, as after a deploy. Even a proxy can make such a copy. So a blank takes the
input's place, and only when that has used up the number is the input reported as refused.
"""
import time
from collections.abc import Callable, Sequence
from typing import Any, Protocol

from ._errors import TandemError
from ._producer import SURELY_REMEMBERED_SECONDS, Producer
from ._text import explain_refusal, to_json

# A line of a batch's answer. The status "unread" is the client's own: the request was turned down before any box looked
# at the line, which says nothing of earlier copies.
Answer = dict[str, Any]

_NUMBER_TAKEN = "another input has one of this client's numbers"
_OUTCOME_LOST = "the cluster no longer knows what became of it"


class Caller(Protocol):
    # Only the latest input's reply is sure to be kept for a retry, so nothing may be sent past one that wants it.
    wants_reply: bool

    def saved(self, item: "Input", reply: Any) -> None: ...

    def failed(self, item: "Input", error: TandemError) -> None: ...


class Input:
    __slots__ = ("members", "caller", "place", "seq", "first_sent", "refusal", "key", "was_sent", "is_adrift")

    def __init__(self, members: bytes, caller: Caller, place: int, key: bytes = b"") -> None:
        self.members = members  # The JSON of `type` and `body`, and the line's closing brace.
        self.caller = caller
        self.place = place
        self.seq = 0
        self.first_sent = 0.0  # By the wall clock, which goes on while the machine sleeps.
        self.refusal: TandemError | None = None  # While this is set, a blank is sent in the input's place.
        self.key = key  # As JSON. If it has one, it takes no number.
        self.was_sent = False  # It has a key, and a copy of it may have reached a box.
        self.is_adrift = False  # It has a key, and a copy of it went unanswered.


class _Nobody:
    """Hears of what is sent to shut out the stray copies of inputs that were given up."""

    wants_reply = False

    def saved(self, item: Input, reply: Any) -> None:
        pass

    def failed(self, item: Input, error: TandemError) -> None:
        pass


NOBODY = _Nobody()


def is_sound(answer: Answer) -> bool:
    status = answer["status"]
    if status == "gap":
        return type(answer["expected"]) is int and answer["expected"] > 0
    if status == "expired":
        return type(answer["now"]) is int
    if "compared" in answer and type(answer["next"]) is not int:
        return False
    return status in ("saved", "duplicate", "unknown") or (status == "refused" and "detail" in answer)


def is_unanswered(answer: Answer) -> bool:
    """Whether the line may have had an effect that its answer does not tell."""
    return answer["status"] == "unknown" and "taken" not in answer


def error_of_refusal(answer: Answer) -> TandemError:
    if "denied" in answer:
        return TandemError("denied", answer["detail"], 403)
    return TandemError("refused", explain_refusal(answer["detail"]))


def _why_no_reply(answer: Answer) -> str | None:
    if "parked" in answer:
        return f"is parked: {answer['parked']}"
    if "deferred" in answer:
        return "has not yet replied"
    return "no longer has its reply" if "forgotten" in answer else None


def doubt(process: str, why: str) -> TandemError:
    return TandemError("unknown", f"an input to {process} may or may not be applied: {why}")


def report_applied(process: str, item: Input, answer: Answer) -> None:
    """Gives an input that has reached its process its outcome."""
    if "by_handler" in answer:
        item.caller.failed(item, TandemError("refused", answer["detail"]))
    elif "perhaps_refused" in answer:
        item.caller.failed(item, doubt(process, _OUTCOME_LOST))
    elif item.caller.wants_reply and (why := _why_no_reply(answer)):
        item.caller.failed(item, TandemError("unknown", f"the input is saved, but {process} {why}"))
    else:
        item.caller.saved(item, answer.get("reply"))


def take_lines(queue: Sequence[Input], most_lines: int, most_bytes: int,
               line_of: Callable[[Input], bytes]) -> tuple[list[bytes], int]:
    """The lines of the first inputs, at least one, and their size."""
    lines: list[bytes] = []
    size = 0
    now = time.time()
    for item in queue:
        line = line_of(item)
        if lines and size + len(line) > most_bytes:
            break
        size += len(line)
        lines.append(line)
        item.first_sent = item.first_sent or now
        if item.caller.wants_reply or len(lines) == most_lines:
            break
    return lines, size


class Numbering:
    __slots__ = ("queue", "_process", "_producer", "_start", "_in_flight", "_numbered", "_used", "_sent", "_adrift")

    def __init__(self, process: str, producer: Producer) -> None:
        self.queue: list[Input] = []
        self._process = process
        self._in_flight = 0
        self._numbered = 0
        self._used = 0  # The highest number that the cluster is known to have used up.
        self._sent = 0  # The highest number that may have reached a box.
        self._adrift = 0  # The highest number of which a copy went unanswered.
        self._use(producer)

    def add(self, item: Input) -> None:
        self.shut_out_strays()
        self._number(item)

    def shut_out_strays(self) -> None:
        """A stray copy of an input that was given up must not follow a later input."""
        while self._numbered < self._sent:
            blank = Input(b"", NOBODY, 0)
            blank.refusal = TandemError("refused", "")
            self._number(blank)

    def _number(self, item: Input) -> None:
        item.seq = self._numbered = self._numbered + 1
        self.queue.append(item)

    def take(self, most_lines: int, most_bytes: int) -> tuple[list[bytes], int]:
        """The next lines of a batch, at least one, and their size. Until they are settled, the same are taken again."""
        lines, size = take_lines(self.queue, most_lines, most_bytes, self._line_of)
        self._in_flight = len(lines)
        return lines, size

    def _line_of(self, item: Input) -> bytes:
        return b"%b%d,%b\n" % (self._start, item.seq, item.members if item.refusal is None else b'"blank":true}')

    def settle(self, answers: Sequence[Answer]) -> bool:
        """Takes an answer for each line in flight. Returns whether there was progress."""
        sent = self.queue[:self._in_flight]
        sent_before, self._sent = self._sent, max(self._sent, sent[-1].seq)
        if answers[0]["status"] == "expired":
            self._renew(answers[0])
            return False
        # Behind another line, a gap would mean only that this one overtook it.
        dead_end = "the cluster has forgotten this client's numbers" if answers[0]["status"] == "gap" else None
        still_open = []
        has_progress = is_behind_reuse = False
        for item, answer in zip(sent, answers):
            status = answer["status"]
            is_new_yet_repeat = status == "duplicate" and item.seq > sent_before
            if "compared" in answer and (is_new_yet_repeat or answer["next"] > self._sent + 1):
                dead_end = _NUMBER_TAKEN  # As when this machine was put back to a snapshot.
                item.caller.failed(item, self._doubt(dead_end))
            elif status == "saved" or status == "duplicate" or "by_handler" in answer:
                self._conclude(item, answer)
            elif status in ("unknown", "gap", "expired") or is_behind_reuse:
                if is_unanswered(answer):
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
                dead_end = _NUMBER_TAKEN
                self._refuse_unless_adrift(item, TandemError("refused", answer["detail"]))
            elif item.refusal is not None:  # Even the blank is refused, as when the name or the token is at fault.
                dead_end = answer["detail"]
                self._refuse_unless_adrift(item, item.refusal)
            elif item.seq <= self._used:
                item.caller.failed(item, self._doubt(answer["detail"]))
            else:
                item.refusal = error_of_refusal(answer)
                still_open.append(item)
            has_progress = True
        self.queue[:self._in_flight] = still_open
        if is_behind_reuse:
            self.queue = [item for item in self.queue if item.members or item.seq > self._used]
        if dead_end is not None:
            self._give_up_through(max(self._adrift, self._used), dead_end)
            self._use(Producer())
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
        if item.refusal is None or "by_handler" in answer:
            report_applied(self._process, item, answer)
        else:
            item.caller.failed(item, self._doubt(_OUTCOME_LOST) if "compared" in answer else item.refusal)

    def _renew(self, expired: Answer) -> None:
        """The first input met an expired producer, so no copy of any will be applied from now on."""
        in_doubt = self._used
        if expired.get("forgotten"):
            now = time.time()
            for item in self.queue:
                if item.seq <= self._sent and abs(now - (item.first_sent or now)) > SURELY_REMEMBERED_SECONDS:
                    in_doubt = max(in_doubt, item.seq)
        self._give_up_through(in_doubt, _OUTCOME_LOST)
        self._use(self._producer.renewed(expired["now"]))

    def _doubt(self, why: str) -> TandemError:
        return doubt(self._process, why)

    def _refuse_unless_adrift(self, item: Input, refusal: TandemError) -> None:
        may_be_applied = item.seq <= max(self._adrift, self._used)
        item.caller.failed(item, self._doubt(str(refusal)) if may_be_applied else refusal)

    def _give_up_through(self, seq: int, why: str) -> None:
        error = self._doubt(why)
        for item in self.queue:
            if item.seq <= seq:
                item.caller.failed(item, error)
        self.queue = [item for item in self.queue if item.seq > seq]

    def _use(self, producer: Producer) -> None:
        self._producer = producer
        self._start = b'{"to":%b,"producer":"%b","seq":' % (to_json(self._process), producer.name.encode())
        self._used = self._sent = self._adrift = 0
        self._numbered = len(self.queue)
        for seq, item in enumerate(self.queue, 1):
            item.seq = seq
            item.first_sent = 0.0
