"""The queues in devices.cpp, where the bridge leaves what one device cannot take yet, so that the others can go on."""
import logging
import time
from collections.abc import Iterable
from typing import Any, NamedTuple

import tandem

LASTING_FAILURES = ("refused", "denied")
NOT_EMPTY = "the queue is not empty"  # How devices.cpp refuses ExpectEmpty.
log = logging.getLogger("bridge")


class Queue(NamedTuple):
    waiting: dict[int, str]
    passed: int
    device_confirms: bool


def queue_in(state: dict[str, Any], bridge: str) -> Queue:
    """Leaves out what has been passed on, and waits only because another bridge has yet to try its own broker."""
    waiting = {each["number"]: each["json"] for each in state["waiting"]
               if each["bridge"] in ("", bridge) or each["number"] > state["passed"]}
    return Queue(waiting, state["passed"], state["device_confirms"])


class Queues:
    """One process for each device, of the type `inbox` or `outbox`."""

    def __init__(self, cluster: tandem.Client, kind: str, bridge: str = "") -> None:
        self.cluster = cluster
        self.prefix = kind + "/"
        self.bridge = bridge
        self.failure: tandem.ErrorKind | None = None  # Of the last write.

    def are_missing(self) -> bool:
        """Whether the last write failed because the module or the token does not allow for them."""
        return self.failure in LASTING_FAILURES

    def load(self) -> dict[str, Queue]:
        """By the device's key. There are none if the module or the token does not allow for them."""
        while True:
            try:
                states = self.cluster.scan(self.prefix)
                return {name.removeprefix(self.prefix): queue_in(state, self.bridge) for name, state in states}
            except tandem.TandemError as error:
                log.warning("cannot read %s*: %s", self.prefix, error)
                if error.kind in LASTING_FAILURES:
                    return {}
                time.sleep(1)

    def load_some(self, keys: list[str]) -> dict[str, Queue]:
        """Leaves out those that are empty, which one batch finds out."""
        while True:
            refusals: dict[int, tandem.TandemError] = {}
            try:
                self.cluster.send_many(((self.prefix + key, "ExpectEmpty", {}) for key in keys), refusals.__setitem__)
                found = {keys[at]: self.cluster.inspect(self.prefix + keys[at])
                         for at, refusal in refusals.items() if NOT_EMPTY in str(refusal)}
                return {key: queue_in(process["state"], self.bridge) for key, process in found.items() if process}
            except tandem.TandemError as error:
                if error.kind in LASTING_FAILURES:
                    return {}
                log.warning("cannot read %s*: %s", self.prefix, error)
                time.sleep(1)

    def keep(self, messages: Iterable[tuple[str, int, str, bool]]) -> bool:
        """Takes a key, a number, JSON and whether another bridge may drop it. True if all are saved."""
        return self._send([(key, "Keep", {"number": number, "json": text, "bridge": "" if is_shared else self.bridge})
                           for key, number, text, is_shared in messages])

    def drop_through(self, positions: Iterable[tuple[str, int, bool]]) -> bool:
        """Takes a key, a number and whether the device itself has confirmed that. True if all are saved."""
        return self._send([(key, "Passed", {"number": number, "by_device": by_device, "bridge": self.bridge})
                           for key, number, by_device in positions])

    def _send(self, inputs: list[tuple[str, str, Any]]) -> bool:
        if not inputs:
            return True
        try:
            self.cluster.send_many((self.prefix + key, message, body) for key, message, body in inputs)
            self.failure = None
        except tandem.TandemError as error:
            if not self.failure:
                log.warning("cannot write to %s*, so one device can hold up the others: %s", self.prefix, error)
            self.failure = error.kind
        return not self.failure
