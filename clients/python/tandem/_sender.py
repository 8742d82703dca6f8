"""Gathers the inputs of every thread into batches, and sends each until it has an outcome.

A process is in one batch at a time, which keeps its inputs in order. One that makes no progress rests, so that it does
not hold up the others. Threads of the sender's own do this, so an interrupt in the caller cannot upset the numbers.
"""
import heapq
import itertools
import json
import threading
import time
from collections import deque
from typing import Any

from ._boxes import Boxes, Exchange, Request, pause_after
from ._errors import TandemError
from ._numbering import Answer, Input, is_sound
from ._order import Order
from ._producer import Producer
from ._text import input_to_json, key_to_json, split_name

_MOST_WORKERS = 3  # And one for each `ask`.
_LONGEST_REPLY = 25.0  # A box waits 20 s for a reply that the handler has deferred.
_WORKER_IDLE_SECONDS = 1.0
_BATCH_LINES = 2000
_FEWEST_LINES = 32
_BATCH_BYTES = 500_000
_TOO_LARGE = 413
_ANSWERS = "application/x-ndjson;outcomes=final"
_NO_WAITING = _ANSWERS + ";replies=immediate"  # The box then waits for no deferred reply.
_STALLED = "the process is overloaded, or its shard is stopped"


class Call:
    """The inputs of one call that have no outcome yet. The sender's lock guards it."""

    def __init__(self, lock: threading.Lock, wants_reply: bool) -> None:
        self.wants_reply = wants_reply
        self.changed = threading.Condition(lock)
        self.pending = 0
        self.pending_bytes = 0
        self.reply: Any = None
        self.failures: dict[int, TandemError] = {}

    def saved(self, item: Input, reply: Any) -> None:
        self.reply = reply
        self.pending -= 1
        self.pending_bytes -= len(item.members)

    def failed(self, item: Input, error: TandemError) -> None:
        self.failures[item.place] = error
        self.saved(item, None)


class _Destination(Order):
    __slots__ = ("failures", "progress_at")
    failures: int
    progress_at: float


class _Batch:
    def __init__(self) -> None:
        self.parts: list[tuple[_Destination, int]] = []
        self.lines: list[bytes] = []
        self.size = 0
        self.wants_reply = False
        self.is_answered = False
        self.credit: int | None = None  # The lines that a box which is short of time wants in the next batch.


