"""Clients that send inputs to walkers until each is acknowledged, and write down every try."""
import json
import random
import time
from collections import Counter
from contextlib import suppress
from typing import Any

from gateways import NETWORK_ERRORS, Gateways
from history import is_saved
from record import Answered, Recorder, Reused, Sent

RETRY_PAUSE = 0.03
FAR_AHEAD = 10**9
MOST_HOPS = 6
PROBLEMS = {400: "refused", 409: "gap", 429: "unknown", 503: "unknown", 0: "unknown"}


def body_of(sent: Sent) -> dict[str, Any]:
    return {"producer": sent.producer, "seq": sent.seq, "nonce": sent.nonce, "hops": sent.nonce % (MOST_HOPS + 1)}


class Producer:
    def __init__(self, name: str, gateways: Gateways, recorder: Recorder, chance: random.Random) -> None:
        self._name = name
        self._gateways = gateways
        self._recorder = recorder
        self._chance = chance
        self._numbers: Counter[str] = Counter()
        self._keys = 0

    def send(self, walker: str) -> None:
        self._deliver(self._next_input(walker))

    def send_with_key(self, walker: str) -> None:
        self._keys += 1
        self._deliver(self._write_down(walker, f"{self._name}-key-{self._keys}", 1))

    def send_clumsily(self, walker: str) -> None:
        """Hangs up before the answer, repeats what was acknowledged, uses its number again, and jumps ahead."""
        sent = self._next_input(walker)
        with suppress(*NETWORK_ERRORS):
            self._gateways.start("POST", *self._request(sent))
        for _ in range(2):
            self._gateways.move_on()
            self._deliver(sent)
        status, _ = self._gateways.call("POST", *self._request(sent._replace(nonce=sent.nonce ^ 1)))
        self._recorder.add(Reused(time.monotonic(), walker, sent.producer, sent.seq, status))
        if status == 0 or self._try(sent._replace(seq=sent.seq + FAR_AHEAD)).status != "gap":
            self._gateways.move_on()

    def send_batch(self, walkers: list[str]) -> None:
        pending = [self._next_input(walker) for walker in walkers]
        while pending := self._try_batch(pending):
            self._retry_elsewhere()
        self._gateways.succeeded()

    def _next_input(self, walker: str) -> Sent:
        self._numbers[walker] += 1
        return self._write_down(walker, self._name, self._numbers[walker])

    def _write_down(self, walker: str, producer: str, seq: int) -> Sent:
        sent = Sent(time.monotonic(), walker, producer, seq, self._chance.getrandbits(64))
        self._recorder.add(sent)
        return sent

    def _deliver(self, sent: Sent) -> None:
        while not is_saved(self._try(sent)):
            self._retry_elsewhere()
        self._gateways.succeeded()

    def _retry_elsewhere(self) -> None:
        self._gateways.move_on()
        time.sleep(RETRY_PAUSE)

    def _request(self, sent: Sent) -> tuple[str, str, dict[str, str]]:
        numbered = {"Tandem-Producer": sent.producer, "Tandem-Seq": str(sent.seq)}
        headers = numbered if sent.producer == self._name else {"Idempotency-Key": sent.producer}
        return f"/v1/processes/{sent.name}/inputs/Push", json.dumps(body_of(sent)), headers

    def _try(self, sent: Sent) -> Answered:
        began = time.monotonic()
        status, lines = self._gateways.call("POST", *self._request(sent))
        answer = lines[0] if lines else {}
        return self._answered(sent, began, answer if status == 200 else {**answer, "status": PROBLEMS[status]})

    def _try_batch(self, batch: list[Sent]) -> list[Sent]:
        """Returns those that must be sent again."""
        body = "\n".join(json.dumps({"to": sent.name, "type": "Push", "body": body_of(sent),
                                     "producer": sent.producer, "seq": sent.seq}) for sent in batch)
        began = time.monotonic()
        status, lines = self._gateways.call("POST", "/v1/inputs", body, {"Content-Type": "application/x-ndjson"})
        if status != 200:
            lines = [{"status": PROBLEMS[status]}] * len(batch)
        return [sent for sent, line in zip(batch, lines, strict=True)
                if not is_saved(self._answered(sent, began, line))]

    def _answered(self, sent: Sent, began: float, line: dict[str, Any]) -> Answered:
        mark = [line["reply"]["number"], line["reply"]["digest"]] if "reply" in line else None
        answer = Answered(time.monotonic(), began, self._gateways.box, sent.name, sent.producer, sent.seq,
                          line["status"], mark, line.get("expected"))
        self._recorder.add(answer)
        return answer
