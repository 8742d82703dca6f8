#!/usr/bin/python3
"""Carries readings from MQTT devices into Tandem, and commands back. docs/bridges.md explains it.

    devices/KEY/readings       ->  a Reading for device/KEY
    devices/KEY/receipts       <-  its serial, once the cluster has it
    devices/KEY/commands       <-  each Switch that device/KEY emits
    devices/KEY/confirmations  ->  its number, once the device has it

The bridge stores nothing. It acknowledges to one side only what the other has taken, so it may be killed at any time.
"""
import argparse
import logging
import math
import queue
import re
import socket
import threading
from collections.abc import Callable
from functools import partial

import tandem
from broker import Address, Broker, stay_connected
from commands import Commands
from delivery import TOPICS, Delivery
from other_bridges import PREFIX, TYPES, unacknowledged_commands
from queues import Queues
from readings import Readings
from receipts import Receipts
from topics import topics_of_all

log = logging.getLogger("bridge")


def consumer_for(host: str, port: int) -> str:
    """Each broker has its own. A bridge that shared one would acknowledge the commands for another broker's devices."""
    machine = socket.gethostname() if host in ("127.0.0.1", "::1", "localhost") else host
    return f"mqtt-{re.sub('[^A-Za-z0-9.]', '-', machine)[:53]}-{port}"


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
    parser.add_argument("--outbox-after", type=float, default=60, metavar="SECONDS",
                        help="how long a command waits in the consumer before it moves to its device's outbox")
    parser.add_argument("--most-waiting", type=int, default=100_000, metavar="COMMANDS",
                        help="how far the bridge reads past the first command that it cannot acknowledge")
    parser.add_argument("--no-queues", action="store_true",
                        help="no bridge has ever used an inbox or an outbox here, so the token need not reach them")
    parser.add_argument("--trust-broker", action="store_true",
                        help="for devices that cannot confirm: a command counts as delivered once the broker has it")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    cluster = tandem.Client(options.cluster, patience=math.inf)
    name = options.name or consumer_for(options.host, options.port)
    consumer = cluster.consume(name, PREFIX, types=TYPES)
    log.info("commands come from the consumer %s", name)
    delivery = Delivery(options.trust_broker)
    outboxes = Queues(cluster, "outbox", name, are_used=not options.no_queues)
    commands = Commands(consumer, outboxes, delivery, options.outbox_after, options.most_waiting)
    receipts = Receipts()
    readings = Readings(options.cluster, receipts, uses_inboxes=not options.no_queues)

    address = Address(options.host, options.port)
    subscriber = partial(Broker, address, "tandem-readings", topics_of_all("readings"), keeps_session=True)
    publisher = partial(Broker, address, "tandem-commands", TOPICS, keeps_session=False)
    notifier = partial(Broker, address, "tandem-receipts", [], keeps_session=False)
    run_until_one_fails(partial(stay_connected, subscriber, readings.carry), readings.empty_inboxes,
                        partial(stay_connected, publisher, delivery.carry),
                        partial(commands.carry, partial(unacknowledged_commands, cluster, name)),
                        partial(stay_connected, notifier, receipts.carry))


if __name__ == "__main__":
    try:
        main()
    except tandem.TandemError as failure:
        advice = ". See docs/bridges.md for the token that the bridge needs" if failure.status == 403 else ""
        raise SystemExit(f"bridge: {failure}{advice}")
    except KeyboardInterrupt:
        pass