class Sender:
    def __init__(self, boxes: Boxes, even_if_held: bool) -> None:
        self.producer = Producer()
        self._boxes = boxes
        self._wishes = ";held=saved" if even_if_held else ""
        self._lock = threading.Lock()
        self._has_work = threading.Condition(self._lock)
        self._destinations: dict[str, _Destination] = {}
        # A destination with inputs is in one of these, or in a batch.
        self._ready: deque[_Destination] = deque()
        self._retrying: deque[_Destination] = deque()
        self._resting: list[tuple[float, int, _Destination]] = []
        self._turns = itertools.count()
        self._waiting: set[Call] = set()
        self._workers = 0
        self._busy_workers = 0
        self._asks = 0  # In flight.
        self._progress_at = 0.0  # The latest of any destination.
        self._most_bytes = _BATCH_BYTES  # Lowered when something on the way, such as a proxy, finds a batch too large.
        self._most_lines = _BATCH_LINES

    def begin(self, wants_reply: bool = False) -> Call:
        return Call(self._lock, wants_reply)

    def add(self, call: Call, place: int, process: str, message: str, body: Any, key: str | None) -> None:
        self._boxes.check_process()
        members = input_to_json({"type": message, "body": {} if body is None else body})[1:]
        item = Input(members, call, place, b"" if key is None else key_to_json(key))
        with self._lock:
            to = self._destinations.get(process) if isinstance(process, str) else None
            if to is None:
                split_name(process)
                to = self._destinations[process] = _Destination(process, self.producer.latest())
            if not to.queue:
                if not self._ready:
                    self._summon_worker()
                to.failures = 0
                to.progress_at = time.monotonic()
                self._ready.append(to)
            to.add(item)
            call.pending += 1
            call.pending_bytes += len(item.members)

    def wait(self, call: Call, most_inputs: int = 0, most_bytes: int = 0) -> None:
        """Until the call has no more than so much pending."""
        self._boxes.check_process()
        with self._lock:
            self._waiting.add(call)
            try:
                call.changed.wait_for(lambda: call.pending <= most_inputs and call.pending_bytes <= most_bytes)
            finally:
                self._waiting.discard(call)

    def take_failures(self, call: Call) -> dict[int, TandemError]:
        with self._lock:
            failures, call.failures = call.failures, {}
        return failures

    def _summon_worker(self) -> None:
        if self._busy_workers < self._workers:
            self._has_work.notify()
        elif self._workers < _MOST_WORKERS + self._asks:
            threading.Thread(target=self._work, name="tandem-sender", daemon=True).start()
            self._workers += 1

    def _work(self) -> None:
        while batch := self._next_batch():
            answers, trouble = self._post(batch)
            with self._lock:
                self._busy_workers -= 1
                self._asks -= batch.wants_reply
                self._settle(batch, answers, trouble)
                for call in self._waiting:
                    call.changed.notify()

    def _next_batch(self) -> _Batch | None:
        idle_until = time.monotonic() + _WORKER_IDLE_SECONDS
        with self._lock:
            while True:
                now = time.monotonic()
                while self._resting and self._resting[0][0] <= now:
                    self._retrying.append(heapq.heappop(self._resting)[2])
                if self._ready or self._retrying:
                    break
                if not self._resting and now >= idle_until:
                    self._workers -= 1
                    return None
                self._has_work.wait((self._resting[0][0] if self._resting else idle_until) - now)
            # A batch is answered with its slowest line, so those that have stalled travel apart, and in turn.
            is_retry = self._retrying and (not self._ready or next(self._turns) % 2 == 0)
            batch = self._gather(self._retrying if is_retry else self._ready)
            self._busy_workers += 1
            self._asks += batch.wants_reply
            if self._ready or self._retrying or self._resting:
                self._summon_worker()
            return batch

    def _gather(self, waiting: deque[_Destination]) -> _Batch:
        batch = _Batch()
        most_lines = self._most_lines
        while waiting and batch.size < self._most_bytes and len(batch.lines) < most_lines and not batch.wants_reply:
            room = self._most_bytes - batch.size
            lines, size = waiting[0].take(most_lines - len(batch.lines), room)
            wants_reply = waiting[0].queue[len(lines) - 1].caller.wants_reply
            # A huge input goes alone, so that no other is refused with it. So does an ask, whose reply may be slow.
            if batch.parts and (size > room or wants_reply):
                break
            batch.wants_reply = wants_reply
            to = waiting.popleft()
            if to.failures == 0:  # It has only been waiting behind others, which is no stall while they get on.
                to.progress_at = max(to.progress_at, self._progress_at)
            batch.parts.append((to, len(lines)))
            batch.lines += lines
            batch.size += size
        return batch

    def _post(self, batch: _Batch) -> tuple[list[Answer] | None, TandemError]:
        """There are no answers if no box took the batch."""
        stalled: list[Answer] = []  # The answers of a box that took no line, and so is left.

        def parse(text: bytes) -> list[Answer]:
            answers: list[Answer] = json.loads(b"[%b]" % text.strip().replace(b"\n", b","))
            if len(answers) != len(batch.lines) or not all(map(is_sound, answers)):
                raise ValueError("the answer is malformed")
            if all(answer["status"] == "unknown" and "over_rate" not in answer for answer in answers):
                stalled.extend(answers)
                raise TandemError("unavailable", _STALLED)
            return answers

        failures = max(to.failures for to, _ in batch.parts)
        timing = self._boxes.timing
        if batch.wants_reply and failures:
            timing = timing._replace(silence=max(timing.silence, min(_LONGEST_REPLY, timing.patience)))
        accept = (_ANSWERS if batch.wants_reply else _NO_WAITING) + self._wishes
        request = Request("POST", "/v1/inputs", b"".join(batch.lines), accept)
        exchange = Exchange(self._boxes, request, failures, timing)
        try:
            answers = exchange.whole(parse)
            credit = exchange.header("Tandem-Credit") or ""
            batch.is_answered = True
            batch.credit = int(credit) if credit.isdecimal() and len(credit) < 10 else None
            return answers, TandemError("unavailable", _STALLED)
        except TandemError as error:
            if error.kind == "denied" or not exchange.has_left:
                return None, error
            answer = {"status": "unread" if error.kind == "refused" else "unknown", "detail": str(error)}
            return stalled or [answer] * len(batch.lines), error

    def _follow_credit(self, batch: _Batch, trouble: TandemError) -> None:
        """A full batch that got no answer may have been given up while it waited for its turn."""
        lines = self._most_lines
        if batch.is_answered:
            lines = 2 * lines if batch.credit is None else batch.credit
        elif trouble.kind == "unavailable" and 2 * len(batch.lines) > lines:
            lines = len(batch.lines) // 4
        self._most_lines = min(max(lines, _FEWEST_LINES), _BATCH_LINES)

    def _settle(self, batch: _Batch, answers: list[Answer] | None, trouble: TandemError) -> None:
        if trouble.status == _TOO_LARGE and len(batch.lines) > 1:
            self._most_bytes = min(self._most_bytes, batch.size // 2)
            self._ready.extend(to for to, _ in batch.parts)
            return
        self._follow_credit(batch, trouble)
        now = time.monotonic()
        is_hopeless = trouble.kind in ("denied", "unknown") or self._boxes.closed.is_set()
        due_at: dict[int, float] = {}  # Those that failed together come back together.
        first = 0
        for to, count in batch.parts:
            if answers is not None and to.settle(answers[first:first + count]):
                to.failures = 0
            else:
                to.failures += 1
            if answers is not None and (to.failures == 0 or "over_rate" in answers[first]):
                # A token's rate holds an input back only until its turn comes, so that uses no patience.
                to.progress_at = self._progress_at = now
            first += count
            if is_hopeless or now - to.progress_at > self._boxes.timing.patience:
                to.give_up(trouble)
            elif to.queue and to.failures == 0:
                self._ready.append(to)
            elif to.queue:
                due = due_at.setdefault(to.failures, now + pause_after(to.failures))
                heapq.heappush(self._resting, (due, id(to), to))
