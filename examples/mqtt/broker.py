"""A connection to the broker, which says why the broker refuses something."""
import logging
import select
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import paho.mqtt.client as mqtt  # type: ignore
from paho.mqtt.packettypes import PacketTypes  # type: ignore
from paho.mqtt.properties import Properties  # type: ignore

BATCH = 1000
LARGEST_PACKET = (1 << 28) - 1
LONGEST_TOPIC = (1 << 16) - 1
PACKET_OVERHEAD = 20
log = logging.getLogger("bridge")


class Address(NamedTuple):
    host: str
    port: int


class Broker(mqtt.Client):  # type: ignore
    """It writes only in `turn`, so that a message is not acknowledged as soon as it is read."""

    def __init__(self, address: Address, name: str, topics: list[str], *, keeps_session: bool) -> None:
        # MQTT 3.1.1 keeps a session for good. Only MQTT 5 tells a publisher that its message went nowhere.
        version = {"clean_session": False} if keeps_session else {"protocol": mqtt.MQTTv5}
        super().__init__(client_id=name, **version)
        self.name = name
        self.topics = topics
        self.granted: list[str] | None = None  # Those of the topics that have QoS 1, once the broker has answered.
        self.had_session = False
        self.inbox: list[Any] = []
        self.answers: list[tuple[int, int]] = []  # The id of a published message, and the broker's reason code.
        self.window = 0  # How many published messages may await their answers.
        self.largest_packet = LARGEST_PACKET
        self.alive_at = 0.0  # The broker has answered a probe that was sent at this time.
        self.probed_at = 0.0
        self.on_connect = lambda _client, _data, flags, *answer: self._hear_welcome(flags, *answer)
        self.on_subscribe = lambda _client, _data, _id, codes, *_: self._hear_grants(codes)
        self.on_unsubscribe = lambda *_: setattr(self, "alive_at", self.probed_at)
        self.on_message = lambda _client, _data, message: self.inbox.append(message)
        self.on_socket_register_write = lambda *_: None
        self.max_inflight_messages_set(0)
        self.connect(*address)

    def turn(self, wait: float) -> None:
        """Writes what is due, which includes the acknowledgements for the last turn, and reads what has come."""
        self.inbox, self.answers = [], []
        self.loop_misc()
        self.loop_write()
        for _ in range(BATCH):
            if not (sock := self.socket()):
                if self.answers:  # They may say why. The next turn raises.
                    return
                raise ConnectionError(f"the broker has hung up on {self.name}")
            if not select.select([sock], [sock] if wait and self.want_write() else [], [], wait)[0]:
                return
            self.loop_read()
            wait = 0

    def fits(self, topic: str, payload: str) -> bool:
        length = len(topic.encode())
        return length <= LONGEST_TOPIC and length + len(payload) + PACKET_OVERHEAD <= self.largest_packet

    def offer(self, topic: str, payload: str, expiry_seconds: int | None) -> int:
        """Publishes with QoS 1, and returns the id that the answer will have."""
        properties = Properties(PacketTypes.PUBLISH)
        if expiry_seconds:
            properties.MessageExpiryInterval = expiry_seconds
        return int(self.publish(topic, payload, qos=1, properties=properties).mid)

    def probe(self) -> None:
        """Moves `alive_at` on. The library has no call for a ping, so this ends a subscription that never was."""
        if self.window and self.alive_at == self.probed_at:
            self.probed_at = time.monotonic()
            self.unsubscribe("devices/probe")

    def _hear_welcome(self, flags: dict[str, int], code: Any, properties: Any = None) -> None:
        if code != 0:
            raise ConnectionError(f"it refuses the bridge: {mqtt.connack_string(code) if type(code) is int else code}")
        self.had_session = bool(flags["session present"])
        self.window = min(BATCH, getattr(properties, "ReceiveMaximum", BATCH))
        self.largest_packet = getattr(properties, "MaximumPacketSize", LARGEST_PACKET)
        if self.topics:
            self.subscribe([(topic, 1) for topic in self.topics])

    def _hear_grants(self, codes: list[Any]) -> None:
        self.granted = [topic for topic, code in zip(self.topics, codes) if code == 1]
        if refused := [topic for topic in self.topics if topic not in self.granted]:
            log.warning("the broker has refused a subscription with QoS 1 to %s", ", ".join(refused))

    def _handle_pubackcomp(self, command: str) -> Any:
        """Paho 1.6 tells nobody an answer's reason code, and fails on one that it does not expect."""
        packet = self._in_packet["packet"]
        self.answers.append((int.from_bytes(packet[:2], "big"), packet[2] if len(packet) > 2 else 0))
        self._in_packet["remaining_length"] = 2
        return super()._handle_pubackcomp(command)


def stay_connected(connect: Callable[[], Broker], use: Callable[[Broker], None]) -> None:
    """Each connection starts afresh, since the library would send old messages again without regard to their order."""
    while True:
        broker = None
        try:
            use(broker := connect())
        except OSError as error:
            log.warning("no broker: %s", error)
        if broker and (sock := broker.socket()):
            sock.close()
        time.sleep(1)
