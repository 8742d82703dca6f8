#!/usr/bin/env python3
"""Formats the C++ files that differ from the last commit, and runs the quick tests of the core."""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from room import with_roomy_disk
from schedule import read_long_tests

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"
PROGRAMS = ["simulation", "runtime", "replication", "coordination", "dispatch", "schema", "recorded_logs"]
SHARDS_FOR_EACH_JOB = 4  # So that the cores end at about the same time.


@dataclass(frozen=True)
class Outcome:
    passed: int
    complaints: str  # Empty if every case passed.


def format_changed_files() -> None:
    if not (ROOT / ".git").exists() or not shutil.which("clang-format"):
        return
    listings = (["diff", "--name-only", "--diff-filter=d", "HEAD"], ["ls-files", "--others", "--exclude-standard"])
    files = [file for listing in listings
             for file in subprocess.check_output(["git", *listing, "*.[ch]pp"], cwd=ROOT, text=True).splitlines()]
    if files:
        subprocess.run(["clang-format", "-i", *files], cwd=ROOT, check=True)


def run_shard(program: str, shard: int, shards: int) -> Outcome:
    long_cases = [name.removeprefix(f"{program}.") for name in read_long_tests() if name.startswith(f"{program}.")]
    left_out = ":".join(["KnownBug*", "DISABLED_*", *long_cases])
    command = [*with_roomy_disk(BUILD), f"GTEST_TOTAL_SHARDS={shards}", f"GTEST_SHARD_INDEX={shard}",
               str(BUILD / f"bin/{program}_test"), "--gtest_brief=1", f"--gtest_filter=-{left_out}"]
    run = subprocess.run(command, cwd=BUILD / "tests" / program, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                         errors="replace")
    passed = sum(map(int, re.findall(r"^\[  PASSED  \] (\d+)", run.stdout, re.MULTILINE)))
    if run.returncode == 0:
        return Outcome(passed, "")
    return Outcome(passed, f"{run.stdout}FAILED: shard {shard} of {shards} of {program}_test, with {run.returncode}\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    jobs = parser.parse_args().jobs

    format_changed_files()
    if not (BUILD / "build.ninja").exists():
        subprocess.run(["cmake", "-G", "Ninja", "-S", ROOT, "-B", BUILD], check=True)
    targets = ["roomy_disk", *(f"{program}_test" for program in PROGRAMS)]
    if subprocess.call(["cmake", "--build", str(BUILD), "--parallel", str(jobs), "--target", *targets]) != 0:
        return 1
    shards = jobs * SHARDS_FOR_EACH_JOB
    with ThreadPoolExecutor(jobs) as threads:
        runs = [threads.submit(run_shard, program, shard, shards) for program in PROGRAMS for shard in range(shards)]
    outcomes = [run.result() for run in runs]
    failures = [outcome.complaints for outcome in outcomes if outcome.complaints]
    print(f"{''.join(failures)}{sum(outcome.passed for outcome in outcomes)} cases passed, "
          f"and {len(failures)} shards failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
