"""The clients of guild.hpp, and those that take in many processes at once: consumers, scans, backups and the table."""
import itertools
import json
import threading
import time
import uuid
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Callable, Iterator

from apart import spawn
from gateways import NETWORK_ERRORS, Gateways
from load import Beat, Load
from network import run
from pressure import Pressure
from producers import RETRY_PAUSE
from readers import KEEPALIVE_MS, server_sent_events
from record import ARCHIVE, LIVE, Act, BackedUp, Consumed, Published, Queried, Recorder, Reopened, Scanned, Trouble
from stage import Stage

HALL = 140  # Members in one shard: enough for a broadcast to be handed out at a pace.
MEMBERS = [f"member/{{hall}}{serial}" for serial in range(HALL)] + [f"member/n{serial}" for serial in range(30)]
CHAIRS = {"chair/all": {"prefix": "member/", "confidant": MEMBERS[HALL - 1]},
          "chair/some": {"prefix": "member/n1", "confidant": "member/n12"}}
DESKS = 8
QUIET = 3.0


def insist(gateways: Gateways, method: str, path: str, body: object = None, key: str | None = None) -> Any:
    """Repeats a request that is safe to repeat, until a box answers it."""
    while True:
        status, lines = gateways.call(method, path, None if body is None else json.dumps(body),
                                      {"Idempotency-Key": key} if key else None)
        if status == 200:
            gateways.succeeded()
            return lines[0]
        if status not in (0, 429, 503):
            raise ValueError(f"{method} {path} was answered with {status}: {lines}")
        gateways.move_on()
        time.sleep(RETRY_PAUSE)


def scan_walkers(gateways: Gateways, source: str) -> Scanned | None:
    """Nothing if it broke off."""
    began = time.monotonic()
    status, lines = gateways.call("GET", "/v1/states?prefix=walker/&fields=number,digest&mail=true")
    if status != 200 or not lines or "end" not in lines[-1]:
        gateways.move_on()
        return None
    gateways.succeeded()
    states = [(line["process"], line["state"]["number"], line["state"]["digest"]) for line in lines if "state" in line]
    mail = [(line["from"], line["to"], line["body"]["from"]["number"]) for line in lines if line.get("type") == "Token"]
    return Scanned(time.monotonic(), began, source, lines[-1]["count"], states, mail)


def consumer_events(gateways: Gateways, consumer: str, after: str | None) -> Iterator[dict[str, str]]:
    """Until the connection ends."""
    with suppress(*NETWORK_ERRORS):
        gateways.start("GET", f"/v1/consumers/{consumer}/output?keepalive={KEEPALIVE_MS}",
                       headers={"Last-Event-ID": after} if after else None)
        with gateways.response() as response:
            if response.status == 200:
                yield from server_sent_events(response)


def is_record(event: dict[str, str]) -> bool:
    if event.get("event", "alive") != "alive":
        raise ValueError(f"a consumer's reader got {event}")
    return "event" not in event and "data" in event


def query_desks(beat: Beat, clients: list[Gateways], recorder: Recorder) -> None:
    serials = itertools.count(1)

    def query(gateways: Gateways) -> None:
        serial, began, key = next(serials), time.monotonic(), str(uuid.uuid4())
        path = f"/v1/processes/desk/{serial % DESKS}/inputs/Query"
        while (answer := insist(gateways, "POST", path, {"serial": serial}, key)).get("deferred"):
            pass
        reply = answer.get("reply")
        recorder.add(Queried(time.monotonic(), began, serial, reply and [reply["serial"], reply["value"]]))
    beat.repeat_each(recorder, [(0.05, partial(query, gateways)) for gateways in clients])


class ConsumerReader:
    def __init__(self, load: Load, consumer: str, name: str, done: threading.Event) -> None:
        self.ids: list[str] = []
        self._load = load
        self._consumer = consumer
        self._name = name
        self.thread = spawn(load.recorder, partial(self._follow, done))

    def _follow(self, done: threading.Event) -> None:
        gateways = self._load.gateways()
        while not done.is_set():
            for event in consumer_events(gateways, self._consumer, self.ids[-1] if self.ids else None):
                if done.is_set():
                    return
                if is_record(event):
                    self._take(event["id"], json.loads(event["data"]))
            gateways.move_on()
            time.sleep(RETRY_PAUSE)

    def _take(self, record_id: str, data: dict[str, Any]) -> None:
        body = Act(**data["body"]) if data["type"] == "Act" else data["body"]["digest"]
        self._load.recorder.add(
            Consumed(time.monotonic(), self._consumer, self._name, record_id, data["process"], data["number"], body))
        self.ids.append(record_id)


