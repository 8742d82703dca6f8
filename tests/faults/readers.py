"""Clients that follow a walker's output or read its state, and write down all that they get."""
import json
import time
from contextlib import suppress
from http.client import HTTPResponse
from typing import Any, Iterator, Sequence

from apart import Board, Shared
from gateways import NETWORK_ERRORS, Gateways
from producers import RETRY_PAUSE
from record import Gap, Read, Recorder, Seen, Step

KEEPALIVE_MS = 200


def server_sent_events(response: HTTPResponse) -> Iterator[dict[str, str]]:
    fields: dict[str, str] = {}
    for line in response:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            key, _, value = line.decode().rstrip("\n").partition(":")
            fields[key] = value.removeprefix(" ")


class Reader:
    """Follows one output from its beginning, through whichever box answers."""

    def __init__(self, name: str, walker: str, gateways: Gateways, board: Board) -> None:
        self.walker = walker
        self.position = board.add()
        self.reading = board.add(1)  # At zero, the reader stops reading and leaves its connection open.
        self._name = name
        self._gateways = gateways
        self._id_lead: int | None = 0  # How far ids are ahead of numbers. After a restore, the first record tells.

    def follow(self, known: Sequence[Seen] | None, done: Shared, recorder: Recorder) -> None:
        """In a restored cluster it goes on after the `known` records, which are written down as if it had read them."""
        if known is not None:
            for seen in known:
                recorder.add(seen._replace(reader=self._name))
            self.position.set(len(known))
            self._id_lead = None
        while not done.get():
            with suppress(*NETWORK_ERRORS):
                self._read_stream(done, recorder)
            self._gateways.move_on()
            time.sleep(RETRY_PAUSE)

    def _read_stream(self, done: Shared, recorder: Recorder) -> None:
        self._gateways.start("GET", f"/v1/processes/{self.walker}/output?keepalive={KEEPALIVE_MS}",
                             headers={"Last-Event-ID": str(self.position.get() + (self._id_lead or 0))})
        with self._gateways.response() as response:
            if response.status != 200:
                raise ValueError(f"a stream was answered with {response.status}, which ends a browser's for good")
            for event in server_sent_events(response):
                if done.get():
                    return
                self._take(event, recorder)
                self.reading.wait()

    def _take(self, event: dict[str, str], recorder: Recorder) -> None:
        if event.get("event") == "gap":
            gap = Gap(time.monotonic(), self._name, self.walker, **json.loads(event["data"]))
            recorder.add(gap)
            self.position.set(gap.last)
        elif "event" not in event and "data" in event:
            step = Step(**json.loads(event["data"])["body"])
            if self._id_lead is None:  # If a record were skipped here, the digests would show it.
                self._id_lead = max(0, int(event["id"]) - self.position.get() - 1)
            number = int(event["id"]) - self._id_lead
            recorder.add(Seen(time.monotonic(), self._gateways.box, self._name, self.walker, number, step))
            self.position.set(number)


def read_state(gateways: Gateways, recorder: Recorder, walker: str, final: bool = False) -> dict[str, Any]:
    """Tries until a box answers."""
    asked = time.monotonic()
    while True:
        began = time.monotonic()
        status, lines = gateways.call("GET", f"/v1/processes/{walker}")
        if status in (200, 404):
            break
        gateways.move_on()
        time.sleep(RETRY_PAUSE)
    gateways.succeeded()
    not_running = {"number": 0, "digest": 0, "balance": 0, "awaits_idle": False}
    state: dict[str, Any] = lines[0]["state"] if status == 200 else not_running
    recorder.add(Read(time.monotonic(), began, gateways.box, walker, state["number"], state["digest"], final,
                      earlier_tries=began - asked))
    return state
