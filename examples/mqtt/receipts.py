"""Tells devices that the cluster has their readings."""
import json
import queue

from broker import Broker
from topics import topic_of

MOST_RECEIPTS = 100_000


class Receipts:
    """They have a connection of their own, since a broker that denies one may hang up."""

    def __init__(self) -> None:
        self._unsent: queue.SimpleQueue[tuple[str, str]] = queue.SimpleQueue()

    def give(self, key: str, receipt: dict[str, object]) -> None:
        """It may get lost, since a device that waits for one sends its reading again."""
        if self._unsent.qsize() < MOST_RECEIPTS:
            self._unsent.put((topic_of(key, "receipts"), json.dumps(receipt)))

    def carry(self, broker: Broker) -> None:
        while True:
            broker.turn(0.01)
            for _ in range(self._unsent.qsize() if broker.window else 0):
                if broker.fits(*(receipt := self._unsent.get())):
                    broker.publish(*receipt)
