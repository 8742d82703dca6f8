"""Publishes each command until it has arrived.

A device drops a command whose number is not above the last, so none may overtake one that got lost. Each device
therefore has one command under way at a time. It has arrived when the device confirms it.

If the bridge is told to trust the broker, a command for a device that has never confirmed any counts as arrived once
the broker has queued it for a subscriber, and has had time to save it.
That subscriber may be somebody else, so the outbox gives such commands back when the device first confirms.
"""
import json
import logging
import math
import random
import threading
import time
from collections import OrderedDict, defaultdict, deque
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from broker import Broker
from queues import Queue
from topics import key_in, topic_of, topics_of_all

UPTIME = "$SYS/broker/uptime"
DROPPED = "$SYS/broker/publish/messages/dropped"
TOPICS = [*topics_of_all("confirmations"), UPTIME, DROPPED]

SECONDS_TO_SAVE = 3  # With mosquitto.conf, the broker takes two.
SECONDS_TO_CONFIRM = 3
LONGEST_PAUSE = 60
NO_SUBSCRIBER, FIRST_REFUSAL, TOO_LARGE = 0x10, 0x80, 0x95
REASONS = {NO_SUBSCRIBER: "nobody subscribes to its topic", 0x87: "the broker says that the bridge is not authorized",
           TOO_LARGE: "it is too large for the broker", 0x97: "the broker's quota is exceeded"}
log = logging.getLogger("bridge")


@dataclass
class Command:
    key: str
    number: int
    payload: str
    accepted_at: float = 0
    has_arrived: bool = False


class News(NamedTuple):
    on_brokers_word: list[Command]
    arrivals: list[tuple[str, int, bool]]  # A key, the last number that has arrived, and whether the device said so.
    first_confirmed: list[str]  # Nothing is published to these until `let_go_on`.


@dataclass
class Device:
    accepted: deque[Command] = field(default_factory=deque)  # By the broker, which may yet lose them.
    unsent: deque[Command] = field(default_factory=deque)  # The first may be under way.
    is_offered: bool = False  # The broker has yet to answer.
    retry_at: float = 0
    failing_since: float | None = None
    reason: int = 0  # In the broker's last answer.
    was_warned_of: bool = False

    def pause(self) -> None:
        """A tenth of the time that it has waited. The dice keep devices that failed together from trying together."""
        now = time.monotonic()
        self.failing_since = self.failing_since or now
        self.retry_at = now + min(max(1, (now - self.failing_since) / 10), LONGEST_PAUSE) * random.uniform(0.5, 1)

    def start_again(self) -> None:
        self.unsent.extendleft(reversed(self.accepted))
        self.accepted.clear()


