#!/usr/bin/python3 -S
"""Usage: job.py [--record FILE NAME] COMMAND...

Runs one job of the gate: a compiler, a linter or a test. It ends as the command ends.

If TANDEM_POOL names a pool, the job first waits for a free slot in it. A slot is a locked file, so it comes free
however the job ends. With --record, the job adds a line to FILE: NAME, its seconds, and its processor seconds.
If CTest has given the job cores, it runs only on those. With TANDEM_YIELDS set, it lets other jobs go first.

The gate starts over 5,000 of these. That is why the first line names the system's Python, and loads no site packages.
"""

import contextlib
import ctypes
import fcntl
import os
import resource
import signal
import sys
import time
from collections.abc import Iterator

PR_SET_CHILD_SUBREAPER = 36
STARTING = "The job is starting."


def create_pool(folder: str, size: int) -> None:
    os.makedirs(f"{folder}/slots")
    for slot in range(size):
        open(f"{folder}/slots/{slot}", "x").close()


@contextlib.contextmanager
def first_in_line(folder: str) -> Iterator[None]:
    line = os.open(folder, os.O_RDONLY)
    fcntl.flock(line, fcntl.LOCK_EX)
    yield
    os.close(line)


def take_slot(pool: str, yields: bool) -> None:
    """Keeps the slot until this process ends.

    Jobs queue at a lock, so only the first in line polls. Those that yield have a line of their own to pass before
    that, so only one of them at a time stands among all the others.
    """
    with first_in_line(pool) if yields else contextlib.nullcontext(), first_in_line(f"{pool}/slots"):
        slots = [os.open(entry.path, os.O_RDONLY) for entry in os.scandir(f"{pool}/slots")]
        while True:
            for slot in slots:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(slot, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return
            time.sleep(0.005)


def keep_to_given_cores() -> None:
    """CTest's own PROCESSOR_AFFINITY does nothing in Debian's build of it."""
    count = int(os.environ.get("CTEST_RESOURCE_GROUP_COUNT", 0))
    groups = (os.environ[f"CTEST_RESOURCE_GROUP_{group}_CORES"] for group in range(count))  # Such as "id:3,slots:1".
    if cores := [int(group.removeprefix("id:").split(",")[0]) for group in groups]:
        os.sched_setaffinity(0, cores)


def run(command: list[str]) -> int:
    """Returns the command's wait status."""
    # This process adopts the command's orphans, or their processor time would not be counted.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    ignored_by_python = (signal.SIGPIPE, signal.SIGXFSZ)
    child = os.posix_spawnp(command[0], command, os.environ, setsigdef=ignored_by_python)
    while True:
        ended, status = os.wait()
        if ended == child:
            return status


def run_and_record(command: list[str], file: str, name: str) -> int:
    print(STARTING, flush=True)
    began = time.monotonic()
    status = run(command)
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    with open(file, "a") as record:
        record.write(f"{name}\t{time.monotonic() - began:.2f}\t{used.ru_utime + used.ru_stime:.2f}\n")
    return status


def end_with(status: int) -> None:
    """CTest tells a crash from an exit, so a signal is passed on as a signal."""
    if os.WIFSIGNALED(status):
        number = os.WTERMSIG(status)
        if number != signal.SIGKILL:
            signal.signal(number, signal.SIG_DFL)
        signal.raise_signal(number)
    sys.exit(os.WEXITSTATUS(status))


def main(words: list[str]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    # What the job starts shares its slot. If that waited for another, a full pool would never move again.
    if pool := os.environ.pop("TANDEM_POOL", None):
        take_slot(pool, yields="TANDEM_YIELDS" in os.environ)
    keep_to_given_cores()
    end_with(run_and_record(words[3:], file=words[1], name=words[2]) if words[0] == "--record" else run(words))


if __name__ == "__main__":
    main(sys.argv[1:])
