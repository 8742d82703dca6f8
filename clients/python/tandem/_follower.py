"""The output of named processes, over one connection, with no record skipped or repeated."""
import time
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from ._boxes import Boxes, Request
from ._errors import TandemError, error_of_status
from ._stream import Event, Stream
from ._text import split_name, to_json


class Position(NamedTuple):
    """A reader that resumes from both a record's number and its era is told of every reset."""
    after: int
    era: int = 0


class Record(NamedTuple):
    process: str
    number: int
    type: str
    body: Any
    missed: int  # How many records just before this one were no longer kept.
    # The cluster went back to an earlier history, as after a restore. The records that this reader saw with this number
    # and higher are no part of it.
    reset: bool
    era: int


@dataclass(slots=True)
class _Reader:
    process: str
    after: int | None
    era: int
    was_reset: bool = False


class Follower(Stream[Record]):
    def __init__(self, boxes: Boxes, positions: Mapping[str, Position | None]) -> None:
        super().__init__(boxes)
        if not positions:
            raise TandemError("refused", "expected at least one process to follow")
        self._readers = []
        for process, position in positions.items():
            split_name(process)
            if position is not None and not (isinstance(position, tuple) and all(map(_is_count, position))):
                raise TandemError("refused", f"expected the whole numbers of a record, got {position!r}")
            self._readers.append(_Reader(process, *(position or (None, 0))))
        self._unplaced = sum(reader.after is None for reader in self._readers)
        boxes.persist(self._place)

    def _place(self, failures: int) -> None:
        """Learns where "now" is, so that the caller gets all that is emitted after `follow` has returned."""
        deadline = time.monotonic() + self._boxes.timing.patience
        while self._unplaced:
            self._advance(failures)
            # The records of other processes must not keep it waiting for a stopped shard.
            if self._unplaced and time.monotonic() > deadline:
                self._hang_up()
                raise TandemError("unavailable", "a shard is silent")

    def _request(self) -> Request:
        lines = (to_json({"process": reader.process, "era": reader.era}
                         | ({} if reader.after is None else {"after": reader.after})) for reader in self._readers)
        return Request("POST", f"/v1/outputs?keepalive={self._boxes.keepalive_ms()}", b"\n".join(lines))

    # A gap needs no handling, since it shows in the next record's number.
    def _hear(self, event: Event) -> None:
        if event.name not in ("", "start", "reset", "era", "refused"):
            return
        data = event.data
        reader = self._readers[data["reader"]]
        if event.name == "":
            number, record = data["number"], data["record"]
            self._arrived.append(Record(reader.process, number, record["type"], record.get("body"),
                                        number - (reader.after or 0) - 1, reader.was_reset, reader.era))
            reader.after, reader.was_reset = number, False
        elif event.name == "start" and reader.after is None:
            reader.after = data["after"]
            self._unplaced -= 1
        elif event.name == "reset":
            reader.after, reader.era, reader.was_reset = data["after"], 0, True
        elif event.name == "era":
            reader.era = data["era"]
        elif event.name == "refused":
            raise error_of_status(data["status"], f"{reader.process}: {data['detail']}")


def _is_count(value: object) -> bool:
    return type(value) is int and 0 <= value < 1 << 64
