#!/usr/bin/env python3
"""Builds Tandem and runs its tests, in two stages. docs/testing.md describes them.

The builds, the linters and the tests that need no cluster run at once, and share a pool with one slot for each core.
The tests of real clusters are held to time limits, so they follow on a quiet machine, each on cores of its own.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from job import STARTING, create_pool
from room import describe_lack_of_room
from schedule import JOB, Test, list_tests, read_usage, without_dear_ones, write_long_tests, write_schedule
from verdicts import Outcome, Verdict, read_verdicts

ROOT = Path(__file__).resolve().parents[2]
RESULTS = ROOT / "build-gate"
FAILED = RESULTS / "failed.txt"  # The tests that failed when they last ran.
BUILDS = {"plain": ROOT / "build", "sanitized": ROOT / "build-sanitize"}
KEPT_OUTPUT_BYTES = 1 << 20  # CTest would keep too little of a test that passes to show a skip among its cases.


@dataclass(frozen=True)
class Options:
    """`parse_options` explains each."""

    builds: list[str]
    all: bool
    lint: bool
    keep_going: bool
    no_build: bool
    no_clusters: bool
    only_clusters: bool
    failed: bool
    only: str
    jobs: int


@dataclass
class Phase:
    name: str
    began: float
    passed: bool = False


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


class Gate:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.jobs = options.jobs or int(subprocess.check_output(ROOT / "scripts/count-jobs"))
        # A run of some tests leaves the results of the last whole one in place.
        self.is_partial = bool(options.only or options.failed or options.only_clusters)
        self.results = RESULTS / "partial" if self.is_partial else RESULTS
        self.phase_usage = self.results / "phases.tsv"
        self.test_usage = self.results / "tests.tsv"
        self.pool = self.results / "pool"
        self.failed_before = set(FAILED.read_text().splitlines()) if self.is_partial and FAILED.exists() else set()
        self.began = time.monotonic()
        self.phases: list[Phase] = []
        self.tests: list[Test] = []
        self.verdicts: dict[str, Verdict] = {}
        self.remarks: list[str] = []

    def run_phase(self, name: str, *command: str | Path, pooled: bool = True) -> bool:
        phase = Phase(name, time.monotonic() - self.began)
        self.phases.append(phase)
        # ccache starts each compiler through job.py, and so a file that it has cached waits for no slot.
        settings = [f"TANDEM_POOL={self.pool}", f"CCACHE_PREFIX={JOB}", f"JOBS={self.jobs}"] if pooled else []
        with subprocess.Popen([JOB, "--record", self.phase_usage, name, "env", *settings, *command], cwd=ROOT,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace") as process:
            for line in process.stdout or []:
                if line.strip() != STARTING and not re.match(r" +Start +\d+: ", line):
                    print(f"[{name}] {line}", end="", flush=True)
        phase.passed = process.returncode == 0
        return phase.passed

    def run_tests(self, name: str, tests: list[Test], pooled: bool) -> None:
        if not tests:
            return
        folder = self.results / name.replace(" ", "-")
        write_schedule(folder, tests, self.test_usage)
        parallel = self.jobs if pooled else len(os.sched_getaffinity(0))
        self.run_phase(name, "ctest", "--test-dir", folder, "--parallel", str(parallel), "--output-on-failure",
                       "--no-label-summary", "--test-output-size-passed", str(KEPT_OUTPUT_BYTES),
                       "--output-junit", folder / "junit.xml", pooled=pooled)
        self.verdicts.update(read_verdicts(folder / "junit.xml"))

    def tests_with(self, outcome: Outcome) -> list[str]:
        return [name for name, verdict in self.verdicts.items() if verdict.outcome is outcome]

    def build(self, build: str) -> bool:
        sanitized = build == "sanitized"
        switches = {"TANDEM_SANITIZE": sanitized, "TANDEM_CLUSTER_PROGRAMS": self.options.all or not sanitized}
        settings = [f"-D{name}={'ON' if is_on else 'OFF'}" for name, is_on in switches.items()]
        return (self.run_phase(f"{build} configuration", "cmake", "-G", "Ninja", "-B", BUILDS[build], *settings)
                and self.run_phase(f"{build} build", "cmake", "--build", BUILDS[build], "--parallel", str(self.jobs)))

    def is_chosen(self, test: Test) -> bool:
        options = self.options
        if options.no_clusters if test.needs_cluster else options.only_clusters:
            return False
        return bool(re.search(options.only, test.name)) and (not options.failed or test.name in self.failed_before)

    def build_and_test(self, build: str) -> bool:
        """Runs the build's tests that need no cluster. Returns whether it could be built."""
        if not (self.options.no_build or self.build(build)):
            return False
        tests = [test for test in list_tests(BUILDS[build], f"{build}:") if self.is_chosen(test)]
        if build == "sanitized" and not self.options.all:
            tests = without_dear_ones(tests)
        self.tests.extend(tests)
        self.run_tests(f"{build} tests", [test for test in tests if not test.needs_cluster], pooled=True)
        return True

    def run_pool(self) -> bool:
        """Returns whether all could be built."""
        create_pool(str(self.pool), self.jobs)
        with ThreadPoolExecutor() as threads:
            built = [threads.submit(self.build_and_test, build) for build in self.options.builds]
            if not self.options.no_clusters and not self.options.no_build and (ROOT / ".git").exists():
                built.append(threads.submit(self.run_phase, "previous release", "tests/upgrade/build-previous"))
                built.append(threads.submit(self.run_phase, "migrating release", "tests/upgrade/build-previous",
                                            "--only-program"))
            if self.options.lint:
                # No test waits for the linters, so they fill the slots that the end of a build leaves free.
                self.run_phase("lint", "TANDEM_YIELDS=1", "scripts/lint")
        return all([each.result() for each in built])

    def run(self) -> None:
        logs = [] if self.is_partial else [BUILDS[build] / "failed-tests" for build in self.options.builds]
        for folder in [self.results, *logs]:
            shutil.rmtree(folder, ignore_errors=True)
        is_built = self.run_pool()
        cluster_tests = [test for test in self.tests if test.needs_cluster]
        if not is_built or not cluster_tests:
            return
        if not self.options.keep_going and not all(phase.passed for phase in self.phases):
            self.remarks.append(f"The {len(cluster_tests)} cluster tests did not run, since the pool has failed. "
                                "--keep-going or KEEP_GOING=1 would run them, and so would --only-clusters now.")
            return
        # A cluster's own syncs would wait for all that the compilers have written.
        self.run_phase("sync", "sync", "--file-system", ROOT, pooled=False)
        self.run_tests("cluster tests", cluster_tests, pooled=False)

    def write_results(self) -> None:
        failed = (self.failed_before - self.verdicts.keys()).union(self.tests_with(Outcome.FAILED))
        FAILED.write_text("".join(f"{name}\n" for name in sorted(failed)))
        if self.test_usage.exists():
            write_long_tests(self.results / "long-tests.tsv", read_usage(self.test_usage))

    def print_usage_of_tests(self) -> None:
        usage = read_usage(self.test_usage) if self.test_usage.exists() else {}
        print(f"\nThe tests that took a second or more. {self.test_usage.relative_to(ROOT)} has them all.")
        print("Seconds  Processor seconds  Cores used  Cores given  Test")
        for test in sorted(self.tests, key=lambda test: test.name):
            if (used := usage.get(test.name)) and used.seconds >= 1:
                print(f"{used.seconds:7.1f}  {used.processor_seconds:17.1f}  "
                      f"{used.processor_seconds / used.seconds:10.1f}  {test.cores:11}  {test.name}")

    def print_phases(self) -> None:
        usage = read_usage(self.phase_usage) if self.phases else {}
        print(f"\n{'Phase':24}  Began    Took  Processor time")
        for phase in self.phases:
            used = usage[phase.name]
            print(f"{phase.name:24} {clock(phase.began):>6}  {clock(used.seconds):>6}  "
                  f"{clock(used.processor_seconds):>14}{'' if phase.passed else '  FAILED'}")
        total = sum(used.processor_seconds for used in usage.values())
        print(f"{'all':32} {clock(time.monotonic() - self.began):>6}  {clock(total):>14}\n")

    def print_verdict(self) -> bool:
        # Last, since a service that runs the gate may keep only the end of its output.
        for name in self.tests_with(Outcome.BUG_HID):
            print(f"{name} passed. If its bug is cured, make it an ordinary test and delete its row from the README.")
        for name in self.tests_with(Outcome.FAILED):
            print(f"{self.verdicts[name].complaint}\nFAILED: {name}")
        for remark in self.remarks:
            print(remark)
        counts = Counter(verdict.outcome for verdict in self.verdicts.values())
        print(f"Of the skipped tests, {counts[Outcome.BUG_SHOWED]} have shown a known bug.")
        print(f"{counts[Outcome.PASSED] + counts[Outcome.BUG_HID]} passed, {counts[Outcome.FAILED]} failed, "
              f"{counts[Outcome.SKIPPED] + counts[Outcome.BUG_SHOWED]} skipped")
        if failed_phases := [phase.name for phase in self.phases if not phase.passed]:
            print(f"The gate has failed, in: {', '.join(failed_phases)}")
        return bool(self.verdicts) and not failed_phases and not counts[Outcome.FAILED]


