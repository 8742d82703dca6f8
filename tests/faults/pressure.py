"""Load beyond what the cluster can carry, and state that takes long to copy. The sink's account is judged last."""
import json
import time
import uuid
from functools import partial
from typing import Any

from producers import RETRY_PAUSE
from record import Audited
from stage import Stage, together

PUMPS = 1000
CLIENTS = 4
DROPS = 50  # For each input, so that one round of all the pumps is several seconds' work for the sink.
WORDS_A_MEGABYTE = 125_000


class Pressure:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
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

    def hoard(self, megabytes: int) -> None:
        for _ in range(megabytes // 10):
            self.call("sink/0", "Hoard", {"words": 10 * WORDS_A_MEGABYTE})
            self._words += 10 * WORDS_A_MEGABYTE

    def add_ballast(self) -> None:
        """A megabyte or two for each shard: what its kept output comes to after five minutes of the steady load."""
        for sink in range(1, 65):
            self.call(f"sink/{sink}", "Hoard", {"words": WORDS_A_MEGABYTE})

    def whirl(self, seconds: int) -> None:
        """Two processes flood each other, and one messages itself."""
        for whirl, partner, copies in [("a", "b", 5000), ("b", "a", 5000), ("c", "c", 1)]:
            self.call(f"whirl/{whirl}", "Spin", {"partner": f"whirl/{partner}", "copies": copies, "seconds": seconds})

    def flood(self, seconds: float) -> None:
        together(*(partial(self._pump, client, time.monotonic() + seconds) for client in range(CLIENTS)))

    def audit(self, other_drops: int = 0) -> None:
        """Waits for as long as the sink is still catching up."""
        drops = DROPS * sum(self._inputs_saved) + other_drops
        before, account = None, self.call("sink/0", "Audit", {})
        while account != before and account["drops"] < drops:
            time.sleep(5)
            before, account = account, self.call("sink/0", "Audit", {})
        self._stage.note(f"the sink has {account}, after {self.pushbacks} inputs were pushed back")
        self._stage.load.recorder.add(Audited(drops, self._words, **account))

    def _pump(self, client: int, deadline: float) -> None:
        gateways = self._stage.load.gateways()
        producer = str(uuid.uuid4())
        seq = 0
        while time.monotonic() < deadline:
            seq += 1
            pending = [json.dumps({"to": f"pump/{pump}", "type": "Pour", "body": {"drops": DROPS},
                                   "producer": producer, "seq": seq}) for pump in range(client, PUMPS, CLIENTS)]
            while pending:
                status, lines = gateways.call("POST", "/v1/inputs", "\n".join(pending))
                unsaved = pending if status != 200 else [
                    sent for sent, line in zip(pending, lines) if line["status"] not in ("saved", "duplicate")]
                self._inputs_saved[client] += len(pending) - len(unsaved)
                if pending := unsaved:
                    self.pushbacks += len(pending)
                    gateways.move_on()
                    time.sleep(RETRY_PAUSE)
