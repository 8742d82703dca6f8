#!/usr/bin/env python3
"""Plays every scenario on a new seed, and prints the command that repeats each failure. Exits 0 if all passed."""
import argparse
import os
import queue
import random
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios import SCENARIOS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), metavar="SCENARIO")
    parser.add_argument("--build", type=Path, default=Path("build"), help="the build folder (default: build)")
    parser.add_argument("--rounds", type=int, default=1, help="how many seeds each scenario gets (default: 1)")
    parser.add_argument("--cores", type=int, default=8, help="how many each run has to itself (default: 8)")
    options = parser.parse_args()
    if min(options.rounds, options.cores) < 1:
        parser.error("--rounds and --cores must be 1 or more")
    return options


def main() -> bool:
    options = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    free_cores: queue.Queue[list[int]] = queue.Queue()
    for place in range(max(1, len(cores) // options.cores)):
        free_cores.put(cores[place * options.cores:][:options.cores])

    def play(scenario: str) -> str | None:
        """Returns what to say of a failure."""
        seed = random.randrange(2, 10**6)
        command = [str(Path(__file__).with_name("run.py")), "play", scenario, f"--build={options.build}",
                   f"--seed={seed}"]
        own, began = free_cores.get(), time.monotonic()
        run = subprocess.run(["taskset", "--cpu-list", ",".join(map(str, own)), sys.executable, *command],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
        free_cores.put(own)
        wait = next((line for line in run.stdout.splitlines() if line.startswith("longest wait")), "")
        print(f"{'FAILED' if run.returncode else 'passed'} {scenario}, seed {seed}, {time.monotonic() - began:.0f} s;",
              wait, flush=True)
        if run.returncode == 0:
            return None
        with tempfile.NamedTemporaryFile("w", prefix=f"tandem-{scenario}-", suffix=".log", delete=False) as log:
            log.write(run.stdout)
        return f"{shlex.join(command)}  # its output is in {log.name}"

    with ThreadPoolExecutor(free_cores.qsize()) as pool:
        outcomes = list(pool.map(play, options.only * options.rounds))
    print(f"{outcomes.count(None)} of {len(outcomes)} runs passed", *filter(None, outcomes), sep="\n")
    return not any(outcomes)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
