"""Times the Python client. Give it the folder of a cluster from `tandem up` that runs tests/cluster/tally.cpp."""
import os
import signal
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

import tandem

ONE = {"amount": 1}


def timed(job: Callable[[], object]) -> float:
    began = time.perf_counter()
    job()
    return time.perf_counter() - began


def report_rate(what: str, count: int, job: Callable[[], object]) -> None:
    cpu_began = time.process_time()
    seconds = timed(job)
    cpu_us = 1e6 * (time.process_time() - cpu_began) / count
    print(f"{what}: {count / seconds:,.0f} a second, {cpu_us:.1f} us of processor time each", flush=True)


def report_wait(what: str, waits: list[float]) -> None:
    print(f"{what}: median {1000 * statistics.median(waits):.2f} ms, longest {1000 * max(waits):.0f} ms", flush=True)


def read(stream: tandem.Stream[tandem.Record] | tandem.Consumer, count: int) -> None:
    with stream:
        while count > 0:
            count -= len(stream.read())


def wait_through_a_silent_death(folder: Path) -> float:
    client = tandem.Client(folder / "cluster.json")  # One that has seen a box thaw would take its link for a slow one.
    status = client.status()
    group = int((folder / f"{status['answered_by']}.pid").read_text())
    os.killpg(group, signal.SIGSTOP)
    try:
        return timed(lambda: client.send("tally/one", "Add", ONE))
    finally:
        os.killpg(group, signal.SIGCONT)
        time.sleep(3)


def main(folder: Path) -> None:
    client = tandem.Client(folder / "cluster.json")
    names = [f"tally/{key}" for key in range(10_000)]
    report_wait("send", [timed(lambda: client.send("tally/one", "Add", ONE)) for _ in range(500)])
    large = {"text": "x" * 900_000}
    report_wait("send, 900 kB", [timed(lambda: client.send("tally/large", "Note", large)) for _ in range(20)])
    report_rate("send_many, 900 kB", 100, lambda: client.send_many([("tally/large", "Note", large)] * 100))
    report_rate("send_many to one", 200_000, lambda: client.send_many([("tally/one", "Add", ONE)] * 200_000))
    client.send("tally/large", "Note", {"text": ""})

    follower = client.follow_many(names)
    consumer = client.consume("benchmark", "tally/")
    report_rate("send_many to 10,000", 200_000, lambda: client.send_many([(name, "Add", ONE) for name in names] * 20))
    report_rate("follow_many", 200_000, lambda: read(follower, 200_000))
    report_rate("consume", 200_000, lambda: read(consumer, 200_000))
    client.send_many((f"tally/idle{key}", "Add", ONE) for key in range(90_000))
    report_rate("scan", 100_000, lambda: list(client.scan()))
    report_wait("send as its box freezes", [wait_through_a_silent_death(folder) for _ in range(7)])


if __name__ == "__main__":
    main(Path(sys.argv[1]))
