"""A durable consumer: the records of all processes under a prefix, kept until they are acknowledged."""
import time
from typing import Any, NamedTuple

from ._boxes import Boxes, Request
from ._errors import error_of_status
from ._stream import Event, Stream
from ._text import escape, to_json


class _ConsumedFields(NamedTuple):
    process: str
    number: int
    type: str
    body: Any
    id: str  # The position just after this record. Acknowledge it, or store it and resume from it.
    reset: bool  # The cluster went back to an earlier history, as after a restore, so numbers may come again.


class ConsumedRecord(_ConsumedFields):
    """Programs unpack it as a tuple of six, so its other values are only attributes."""
    missed: bool = False  # Records before this one were acknowledged while this reader was away, so it lacks them.
    perhaps_repeated: bool = False  # After a recovery or a reset, this reader may have had it under another id.
    _id_offset: int = 0

    @property
    def plain_id(self) -> int:
        """Equals `number` until a restore or a recovery, and unlike that goes on rising through them."""
        return self.number + self._id_offset


class Consumer(Stream[ConsumedRecord]):
    def __init__(self, boxes: Boxes, name: str, after: str | None) -> None:
        super().__init__(boxes)
        self._path = f"/v1/consumers/{escape(name)}"
        self._after = after
        self._start: str | None = None
        self._was_reset = False
        self._has_missed = False

    def open(self) -> str:
        """Returns once the stream is open, with the id that it starts after. Reading opens it too."""
        while self._start is None and not self.closed:
            self._await_records(time.monotonic() + 0.01)
        return self._start or ""

    def ack(self, id: str) -> None:
        """Returns once the cluster has let go, for good, of the record with this id and of all before it."""
        self._boxes.call(Request("POST", self._path + "/ack", to_json({"id": id})))

    def backlog(self) -> dict[str, Any]:
        """What the cluster keeps for this consumer, such as its "records" and "quota_percent"."""
        return self._boxes.call(Request("GET", self._path))

    def _request(self) -> Request:
        after = f"&after={escape(self._after)}" if self._after else ""
        return Request("GET", f"{self._path}/output?keepalive={self._boxes.keepalive_ms()}{after}")

    def _hear(self, event: Event) -> None:
        data = event.data
        if event.name == "refused":
            raise error_of_status(data["status"], data["detail"])
        if event.name == "":
            if not event.id:
                raise ValueError("a record came without its id")
            number = data["number"]
            record = ConsumedRecord(data["process"], number, data["type"], data["body"], event.id, self._was_reset)
            if self._has_missed:  # Most records need no attribute of their own, and so no dictionary.
                record.missed = True
            if "perhaps_repeated" in data:
                record.perhaps_repeated = True
            if "plain_id" in data:
                record._id_offset = data["plain_id"] - number
            self._arrived.append(record)
            self._was_reset = self._has_missed = False
        self._was_reset |= event.name == "reset"
        self._has_missed |= event.name == "gap"
        self._after = event.id or self._after
        if self._start is None and event.name in ("open", "reset"):
            self._start = self._after or ""
