"""Takes commands from the consumer, and acknowledges each once it has arrived or lies in its device's outbox."""
import json
import logging
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import tandem
from delivery import Command, Delivery
from other_bridges import PREFIX
from queues import Queues

log = logging.getLogger("bridge")


class Taken(NamedTuple):
    command: Command
    id: str | None  # None if it is from another consumer.
    at: float


class Commands:
    """An acknowledgement covers all earlier records, so one absent device would otherwise fill the consumer's quota."""

    def __init__(self, consumer: tandem.Consumer, outboxes: Queues, delivery: Delivery, outbox_after: float,
                 most_waiting: int) -> None:
        self.consumer = consumer
        self.outboxes = outboxes
        self.delivery = delivery
        self.outbox_after = outbox_after
        self.most_waiting = most_waiting
        self.unacknowledged: deque[Taken] = deque()

    def carry(self, find_older_commands: Callable[[], list[tandem.ConsumedRecord]]) -> None:
        # A command moves only from a consumer to an outbox, so looking in this order misses none.
        self.consumer.open()
        self._take(find_older_commands(), are_own=False)
        self._read_outboxes()
        self.delivery.begin()
        tidied_at = time.monotonic()
        while True:
            is_full = len(self.unacknowledged) >= self.most_waiting
            if not is_full:
                self._take(self.consumer.read(timeout=0.25))
            else:
                time.sleep(0.05)
            kept_before = 0.0
            if time.monotonic() - tidied_at > self.outbox_after / (10 if is_full else 1):
                if self.delivery.has_trouble():
                    self._read_outboxes()
                    if self._keep_in_outboxes(tidied_at):
                        kept_before = tidied_at
                    elif is_full and self.outboxes.are_missing():
                        self._drop_unwanted(tidied_at)
                tidied_at = time.monotonic()
            self._settle(kept_before)

    def _take(self, records: list[tandem.ConsumedRecord], *, are_own: bool = True) -> None:
        if any(record.missed for record in records):  # Another bridge has the same name.
            self._read_outboxes()
        keys = [record.process.removeprefix(PREFIX) for record in records]
        self._look_into_outboxes(self.delivery.strangers_among(keys))
        for key, record in zip(keys, records):
            doubt = {"perhaps_repeated": True} if record.perhaps_repeated else {}
            payload = json.dumps({"number": record.plain_id, "type": record.type, "body": record.body} | doubt)
            command = self.delivery.add(Command(key, record.plain_id, payload))
            self.unacknowledged.append(Taken(command, record.id if are_own else None, time.monotonic()))

    def _look_into_outboxes(self, keys: list[str]) -> None:
        for key, outbox in self.outboxes.load_some(keys).items():
            self.delivery.learn(key, outbox)

    def _read_outboxes(self) -> None:
        for key, outbox in self.outboxes.load().items():
            self.delivery.learn(key, outbox)

    def _keep_in_outboxes(self, before: float) -> bool:
        return self.outboxes.keep((each.key, each.number, each.payload, self.delivery.has_no_subscriber(each.key))
                                  for each in self._overdue(before))

    def _drop_unwanted(self, before: float) -> None:
        """With nowhere to keep them, the commands for another broker's devices would stop all others for good."""
        for command in self._overdue(before):
            if self.delivery.has_no_subscriber(command.key):
                log.warning("dropped command %d to %r: it has no subscriber and no outbox", command.number, command.key)
                self.delivery.give_up(command)

    def _overdue(self, before: float) -> list[Command]:
        return [command for command, _, at in self.unacknowledged if at < before and not command.has_arrived]

    def _settle(self, kept_before: float) -> None:
        """Tells the outboxes what has arrived, and only then lets the consumer forget it."""
        taken, last_id = self.unacknowledged, None
        while taken and (taken[0].command.has_arrived or taken[0].at < kept_before):
            last_id = taken.popleft().id or last_id
        news = self.delivery.take_news()
        self.outboxes.keep((each.key, each.number, each.payload, False) for each in news.on_brokers_word)
        self.outboxes.drop_through(news.arrivals)
        self._look_into_outboxes(news.first_confirmed)
        self.delivery.let_go_on(news.first_confirmed)
        if last_id:
            self.consumer.ack(last_id)
