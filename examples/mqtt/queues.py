"""The queues in devices.cpp, where the bridge leaves what one device cannot take yet, so that the others can go on.

A later number covers all earlier ones. So a queue that the bridge may not look into is never taken for an empty one.
"""
import logging
import time
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, TypeVar

import tandem

NOT_EMPTY, CONFIRMS = "the queue is not empty", "the device confirms"  # How devices.cpp refuses ExpectEmpty.
LARGEST_KEPT = 1_000_000  # A message may have 1 MiB.
log = logging.getLogger("bridge")
Result = TypeVar("Result")


class Queue(NamedTuple):
    waiting: dict[int, str]
    passed: int
    device_confirms: bool


def queue_in(state: dict[str, Any], bridge: str) -> Queue:
    """Leaves out what has been passed on, and waits only because another bridge has yet to try its own broker."""
    waiting = {each["number"]: each["json"] for each in state["waiting"]
               if each["bridge"] in ("", bridge) or each["number"] > state["passed"]}
    return Queue(waiting, state["passed"], state["device_confirms"])


def persist(what: str, read: Callable[[], Result]) -> Result:
    """Reads until the cluster has answered."""
    while True:
        try:
            return read()
        except tandem.TandemError as error:
            if error.kind in ("refused", "denied"):
                raise
            log.warning("cannot read %s: %s", what, error)
            time.sleep(1)


class Queues:
    """One process for each device, of the type `inbox` or `outbox`. A call that the token does not allow raises."""

    def __init__(self, cluster: tandem.Client, kind: str, bridge: str = "", *, are_used: bool = True) -> None:
        self.cluster = cluster
        self.prefix = kind + "/"
        self.bridge = bridge
        self.are_used = are_used
        self.may_read = are_used  # Otherwise nothing is kept, since the bridge's next run could not find it.
        self.failure: tandem.ErrorKind | None = None  # Of the last write.

    def are_missing(self) -> bool:
        """Whether nothing can be kept, because the module or the token does not allow for that."""
        return not self.may_read or self.failure == "refused"

    def load(self) -> dict[str, Queue]:
        """By the device's key. If the token may not list them, `load_some` still tells whether one is empty."""
        try:
            states = persist(self.prefix + "*", lambda: list(self.cluster.scan(self.prefix))) if self.may_read else []
        except tandem.TandemError as error:
            if error.status in (401, 410):
                raise
            log.warning("cannot read %s*, so one device can hold up the others: %s", self.prefix, error)
            self.may_read = error.kind != "denied"
            return {}
        return {name.removeprefix(self.prefix): queue_in(state, self.bridge) for name, state in states}

    def load_some(self, keys: list[str]) -> dict[str, Queue]:
        """Leaves out those that have nothing to tell, which one batch finds out."""
        return persist(self.prefix + "*", lambda: self._try_to_load(keys)) if self.are_used else {}

    def _try_to_load(self, keys: list[str]) -> dict[str, Queue]:
        refusals: dict[int, tandem.TandemError] = {}
        self.cluster.send_many(((self.prefix + key, "ExpectEmpty", {}) for key in keys), refusals.__setitem__)
        found = {}
        for at, refusal in refusals.items():
            if CONFIRMS in str(refusal) and not self.may_read:
                found[keys[at]] = Queue({}, 0, True)
            elif NOT_EMPTY in str(refusal) or CONFIRMS in str(refusal):
                if process := self.cluster.inspect(self.prefix + keys[at]):
                    found[keys[at]] = queue_in(process["state"], self.bridge)
        return found

    def keep(self, messages: Iterable[tuple[str, int, str, bool]]) -> bool:
        """Takes a key, a number, JSON and whether another bridge may drop it. True if all are saved."""
        inputs = [(key, "Keep", {"number": number, "json": text, "bridge": "" if is_shared else self.bridge})
                  for key, number, text, is_shared in messages]
        if inputs and not self.may_read:
            return self._note_write(tandem.TandemError("refused", "this bridge does not read them"))
        return self._send(inputs)

    def drop_through(self, positions: Iterable[tuple[str, int, bool]]) -> bool:
        """Takes a key, a number and whether the device itself has confirmed that. True if all are saved."""
        return self._send([(key, "Passed", {"number": number, "by_device": by_device, "bridge": self.bridge})
                           for key, number, by_device in positions])

    def drop_only(self, places: Iterable[tuple[str, int]]) -> None:
        self._send([(key, "Passed", {"number": number, "only": True}) for key, number in places])

    def _send(self, inputs: list[tuple[str, str, Any]]) -> bool:
        if not inputs or not self.are_used:
            return True
        errors: dict[int, tandem.TandemError] = {}
        try:
            self.cluster.send_many(((self.prefix + key, kind, body) for key, kind, body in inputs), errors.__setitem__)
        except tandem.SendManyError as failed:
            errors |= failed.failures
        for error in errors.values():
            if error.kind == "denied":
                raise error
        return self._note_write(next(iter(errors.values()), None))

    def _note_write(self, error: tandem.TandemError | None) -> bool:
        if error and not self.failure:
            log.warning("cannot write to %s*, so one device can hold up the others: %s", self.prefix, error)
        self.failure = error.kind if error else None
        return not error
