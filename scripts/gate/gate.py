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
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from job import STARTING, create_pool
from schedule import JOB, Test, list_tests, read_usage, write_long_tests, write_schedule

ROOT = Path(__file__).resolve().parents[2]
RESULTS = ROOT / "build-gate"
PHASE_USAGE = RESULTS / "phases.tsv"
TEST_USAGE = RESULTS / "tests.tsv"
POOL = RESULTS / "pool"
BUILDS = {"plain": ROOT / "build", "sanitized": ROOT / "build-sanitize"}
# How GoogleTest, a fault scenario, Python's unittest and a sanitizer begin a complaint.
COMPLAINT = re.compile(r"^(.*: Failure$|BROKEN |FAIL: |ERROR: |.*(Sanitizer|runtime error): )", re.MULTILINE)
COMPLAINT_LENGTH = 900
GIB = 1 << 30
# A box takes no extra copies with under 16 GiB free, and keeps a shorter past with under a twentieth of its disk.
ROOM_OF_A_BOX = 16 * GIB
DATA_OF_THE_TESTS = 18 * GIB  # At their peak.


@dataclass
class Phase:
    name: str
    began: float
    passed: bool = False


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def read_outcomes(junit: Path) -> dict[str, str]:
    def outcome(case: ElementTree.Element) -> str:
        if case.get("status") == "run":
            return "passed"
        # CTest also calls a test skipped if it could not be started.
        chose_to_skip = any(skip.attrib["message"].startswith("SKIP_") for skip in case.iter("skipped"))
        return "skipped" if chose_to_skip or case.get("status") == "disabled" else "failed"

    return {case.attrib["name"]: outcome(case) for case in ElementTree.parse(junit).iter("testcase")}


def read_first_complaint(junit: Path, test: str) -> str:
    """The end of the test's output, if it has no complaint of a known form."""
    case = next(case for case in ElementTree.parse(junit).iter("testcase") if case.attrib["name"] == test)
    output = case.findtext("system-out", "")
    found = COMPLAINT.search(output)
    return output[found.start() if found else -COMPLAINT_LENGTH:][:COMPLAINT_LENGTH].rstrip()


