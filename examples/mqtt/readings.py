"""Carries readings from devices to their processes. One is acknowledged to the broker only once the cluster has it."""
import bisect
import json
import logging
import math
import sys
import threading
import time
from decimal import Decimal
from typing import Any, NamedTuple

import tandem
from broker import Broker
from queues import LARGEST_KEPT, Queue, Queues, persist
from receipts import Receipts
from topics import key_in

log = logging.getLogger("bridge")
PATIENCE = 3  # After so many seconds, a reading goes to its device's inbox.
RETRIED_AT_ONCE = 1000  # Of one device.
DEEPEST = 200  # The cluster takes far less. Near 1,000, Python can read a value and then fail to write it.


class Reading(NamedTuple):
    key: str
    serial: int
    body: dict[str, Any]


def object_of(members: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(found := dict(members)) != len(members):
        raise ValueError("it names a field twice")
    return found


def number_of(text: str) -> float:
    """For a number with a point or an exponent. As a float, it must not pass for a whole number that it is not."""
    rounded = float(text)
    if not rounded.is_integer() or abs(rounded) > 2 ** 64 or (exact := Decimal(text)) == rounded:
        return rounded
    if exact != int(exact):
        raise ValueError(f"{text[:40]} has more digits than a float can hold")
    return int(exact)


def check_depth(body: object) -> None:
    level = [body]
    for _ in range(DEEPEST):
        level = [inner for each in level if isinstance(each, dict | list)
                 for inner in (each.values() if isinstance(each, dict) else each)]
        if not level:
            return
    raise ValueError("it is nested too deeply")


def reading_of(key: str, payload: bytes | str) -> Reading:
    body = json.loads(payload, object_pairs_hook=object_of, parse_float=number_of)
    serial = body.get("serial") if isinstance(body, dict) else None
    # The process would take a missing serial for 0, and so for a repeat.
    if not isinstance(serial, int | float) or not 1 <= serial < 2 ** 64 or serial % 1:
        raise ValueError("expected an object with a whole serial of 1 or more")
    return Reading(key, int(serial), body)


def fits_inbox(reading: Reading) -> bool:
    """One that does not gets no receipt, so its device sends it again."""
    if not (fits := len(json.dumps(json.dumps(reading.body))) <= LARGEST_KEPT):
        log.warning("left out reading %d of %r: it is too large to wait in an inbox", reading.serial, reading.key)
    return fits


class Readings:
    """The broker sends only so many unacknowledged readings, so those of a pressed process go to its inbox."""

    def __init__(self, access: str, receipts: Receipts, *, uses_inboxes: bool) -> None:
        # With no window, a client takes all of a device's readings before it can give any up, so they stay in order.
        self.cluster = tandem.Client(access, patience=PATIENCE, window=sys.maxsize)
        # A client of their own keeps the readings that are tried again out of the batches of new ones.
        self.slow_cluster = tandem.Client(access, patience=PATIENCE, window=sys.maxsize)
        self.receipts = receipts
        self.inboxes = Queues(self.cluster, "inbox", are_used=uses_inboxes)
        self.lock = threading.Lock()
        self.waiting: dict[str, list[Reading]] = {}  # What this bridge knows to be in each inbox, by serial.
        # For each device, a serial up to which every saved reading is in its process or in `waiting`.
        self.known_through: dict[str, int] = {}
        self._adopt(self.inboxes.load())

    def carry(self, broker: Broker) -> None:
        is_subscribed = False
        while True:
            broker.turn(1)
            self._save(self._parse(broker))
            if broker.granted is not None and not is_subscribed:
                if broker.topics[0] not in broker.granted:
                    raise ConnectionError("it does not let the bridge have the readings")
                log.info("subscribed to %s", broker.topics[0])
                is_subscribed = True

    def empty_inboxes(self) -> None:
        while True:
            with self.lock:
                readings = [each for waiting in self.waiting.values() for each in waiting[:RETRIED_AT_ONCE]]
            unsaved, refused = self._send(self.slow_cluster, readings)
            # A refused reading's serial may be wild, so it stands for no other.
            invalid = {(key, serial) for key, serial, _ in refused}
            self.inboxes.drop_only(invalid)
            first_unsaved = {each.key: each.serial for each in reversed(unsaved)}
            through = {key: serial for key, serial, _ in readings
                       if serial < first_unsaved.get(key, math.inf) and (key, serial) not in invalid}
            if not self.inboxes.drop_through((key, serial, False) for key, serial in through.items()):
                through = {}
            with self.lock:
                for key in {*through, *(each.key for each in refused)}:
                    if rest := [each for each in self.waiting.pop(key)
                                if each.serial > through.get(key, 0) and (key, each.serial) not in invalid]:
                        self.waiting[key] = rest
            if not through and not invalid:
                time.sleep(1)

    def _parse(self, broker: Broker) -> list[Reading]:
        readings = []
        for message in broker.inbox:
            try:
                reading = reading_of(key_in(message.topic), message.payload)
                check_depth(reading.body)
                # Each subscription brings the retained readings again, which must not bring back an erased device.
                # A session has had them all already.
                if not message.retain or (not broker.had_session and self._is_running(reading.key)):
                    readings.append(reading)
            except (ValueError, ArithmeticError, RecursionError) as error:
                log.warning("dropped a reading on %r: %s", message.topic, error)
        return readings

    def _is_running(self, key: str) -> bool:
        try:
            return persist(f"device/{key}", lambda: self.cluster.inspect(f"device/{key}")) is not None
        except tandem.TandemError as error:
            raise ValueError(f"it is retained, and its process cannot be read: {error}") from None

    def _save(self, readings: list[Reading]) -> None:
        """Returns once each is refused, or is saved in its process or its inbox."""
        self._adopt(self.inboxes.load_some(self._find_jumps(readings)))
        while readings:
            with self.lock:  # A process would drop the waiting readings if a later one overtook them.
                direct = [each for each in readings if each.key not in self.waiting]
                readings = [each for each in readings if each.key in self.waiting]
            readings += self._send(self.cluster, direct)[0]
            readings = [each for each in readings if self.inboxes.are_missing() or fits_inbox(each)]
            if self.inboxes.keep((each.key, each.serial, json.dumps(each.body), True) for each in readings):
                break
            time.sleep(0.1)
        self._add_waiting(readings)
        for reading in readings:
            self._give_receipt(reading)

    def _find_jumps(self, readings: list[Reading]) -> list[str]:
        """The devices that may have been at another broker, whose bridge may have left readings in their inboxes."""
        jumped = set()
        for key, serial, _ in readings:
            if serial != self.known_through.get(key, 0) + 1:
                jumped.add(key)
            self.known_through[key] = serial
        return list(jumped)

    def _adopt(self, inboxes: dict[str, Queue]) -> None:
        """Two bridges may empty one inbox at once. Each begins at its front, and the process drops the repeats."""
        self._add_waiting([reading_of(key, text) for key, inbox in inboxes.items() for text in inbox.waiting.values()])

    def _add_waiting(self, readings: list[Reading]) -> None:
        with self.lock:
            for reading in readings:
                waiting = self.waiting.setdefault(reading.key, [])
                at = bisect.bisect_left(waiting, reading.serial, key=lambda each: each.serial)
                if at == len(waiting) or waiting[at].serial != reading.serial:
                    waiting.insert(at, reading)

    def _send(self, cluster: tandem.Client, readings: list[Reading]) -> tuple[list[Reading], list[Reading]]:
        """Returns those that must be sent again, and those that were refused."""
        refusals: dict[int, tandem.TandemError] = {}
        unsaved: set[int] = set()
        try:
            cluster.send_many((("device/" + each.key, "Reading", each.body) for each in readings), refusals.__setitem__)
        except tandem.SendManyError as error:
            if any(failure.kind == "denied" for failure in error.failures.values()):
                raise
            unsaved = {*error.failures, *range(error.taken, len(readings))}
        for at, reading in enumerate(readings):
            if at in refusals:
                log.warning("dropped a reading of %r: %s", reading.key, refusals[at])
                self.known_through.pop(reading.key, None)  # The device may send this serial again, to another broker.
                self._give_receipt(reading, refused=str(refusals[at]))
            elif at not in unsaved:
                self._give_receipt(reading)
        return [readings[at] for at in sorted(unsaved)], [readings[at] for at in refusals]

    def _give_receipt(self, reading: Reading, **more: str) -> None:
        self.receipts.give(reading.key, {"serial": reading.body["serial"], **more})