class Guild:
    """Two consumers take every record. One is read by two readers and acknowledged, and the other only at the end."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._load = stage.load
        self._serials = itertools.count(1)
        self._readers: list[ConsumerReader] = []
        self._done = threading.Event()

    def start(self) -> None:
        """Before any other input, so that the consumers miss nothing."""
        load = self._load
        for consumer in (LIVE, ARCHIVE):
            insist(load.gateways(), "PUT", f"/v1/consumers/{consumer}", {"prefix": "", "types": ["Step", "Act"]})
        self._readers = [ConsumerReader(load, LIVE, name, self._done) for name in ("first", "second")]
        Pressure(self._stage).call_all((member, "Enrol", {}) for member in MEMBERS)
        Pressure(self._stage).call_all((chair, "Open", plan) for chair, plan in CHAIRS.items())
        load.run_apart(partial(query_desks, load.beat, [load.gateways() for _ in range(4)]))
        clients: list[tuple[float, Callable[[Gateways], None]]] = [
            (0.7, self._publish), (0.5, self._scan), (0.5, self._acknowledge)]
        for period, client in clients:
            load.repeat(period, partial(client, load.gateways()))

    def keep_backing_up(self, folder: Path) -> None:
        """Always into one folder, of which a linked copy is kept after each try, whether that succeeded or not."""
        began_of_last: list[float] = []

        def back_up() -> None:
            began = time.monotonic()
            outcome = self._stage.tandem("backup", "--to", str(folder / "backup"))
            if outcome.returncode == 0:
                began_of_last[:] = [began]
            else:
                self._stage.note(f"a backup failed: {outcome.stderr.strip()}")
            if began_of_last:
                run("cp", "-al", folder / "backup", folder / (name := f"backup{next(self._serials)}"))
                self._load.recorder.add(BackedUp(time.monotonic(), began_of_last[0], name, outcome.returncode == 0))
        self._load.repeat(3, back_up)

    def finish(self) -> None:
        """After the load has come to rest."""
        ending = spawn(self._load.recorder, self._drain)
        ending.join(90)
        self._done.set()
        if ending.is_alive():
            self._load.recorder.add(Trouble(time.monotonic(), "the guild and its consumers did not come to rest"))
        for reader in self._readers:
            reader.thread.join(10)

    def _drain(self) -> None:
        gateways = self._load.gateways()
        Pressure(self._stage).call_all((chair, "Adjourn", {}) for chair in CHAIRS)
        self._readers.append(ConsumerReader(self._load, ARCHIVE, "last", self._done))
        before = None
        while True:
            kept = insist(gateways, "GET", f"/v1/consumers/{ARCHIVE}")["records"]
            if kept == before and all(len(reader.ids) >= kept for reader in self._readers):
                return
            before = kept
            time.sleep(QUIET)

    def _publish(self, gateways: Gateways) -> None:
        """A try that is not confirmed may take effect at any later time, so each has an edition of its own."""
        edition = next(self._serials)
        status, lines = gateways.call("PUT", "/v1/tables/edition", json.dumps({"number": edition}))
        self._load.recorder.add(Published(time.monotonic(), edition, lines[0]["version"] if status == 200 else None))
        if status == 200:
            gateways.succeeded()
        else:
            gateways.move_on()

    def _scan(self, gateways: Gateways) -> None:
        if scanned := scan_walkers(gateways, "a scan"):
            self._load.recorder.add(scanned)

    def _acknowledge(self, gateways: Gateways) -> None:
        """All but the last record that both readers have. Then a new stream, on another box, must start with that."""
        if (both := min(len(reader.ids) for reader in self._readers)) < 2:
            return
        acknowledged = self._readers[0].ids[both - 2]
        insist(gateways, "POST", f"/v1/consumers/{LIVE}/ack", {"id": acknowledged})
        gateways.move_on()
        if first := next(filter(is_record, consumer_events(gateways, LIVE, None)), None):
            self._load.recorder.add(Reopened(time.monotonic(), acknowledged, first["id"]))
        gateways.close()