def describe_lack_of_room() -> str:
    """Empty if the disk on which the tests' boxes keep their data has room enough."""
    folder = tempfile.gettempdir()
    disk = shutil.disk_usage(folder)
    needed = max(ROOM_OF_A_BOX, disk.total // 20) + DATA_OF_THE_TESTS
    if disk.free >= needed:
        return ""
    return (f"The disk of {folder} has {disk.free // GIB} GiB free, and the cluster tests need {needed // GIB}. "
            "Boxes that are short of room act otherwise than the tests expect. Make room, or set TMPDIR.")


class Gate:
    def __init__(self, jobs: int, only: str) -> None:
        self.jobs = jobs
        self.only = only
        self.began = time.monotonic()
        self.phases: list[Phase] = []
        self.tests: list[Test] = []
        self.outcomes: dict[str, str] = {}
        self.complaints: dict[str, str] = {}
        self.lack_of_room = ""

    def run_phase(self, name: str, *command: str | Path, pooled: bool = True) -> bool:
        phase = Phase(name, time.monotonic() - self.began)
        self.phases.append(phase)
        # ccache starts each compiler through job.py, and so a file that it has cached waits for no slot.
        settings = [f"TANDEM_POOL={POOL}", f"CCACHE_PREFIX={JOB}", f"JOBS={self.jobs}"] if pooled else []
        with subprocess.Popen([JOB, "--record", PHASE_USAGE, name, "env", *settings, *command], cwd=ROOT,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace") as process:
            for line in process.stdout or []:
                if line.strip() != STARTING and not re.match(r" +Start +\d+: ", line):
                    print(f"[{name}] {line}", end="", flush=True)
        phase.passed = process.returncode == 0
        return phase.passed

    def run_tests(self, name: str, tests: list[Test], pooled: bool) -> None:
        if not tests:
            return
        folder = RESULTS / name.replace(" ", "-")
        write_schedule(folder, tests, TEST_USAGE)
        parallel = self.jobs if pooled else len(os.sched_getaffinity(0))
        self.run_phase(name, "ctest", "--test-dir", folder, "--parallel", str(parallel), "--output-on-failure",
                       "--no-label-summary", "--output-junit", folder / "junit.xml", pooled=pooled)
        for test, outcome in read_outcomes(folder / "junit.xml").items():
            self.outcomes[test] = outcome
            if outcome == "failed":
                self.complaints[test] = read_first_complaint(folder / "junit.xml", test)

    def build_and_test(self, build: str) -> bool:
        """Runs the build's tests that need no cluster. Returns whether it could be built."""
        folder = BUILDS[build]
        sanitize = f"-DTANDEM_SANITIZE={'ON' if build == 'sanitized' else 'OFF'}"
        if not (self.run_phase(f"{build} configuration", "cmake", "-G", "Ninja", "-B", folder, sanitize)
                and self.run_phase(f"{build} build", "cmake", "--build", folder, "--parallel", str(self.jobs))):
            return False
        tests = [test for test in list_tests(folder, f"{build}:") if re.search(self.only, test.name)]
        self.tests.extend(tests)
        self.run_tests(f"{build} tests", [test for test in tests if not test.needs_cluster], pooled=True)
        return True

    def run(self, builds: list[str], clusters: bool, lint: bool) -> None:
        for folder in [RESULTS, *(BUILDS[build] / "failed-tests" for build in builds)]:
            shutil.rmtree(folder, ignore_errors=True)
        create_pool(str(POOL), self.jobs)
        with ThreadPoolExecutor() as threads:
            built = [threads.submit(self.build_and_test, build) for build in builds]
            if clusters and (ROOT / ".git").exists():
                built.append(threads.submit(self.run_phase, "previous release", "tests/upgrade/build-previous"))
            if lint:
                # No test waits for the linters, so they fill the slots that the end of a build leaves free.
                self.run_phase("lint", "TANDEM_YIELDS=1", "scripts/lint")
        if all([each.result() for each in built]) and clusters:
            # A cluster's own syncs would wait for all that the compilers have written.
            self.run_phase("sync", "sync", "--file-system", ROOT, pooled=False)
            self.lack_of_room = describe_lack_of_room()
            self.run_tests("cluster tests", [test for test in self.tests if test.needs_cluster], pooled=False)

    def print_usage_of_tests(self) -> None:
        usage = read_usage(TEST_USAGE) if TEST_USAGE.exists() else {}
        print(f"\nThe tests that took a second or more. {TEST_USAGE.relative_to(ROOT)} has them all.")
        print("Seconds  Processor seconds  Cores used  Cores given  Test")
        for test in sorted(self.tests, key=lambda test: test.name):
            if (used := usage.get(test.name)) and used.seconds >= 1:
                print(f"{used.seconds:7.1f}  {used.processor_seconds:17.1f}  "
                      f"{used.processor_seconds / used.seconds:10.1f}  {test.cores:11}  {test.name}")

    def print_phases(self) -> None:
        usage = read_usage(PHASE_USAGE)
        print(f"\n{'Phase':24}  Began    Took  Processor time")
        for phase in self.phases:
            used = usage[phase.name]
            print(f"{phase.name:24} {clock(phase.began):>6}  {clock(used.seconds):>6}  "
                  f"{clock(used.processor_seconds):>14}{'' if phase.passed else '  FAILED'}")
        total = sum(used.processor_seconds for used in usage.values())
        print(f"{'all':32} {clock(time.monotonic() - self.began):>6}  {clock(total):>14}\n")

    def print_verdict(self) -> bool:
        # Last, since a service that runs the gate may keep only the end of its output.
        for name, complaint in self.complaints.items():
            print(f"{complaint}\nFAILED: {name}")
        if self.lack_of_room:
            print(self.lack_of_room)
        counts = Counter(self.outcomes.values())
        print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
        if failed_phases := [phase.name for phase in self.phases if not phase.passed]:
            print(f"The gate has failed, in: {', '.join(failed_phases)}")
        return bool(self.outcomes) and not failed_phases and not counts["failed"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", choices=BUILDS)
    parser.add_argument("--no-clusters", action="store_true", help="leave out the tests that start a real cluster")
    parser.add_argument("--lint", action="store_true", help="run scripts/lint too")
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the tests whose names match")
    parser.add_argument("--jobs", type=int, help="the pool's size; by default one for each core, if memory allows")
    options = parser.parse_args()

    gate = Gate(options.jobs or int(subprocess.check_output(ROOT / "scripts/count-jobs")), options.only)
    gate.run(options.builds, clusters=not options.no_clusters, lint=options.lint)
    if TEST_USAGE.exists():
        write_long_tests(RESULTS / "long-tests.tsv", read_usage(TEST_USAGE))
    gate.print_usage_of_tests()
    gate.print_phases()
    return 0 if gate.print_verdict() else 1


if __name__ == "__main__":
    sys.exit(main())
