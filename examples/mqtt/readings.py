"""Carries readings from devices to their processes. One is acknowledged to the broker only once the cluster has it."""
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
from queues import Queues
from receipts import Receipts
from topics import key_in

log = logging.getLogger("bridge")
PATIENCE = 3  # After so many seconds, a reading goes to its device's inbox.
RETRIED_AT_ONCE = 1000  # Of one device.


class Reading(NamedTuple):
    key: str
    body: dict[str, Any]
    place: int  # Rises in the order of arrival.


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


def body_of(payload: bytes) -> dict[str, Any]:
    body = json.loads(payload, object_pairs_hook=object_of, parse_float=number_of)
    # The process would take a missing serial for 0, and so for a repeat.
    if not isinstance(body, dict) or not body.get("serial"):
        raise ValueError("expected an object with a serial of 1 or more")
    return body


class Readings:
    """The broker sends only so many unacknowledged readings, so those of a pressed process go to its inbox."""

    def __init__(self, access: str, receipts: Receipts) -> None:
        # With no window, a client takes all of a device's readings before it can give any up, so they stay in order.
        self.cluster = tandem.Client(access, patience=PATIENCE, window=sys.maxsize)
        # A client of their own keeps the readings that are tried again out of the batches of new ones.
        self.slow_cluster = tandem.Client(access, patience=PATIENCE, window=sys.maxsize)
        self.receipts = receipts
        self.inboxes = Queues(self.cluster, "inbox")
        self.lock = threading.Lock()
        self.waiting = {key: [Reading(key, json.loads(text), place) for place, text in inbox.waiting.items()]
                        for key, inbox in self.inboxes.load().items() if inbox.waiting}
        self.last_place = max([time.time_ns() // 1000, *(each[-1].place for each in self.waiting.values())])

    def carry(self, broker: Broker) -> None:
        is_subscribed = False
        while True:
            broker.turn(1)
            self._save(self._parse(broker.inbox))
            if broker.granted is not None and not is_subscribed:
                if broker.topics[0] not in broker.granted:
                    raise ConnectionError("it does not let the bridge have the readings")
                log.info("subscribed to %s", broker.topics[0])
                is_subscribed = True

    def empty_inboxes(self) -> None:
        while True:
            with self.lock:
                readings = [each for waiting in self.waiting.values() for each in waiting[:RETRIED_AT_ONCE]]
            first_unsaved = {each.key: each.place for each in reversed(self._send(self.slow_cluster, readings))}
            through = {key: place for key, _, place in readings if place < first_unsaved.get(key, math.inf)}
            if not through or not self.inboxes.drop_through((key, place, False) for key, place in through.items()):
                time.sleep(1)
                continue
            with self.lock:
                for key, place in through.items():
                    if rest := [each for each in self.waiting.pop(key) if each.place > place]:
                        self.waiting[key] = rest

    def _parse(self, messages: list[Any]) -> list[Reading]:
        readings = []
        for message in messages:
            self.last_place += 1
            try:
                readings.append(Reading(key_in(message.topic), body_of(message.payload), self.last_place))
            except (ValueError, ArithmeticError, RecursionError) as error:
                log.warning("dropped a reading on %r: %s", message.topic, error)
        return readings

    def _save(self, readings: list[Reading]) -> None:
        """Returns once each is refused, or is saved in its process or its inbox."""
        while readings:
            with self.lock:  # A process would drop the waiting readings if a later one overtook them.
                direct = [each for each in readings if each.key not in self.waiting]
                readings = [each for each in readings if each.key in self.waiting]
            readings += self._send(self.cluster, direct)
            if self.inboxes.keep((each.key, each.place, json.dumps(each.body), True) for each in readings):
                break
            time.sleep(0.1)
        with self.lock:
            for reading in readings:
                self.waiting.setdefault(reading.key, []).append(reading)
                self._give_receipt(reading)

    def _send(self, cluster: tandem.Client, readings: list[Reading]) -> list[Reading]:
        """Returns those that must be sent again."""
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
                self._give_receipt(reading, refused=str(refusals[at]))
            elif at not in unsaved:
                self._give_receipt(reading)
        return [readings[at] for at in sorted(unsaved)]

    def _give_receipt(self, reading: Reading, **more: str) -> None:
        self.receipts.give(reading.key, {"serial": reading.body["serial"], **more})
