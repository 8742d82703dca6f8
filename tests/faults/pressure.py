"""Load beyond what the cluster can carry, and state that takes long to copy. The sink's account is judged last."""
import json
import time
import uuid
from collections import Counter
from functools import partial
from typing import Any, Iterable

from gateways import Gateways
from producers import RETRY_PAUSE
from record import Audited
from stage import HEALING_TIME, Failure, Stage, together

PUMPS = 1000
CLIENTS = 4
DROPS = 50  # For each input, so that one round of all the pumps is several seconds' work for the sink.
WORDS_A_MEGABYTE = 125_000
BALLAST_MB = 64
SINKS = 64  # That share the ballast.
Input = tuple[str, str, dict[str, Any]]  # Process, message, body.


class Pressure:
    def __init__(self, stage: Stage, sink: str = "sink/0") -> None:
        """That sink hoards and is audited. Drops always go to sink/0."""
        self._stage = stage
        self._sink = sink
        self._inputs_saved = [0] * CLIENTS
        self._words = 0
        self.pushbacks = 0

    def call(self, process: str, message: str, body: dict[str, Any], seq: int | None = None) -> Any:
        gateways = self._stage.load.gateways()
        path = f"/v1/processes/{process}/inputs/{message}"
        numbered = {"Tandem-Producer": "caller", "Tandem-Seq": str(seq)}
        headers = numbered if seq else {"Idempotency-Key": str(uuid.uuid4())}

        def attempt() -> list[Any]:
            status, lines = gateways.call("POST", path, json.dumps(body), headers)
            gateways.move_on()
            return lines if status == 200 else []
        return self._stage.until(f"{process} to take {message}", attempt)[0].get("reply")

    def call_all(self, inputs: Iterable[Input]) -> None:
        """In one batch, as a new producer."""
        self._send_batch(self._stage.load.gateways(), str(uuid.uuid4()), Counter(), inputs)

    def hoard(self, megabytes: int) -> None:
        for _ in range(megabytes // 10):
            self.call(self._sink, "Hoard", {"words": 10 * WORDS_A_MEGABYTE})
            self._words += 10 * WORDS_A_MEGABYTE

    def add_ballast(self, megabytes: int = BALLAST_MB) -> None:
        """By default a megabyte or two for each shard, as its kept output is after five minutes of the steady load."""
        for sink in range(1, SINKS + 1):
            self.call(f"sink/{sink}", "Hoard", {"words": megabytes * WORDS_A_MEGABYTE // SINKS})

    def whirl(self, seconds: int) -> None:
        """Two processes flood each other, and one messages itself."""
        for whirl, partner, copies in [("a", "b", 5000), ("b", "a", 5000), ("c", "c", 1)]:
            self.call(f"whirl/{whirl}", "Spin", {"partner": f"whirl/{partner}", "copies": copies, "seconds": seconds})

    def flood(self, seconds: float) -> None:
        together(*(partial(self._pump, client, time.monotonic() + seconds) for client in range(CLIENTS)))

    def audit(self, other_drops: int = 0) -> None:
        """Waits for as long as the sink is still catching up."""
        drops = DROPS * sum(self._inputs_saved) + other_drops
        before, account = None, self.call(self._sink, "Audit", {})
        while account != before and account["drops"] < drops:
            time.sleep(5)
            before, account = account, self.call(self._sink, "Audit", {})
        self._stage.note(f"the sink has {account}, after {self.pushbacks} inputs were pushed back")
        self._stage.load.recorder.add(Audited(drops, self._words, **account))

    def _pump(self, client: int, deadline: float) -> None:
        gateways = self._stage.load.gateways()
        producer = str(uuid.uuid4())
        numbers: Counter[str] = Counter()
        pours: list[Input] = [(f"pump/{pump}", "Pour", {"drops": DROPS}) for pump in range(client, PUMPS, CLIENTS)]
        while time.monotonic() < deadline:
            self._send_batch(gateways, producer, numbers, pours)
            self._inputs_saved[client] += len(pours)

    def _send_batch(self, gateways: Gateways, producer: str, numbers: Counter[str], inputs: Iterable[Input]) -> None:
        pending = []
        for process, message, body in inputs:
            numbers[process] += 1
            pending.append(json.dumps({"to": process, "type": message, "body": body, "producer": producer,
                                       "seq": numbers[process]}))
        deadline = time.monotonic() + HEALING_TIME
        while pending:
            if time.monotonic() > deadline:
                raise Failure(f"{len(pending)} inputs were not taken in {HEALING_TIME} s, such as {pending[0]}")
            status, lines = gateways.call("POST", "/v1/inputs", "\n".join(pending))
            if status == 200:
                pending = [sent for sent, line in zip(pending, lines) if line["status"] not in ("saved", "duplicate")]
            if pending:
                self.pushbacks += len(pending)
                gateways.move_on()
                time.sleep(RETRY_PAUSE)
