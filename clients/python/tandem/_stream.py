"""A stream of records that outlasts any outage: it is opened again, at any box, from the position that it has reached.

It has no thread. While nobody reads it, the records wait in the cluster.
"""
import json
import math
import threading
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterator
from typing import Any, Generic, NamedTuple, Self, TypeVar

from ._boxes import Boxes, Exchange, Request, pause_after
from ._errors import TandemError

Item = TypeVar("Item")


class Event(NamedTuple):
    name: str  # Empty for a record.
    id: str | None
    data: Any
    history: str | None = None


def parse_events(text: bytes) -> list[Event]:
    """Whole Server-Sent Events, as a box writes them. One that has only a comment is named "open"."""
    heads = []
    data = []
    for block in text.decode().split("\n\n")[:-1]:
        fields = dict(line.partition(": ")[::2] for line in block.split("\n"))
        if "retry" in fields:
            continue
        heads.append((fields.get("event", "" if "data" in fields else "open"), fields.get("id"), fields.get("history")))
        data.append(fields.get("data", "null"))
    values = json.loads(f"[{','.join(data)}]")
    return [Event(name, id, value, history) for (name, id, history), value in zip(heads, values, strict=True)]


class Stream(ABC, Generic[Item]):
    """Iterate over it, or call `read`, in one thread at a time. Any thread may close it."""

    def __init__(self, boxes: Boxes) -> None:
        self._boxes = boxes
        self._exchange: Exchange | None = None
        self._failures = 0
        self._retry_at = 0.0
        self._closed = False
        self._reading = threading.Lock()
        self._arrived: deque[Item] = deque()
        self._error: TandemError | None = None

    def __iter__(self) -> Iterator[Item]:
        return self

    def __next__(self) -> Item:
        if not self._await_records(math.inf):
            raise StopIteration
        return self._arrived.popleft()

    def read(self, timeout: float | None = None) -> list[Item]:
        """All the records that have arrived. There are none only if the timeout has passed or the stream is closed."""
        if not self._await_records(math.inf if timeout is None else time.monotonic() + timeout):
            return []
        records = list(self._arrived)
        self._arrived.clear()
        return records

    @property
    def closed(self) -> bool:
        return self._closed or self._boxes.closed.is_set()

    def close(self) -> None:
        self._closed = True
        if self._reading.acquire(blocking=False):  # Otherwise the thread that reads hangs up.
            self._hang_up()
            self._reading.release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_error: object) -> None:
        self.close()

    @abstractmethod
    def _request(self) -> Request:
        """For the records after those that have arrived."""

    @abstractmethod
    def _hear(self, event: Event) -> None:
        """Moves the position, and adds any record to `_arrived`."""

    def _await_records(self, deadline: float) -> bool:
        self._boxes.check_process()
        with self._reading:
            while not self._arrived and not self.closed:
                if self._error:
                    raise self._error
                if (pause := min(self._retry_at, deadline) - time.monotonic()) > 0:
                    self._boxes.closed.wait(pause)
                if time.monotonic() >= self._retry_at:
                    self._try_to_advance()
                if time.monotonic() >= deadline:
                    break
            if self.closed:
                self._hang_up()
            return bool(self._arrived) and not self.closed

    def _try_to_advance(self) -> None:
        try:
            self._advance(self._failures)
        except TandemError as error:
            self._failures += 1
            self._retry_at = time.monotonic() + pause_after(self._failures)
            if error.kind != "unavailable":
                self._error = error  # The records that came before it are handed out first.

    def _advance(self, failures: int) -> None:
        def hear_all(text: bytes) -> None:
            for event in parse_events(text):
                self._boxes.note_history(event.history)
                self._hear(event)
                if event.name != "open" and self._failures and self._exchange:
                    self._failures = 0
                    self._exchange.forget_failures()

        try:
            self._exchange = self._exchange or Exchange(self._boxes, self._request(), failures)
            self._exchange.more(b"\n\n", hear_all)
        except BaseException:
            self._hang_up()
            raise

    def _hang_up(self) -> None:
        exchange, self._exchange = self._exchange, None
        if exchange:
            exchange.close()
