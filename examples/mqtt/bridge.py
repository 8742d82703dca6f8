#!/usr/bin/python3
"""Carries readings from MQTT devices into Tandem, and commands back. docs/bridges.md explains it.

    devices/KEY/readings  ->  a Reading for device/KEY
    devices/KEY/commands  <-  each Switch that device/KEY emits

The bridge keeps nothing. It acknowledges to one side only what the other has taken, so it may be killed at any time.
"""
import argparse
import json
import logging
import math
import queue
import re
import select
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import paho.mqtt.client as mqtt  # type: ignore

import tandem

BATCH = 1000
log = logging.getLogger("bridge")


class Broker:
    """An MQTT connection that writes only in `turn`, so that a message is not acknowledged as soon as it is read."""

    def __init__(self, options: argparse.Namespace, name: str, topic: str | None = None) -> None:
        self.inbox: list[Any] = []
        self.unconfirmed: set[int] = set()
        # The broker keeps a subscriber's messages while it is away.
        self.client = mqtt.Client(client_id=name, clean_session=topic is None)
        self.client.max_inflight_messages_set(BATCH)
        self.client.on_socket_register_write = lambda *_: None
        self.client.on_message = lambda _client, _data, message: self.inbox.append(message)
        self.client.on_publish = lambda _client, _data, mid: self.unconfirmed.discard(mid)
        if topic:
            self.client.on_connect = lambda *_: self.client.subscribe(topic, qos=1)
            self.client.on_subscribe = lambda *_: log.info("subscribed to %s", topic)
        self.client.connect_async(options.host, options.port)

    def turn(self, wait: float) -> None:
        """Writes what is due, which includes the acknowledgements for the last turn, and reads what has come."""
        client = self.client
        try:
            if client.socket() is None:
                client.reconnect()
            client.loop_misc()
            client.loop_write()
            for _ in range(BATCH):
                if not (sock := client.socket()):
                    raise ConnectionError("the broker has hung up")
                if not select.select([sock], [sock] if wait and client.want_write() else [], [], wait)[0]:
                    return
                client.loop_read()
                wait = 0
        except OSError as error:
            log.warning("no broker: %s", error)
            time.sleep(1)

    def publish(self, topic: str, payload: str) -> None:
        """The library sends it again after a lost connection, until the broker confirms it."""
        self.unconfirmed.add(self.client.publish(topic, payload, qos=1).mid)


def readings_in(messages: list[Any]) -> Iterator[tuple[str, str, Any]]:
    for message in messages:
        try:
            yield "device/" + message.topic.split("/")[1], "Reading", json.loads(message.payload)
        except (ValueError, RecursionError) as error:
            log.warning("dropped a reading that is not JSON: %s", error)


def carry_readings(cluster: tandem.Client, broker: Broker) -> None:
    while True:
        broker.turn(1)
        cluster.send_many(readings_in(broker.inbox), lambda _, error: log.warning("dropped a reading: %s", error))
        broker.inbox.clear()


def fits_topic(letter: str) -> bool:
    """MQTT forbids control characters and non-characters, and gives three others a meaning."""
    code = ord(letter)
    is_control = code < 0x20 or 0x7F <= code <= 0x9F
    is_non_character = 0xFDD0 <= code <= 0xFDEF or code & 0xFFFE == 0xFFFE
    return not (is_control or is_non_character or letter in "/+#")


def consumer_for(host: str, port: int) -> str:
    """Each broker has its own. A bridge that shared one would acknowledge the commands for another broker's devices."""
    machine = socket.gethostname() if host in ("127.0.0.1", "::1", "localhost") else host
    return f"mqtt-{re.sub('[^A-Za-z0-9.]', '-', machine)[:53]}-{port}"


def carry_commands(commands: tandem.Consumer, broker: Broker) -> None:
    while True:
        records = commands.read(timeout=1)
        for record in records:
            key = record.process.removeprefix("device/")
            if not all(map(fits_topic, key)):
                log.warning("dropped a command to %r, which no topic can name", record.process)
                continue
            while len(broker.unconfirmed) >= BATCH:
                broker.turn(1)
            command = {"number": record.number, "type": record.type, "body": record.body}
            broker.publish(f"devices/{key}/commands", json.dumps(command))
        broker.turn(0)
        while broker.unconfirmed:
            broker.turn(1)
        if records:
            commands.ack(records[-1].id)


def run_until_one_fails(*jobs: Callable[[], None]) -> None:
    failures: queue.SimpleQueue[Exception] = queue.SimpleQueue()

    def run(job: Callable[[], None]) -> None:
        try:
            job()
        except Exception as error:
            failures.put(error)

    for job in jobs:
        threading.Thread(target=run, args=(job,), daemon=True).start()
    raise failures.get()


def main() -> None:
    parser = argparse.ArgumentParser(description="Carries readings and commands between MQTT devices and Tandem.")
    parser.add_argument("cluster", help="the path of cluster.json")
    parser.add_argument("--host", default="127.0.0.1", help="the broker's address")
    parser.add_argument("--port", type=int, default=1883)
    parser.add_argument("--name", help="the consumer's name, by default mqtt-MACHINE-PORT after the broker")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    cluster = tandem.Client(options.cluster, patience=math.inf)
    name = options.name or consumer_for(options.host, options.port)
    commands = cluster.consume(name, "device/", types=["Switch"])
    log.info("commands come from the consumer %s", name)
    run_until_one_fails(lambda: carry_readings(cluster, Broker(options, "tandem-readings", "devices/+/readings")),
                        lambda: carry_commands(commands, Broker(options, "tandem-commands")))


if __name__ == "__main__":
    try:
        main()
    except tandem.TandemError as failure:
        raise SystemExit(f"bridge: {failure}")
    except KeyboardInterrupt:
        pass