class Delivery:
    """One thread runs `carry`, and others make the remaining calls."""

    def __init__(self, trusts_broker: bool) -> None:
        self.is_connected = False
        self._trusts_broker = trusts_broker
        self._lock = threading.RLock()
        self._devices: defaultdict[str, Device] = defaultdict(Device)  # Only those that have commands.
        self._has_begun = False
        self._known: set[str] = set()  # These have had a command or an outbox, or have spoken.
        self._confirming: set[str] = set()
        self._first_confirmed: set[str] = set()  # Their outboxes may have earlier commands for them.
        self._checked: set[str] = set()  # These confirm, and their outboxes have been looked into.
        self._due: OrderedDict[str, None] = OrderedDict()  # These may have a command to publish.
        self._offers: dict[int, Command] = {}
        self._has_just_refused = False  # In the broker's last answer.
        self._arrivals: dict[tuple[bool, str], int] = {}  # By whether the device has said so, and its key.
        self._on_brokers_word: list[Command] = []
        self._dropped: bytes | None = None
        self._reported_at: deque[float] = deque(maxlen=2)

    def begin(self) -> None:
        """Nothing is published until this says that all earlier commands have been added."""
        self._has_begun = True

    def strangers_among(self, keys: list[str]) -> list[str]:
        """Those for which another bridge may know better, as that they confirm."""
        with self._lock:
            return list(set(keys) - self._checked)

    def add(self, command: Command) -> Command:
        """Returns the command, or the one that it repeats."""
        with self._lock:
            device = self._devices[command.key]
            self._known.add(command.key)
            self._due[command.key] = None
            latest = device.unsent or device.accepted
            if not latest or latest[-1].number < command.number:
                device.unsent.append(command)
                return command
            for known in (*device.accepted, *device.unsent):
                if known.number == command.number:
                    return known
            device.start_again()
            device.unsent = deque(sorted([command, *device.unsent], key=lambda each: each.number))
            return command

    def learn(self, key: str, outbox: Queue) -> None:
        """Of what an earlier run or another broker's bridge has left in the cluster."""
        with self._lock:
            self._known.add(key)
            if outbox.device_confirms:
                self._confirming.add(key)
                self._checked.add(key)
            device = self._devices.get(key, Device())
            known = {each.number for each in (*device.accepted, *device.unsent)}
            if outbox.device_confirms or (self._trusts_broker and device.reason == NO_SUBSCRIBER):
                self._arrive_through(device, outbox.passed, by_device=outbox.device_confirms)
            for number in sorted(outbox.waiting.keys() - known):
                self.add(Command(key, number, outbox.waiting[number]))

    def take_news(self) -> News:
        with self._lock:
            first_confirmed = list(self._first_confirmed & self._known)
            arrivals = {(True, key): 0 for key in first_confirmed} | self._arrivals
            news = News(self._on_brokers_word,
                        [(key, number, by_device) for (by_device, key), number in sorted(arrivals.items())],
                        first_confirmed)
            self._on_brokers_word, self._arrivals = [], {}
            return news

    def let_go_on(self, keys: list[str]) -> None:
        with self._lock:
            self._first_confirmed.difference_update(keys)
            self._checked.update(keys)
            self._due.update(dict.fromkeys(keys))

    def has_no_subscriber(self, key: str) -> bool:
        with self._lock:
            return key in self._devices and self._devices[key].reason == NO_SUBSCRIBER

    def give_up(self, command: Command) -> None:
        """Treats it, and its device's earlier ones, as if they had arrived."""
        with self._lock:
            self._arrive_through(self._devices[command.key], command.number, by_device=False)

    def has_trouble(self) -> bool:
        with self._lock:
            return any(device.failing_since or not self.is_connected for device in self._devices.values())

    def carry(self, broker: Broker) -> None:
        try:
            swept_at = 0.0
            while True:
                broker.turn(0.01)
                self.is_connected = broker.granted is not None
                with self._lock:
                    for offer, reason in broker.answers:
                        self._hear_answer(self._offers.pop(offer), reason)
                        self._has_just_refused = reason >= FIRST_REFUSAL
                    for message in broker.inbox:
                        self._hear(message)
                    if time.monotonic() - swept_at > 0.25:
                        swept_at = time.monotonic()
                        self._sweep(broker)
                    if self.is_connected and self._has_begun:
                        self._publish(broker)
        finally:
            self._forget_connection()

    def _forget_connection(self) -> None:
        with self._lock:
            self.is_connected = False
            suspects = [] if self._has_just_refused else [command.key for command in self._offers.values()][:1]
            self._has_just_refused = False
            self._offers.clear()
            self._reported_at.clear()
            self._dropped = None
            for key, device in self._devices.items():
                device.is_offered = False
                device.start_again()
                # A broker may hang up on a command that it refuses, so the others get time to go first and be saved.
                if key in suspects or device.reason >= FIRST_REFUSAL:
                    device.pause()
                    device.retry_at = max(device.retry_at, time.monotonic() + 2 * SECONDS_TO_SAVE)

    def _publish(self, broker: Broker) -> None:
        while self._due and len(self._offers) < broker.window:
            device = self._devices.get(self._due.popitem(last=False)[0])
            if not device or not device.unsent or device.is_offered or time.monotonic() < device.retry_at:
                continue
            command = device.unsent[0]
            if command.key in self._first_confirmed:
                continue
            if not broker.fits(topic := topic_of(command.key, "commands"), command.payload):
                self._hear_answer(command, TOO_LARGE)
                continue
            # Otherwise the repeats for a device that is offline would pile up at the broker.
            expiry = 2 * LONGEST_PAUSE if self._must_confirm(command.key) else None
            self._offers[broker.offer(topic, command.payload, expiry)] = command
            device.is_offered = True

    def _hear_answer(self, command: Command, reason: int) -> None:
        device = self._devices[command.key]
        device.is_offered = False
        self._due[command.key] = None
        if not device.unsent or device.unsent[0] is not command:
            return
        if reason and reason != device.reason:
            log.warning("command %d to %r waits: %s", command.number, command.key,
                        REASONS.get(reason, f"the broker has refused it with the code {reason:#x}"))
        device.reason = reason
        if reason or self._must_confirm(command.key):
            device.pause()
            if not reason:
                self._warn_if_it_never_confirms(command, device)
        else:
            command.accepted_at = time.monotonic()
            device.accepted.append(device.unsent.popleft())

    def _must_confirm(self, key: str) -> bool:
        return not self._trusts_broker or key in self._confirming

    def _warn_if_it_never_confirms(self, command: Command, device: Device) -> None:
        waited = time.monotonic() - (device.failing_since or math.inf)
        if waited > SECONDS_TO_CONFIRM and command.key not in self._confirming and not device.was_warned_of:
            device.was_warned_of = True
            log.warning("command %d to %r waits: the device has never confirmed one. If it cannot, see --trust-broker",
                        command.number, command.key)

    def _hear(self, message: Any) -> None:
        if message.topic == UPTIME:
            self._reported_at.append(time.monotonic())
        elif message.topic == DROPPED:
            self._hear_drops(message.payload)
        else:
            try:
                self._hear_confirmation(key_in(message.topic), json.loads(message.payload)["number"], message.retain)
            except (ValueError, TypeError, KeyError, RecursionError) as error:
                log.warning("ignored a confirmation on %r: %r", message.topic, error)

    def _hear_drops(self, count: bytes) -> None:
        """Mosquitto accepts a message for a queue that is full. It only counts those, and does not say whose."""
        if self._dropped not in (None, count):
            log.warning("a queue at the broker is full, so recent commands go out again: raise max_queued_messages")
            for device in self._devices.values():
                if device.accepted:
                    device.start_again()
                    device.pause()
        self._dropped = count

    def _hear_confirmation(self, key: str, number: int, is_retained: bool) -> None:
        device = self._devices[key]
        if not is_retained:  # A retained one may be of a device that has been erased, which must get no new outbox.
            self._known.add(key)
        if key not in self._confirming:
            self._confirming.add(key)
            self._first_confirmed.add(key)
        device.start_again()
        if any(each.number == number for each in device.unsent):
            self._arrive_through(device, number, by_device=True)
            self._due[key] = None

    def _arrive_through(self, device: Device, number: int, *, by_device: bool) -> None:
        for commands in (device.accepted, device.unsent):
            while commands and commands[0].number <= number:
                command = commands.popleft()
                command.has_arrived = True
                self._arrivals[by_device, command.key] = command.number
                device.retry_at, device.failing_since = 0, None

    def _sweep(self, broker: Broker) -> None:
        broker.probe()
        # A report begins with the uptime, so only the next one shows that it had no drops.
        safe_before = min(broker.alive_at - SECONDS_TO_SAVE, self._reported_at[0] if self._reported_at else math.inf)
        for key, device in list(self._devices.items()):
            if key in self._confirming:
                device.start_again()
            while device.accepted and device.accepted[0].accepted_at < safe_before:
                self._on_brokers_word.append(device.accepted[0])
                self._arrive_through(device, device.accepted[0].number, by_device=False)
            if device.unsent and device.retry_at <= time.monotonic():
                self._due[key] = None
            if not (device.unsent or device.accepted or device.is_offered):
                del self._devices[key]
