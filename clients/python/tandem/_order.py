"""Keeps the inputs to one process in order, whether they have keys or get numbers. Does no I/O.

Neither kind says anything to the cluster about the other, so a run of one kind leaves only when the run before it has
its outcomes.
"""
import time
from collections.abc import Sequence

from ._errors import TandemError
from ._numbering import (NOBODY, Answer, Input, Numbering, doubt, error_of_refusal, is_unanswered, report_applied,
                         take_lines)
from ._producer import SURELY_REMEMBERED_SECONDS, Producer
from ._text import to_json


class _Keyed:
    """The cluster applies a key once, and takes the lines of a batch to one process in order. So each input is simply
    sent until it has an outcome.

    A copy of an input that was given up may still be on its way, and no blank can take a key's place. So that input is
    sent again, for nobody, before any later one leaves.
    """

    __slots__ = ("queue", "_process", "_strays")

    def __init__(self, process: str) -> None:
        self.queue: list[Input] = []
        self._process = process
        self._strays: list[Input] = []

    def shut_out_strays(self) -> bool:
        """Returns whether later inputs must wait for that."""
        if self._strays:
            # If the cluster had forgotten the key, it would apply the input a second time.
            now = time.time()
            self.queue = [item for item in self._strays if abs(now - item.first_sent) < SURELY_REMEMBERED_SECONDS]
            self._strays = []
        return bool(self.queue) and self.queue[0].caller is NOBODY

    def take(self, most_lines: int, most_bytes: int) -> tuple[list[bytes], int]:
        to = to_json(self._process)
        return take_lines(self.queue, most_lines, most_bytes,
                          lambda item: b'{"to":%b,"key":%b,%b\n' % (to, item.key, item.members))

    def settle(self, answers: Sequence[Answer]) -> bool:
        still_open = []
        for item, answer in zip(self.queue, answers):
            if answer["status"] in ("saved", "duplicate") or "by_handler" in answer:
                report_applied(self._process, item, answer)
            elif "reused" in answer or "kept" in answer:
                item.caller.failed(item, error_of_refusal(answer))
            elif answer["status"] in ("refused", "unread"):
                # The cluster has kept nothing of this refusal, so it speaks only for this copy.
                error = error_of_refusal(answer)
                item.caller.failed(item, doubt(self._process, str(error)) if item.is_adrift else error)
            else:
                item.was_sent = True
                item.is_adrift |= is_unanswered(answer)
                still_open.append(item)
        self.queue[:len(answers)] = still_open
        return len(still_open) < len(answers)

    def give_up(self, error: TandemError) -> None:
        for item in self.queue:
            item.caller.failed(item, doubt(self._process, str(error)) if item.was_sent else error)
            item.caller = NOBODY
        self._strays += [item for item in self.queue if item.was_sent]
        self.queue = []


class Order:
    __slots__ = ("_numbering", "_keyed", "_waiting")

    def __init__(self, process: str, producer: Producer) -> None:
        self._numbering = Numbering(process, producer)
        self._keyed = _Keyed(process)
        self._waiting: list[Input] = []  # From the first input that is of another kind than those under way.

    @property
    def queue(self) -> list[Input]:
        """The inputs that are under way. If there are none, none are waiting either."""
        return self._keyed.queue or self._numbering.queue

    def add(self, item: Input) -> None:
        if self._waiting or not self._admit(item):
            self._waiting.append(item)

    def take(self, most_lines: int, most_bytes: int) -> tuple[list[bytes], int]:
        """The next lines of a batch, at least one, and their size. Until they are settled, the same are taken again."""
        return self._under_way().take(most_lines, most_bytes)

    def settle(self, answers: Sequence[Answer]) -> bool:
        """Takes an answer for each line in flight. Returns whether there was progress."""
        has_progress = self._under_way().settle(answers)
        admitted = 0
        while admitted < len(self._waiting) and self._admit(self._waiting[admitted]):
            admitted += 1
        del self._waiting[:admitted]
        return has_progress

    def give_up(self, error: TandemError) -> None:
        """Fails every input."""
        self._under_way().give_up(error)
        for item in self._waiting:
            item.caller.failed(item, error)
        self._waiting = []

    def _under_way(self) -> Numbering | _Keyed:
        return self._keyed if self._keyed.queue else self._numbering

    def _admit(self, item: Input) -> bool:
        if self._keyed.shut_out_strays():
            return False
        if item.key:
            self._numbering.shut_out_strays()
        if self._numbering.queue if item.key else self._keyed.queue:
            return False
        (self._keyed.queue.append if item.key else self._numbering.add)(item)
        return True