def parse_options() -> Options:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", choices=BUILDS)
    for flag, meaning in {
        "--all": "run the long stories and every cluster test under sanitizers too",
        "--lint": "run scripts/lint too",
        "--keep-going": "go on though the disk lacks room, or the pool has failed",
        "--no-build": "use the builds as they are",
        "--no-clusters": "leave out the tests that start a real cluster",
        "--only-clusters": "leave out the tests that do not",
        "--failed": "run only the tests that failed when they last ran",
    }.items():
        parser.add_argument(flag, action="store_true", help=meaning)
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the tests whose names match")
    parser.add_argument("--jobs", type=int, default=0, help="the pool's size; one for each core, if memory allows")
    return Options(**vars(parser.parse_args()))


def main() -> int:
    options = parse_options()
    gate = Gate(options)
    to_build = {} if options.no_build else {build: BUILDS[build] for build in options.builds}
    if lack := describe_lack_of_room(to_build, clusters=not options.no_clusters):
        print(lack, flush=True)
        if not options.keep_going:
            return 1
        gate.remarks.append(lack)
    gate.run()
    gate.write_results()
    gate.print_usage_of_tests()
    gate.print_phases()
    return 0 if gate.print_verdict() else 1


if __name__ == "__main__":
    sys.exit(main())
