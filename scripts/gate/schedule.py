"""Turns the tests that builds define into a schedule for CTest, which may mix the tests of several builds."""

import json
import os
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from job import STARTING
from room import with_roomy_disk

JOB = Path(__file__).resolve().with_name("job.py")
# It decides the order of the tests, and which stories are too long to run under sanitizers every time.
LONG_TESTS = JOB.with_name("long-tests.tsv")
USUAL_SECONDS = 5
LONG_SECONDS = 20
URGENT_SECONDS = 100


@dataclass(frozen=True)
class Test:
    name: str
    command: list[str]
    properties: dict[str, Any]

    @property
    def name_in_any_build(self) -> str:
        return self.name.partition(":")[2]

    @property
    def needs_cluster(self) -> bool:
        return "cluster" in self.properties.get("LABELS", [])

    @property
    def cores(self) -> int:
        return int(self.properties.get("PROCESSORS", 1))

    @property
    def runs_alone(self) -> bool:
        return bool(self.properties.get("RUN_SERIAL"))

    @property
    def queue(self) -> str:
        """Tests of one queue run one after another."""
        return str(self.properties.get("RESOURCE_LOCK", self.name))


@dataclass(frozen=True)
class Usage:
    seconds: float
    processor_seconds: float


def read_usage(file: Path) -> dict[str, Usage]:
    """Reads the lines that job.py records."""
    rows = (line.split("\t") for line in file.read_text().splitlines())
    return {name: Usage(float(seconds), float(processor_seconds)) for name, seconds, processor_seconds in rows}


def read_long_tests() -> dict[str, float]:
    rows = (line.split("\t") for line in LONG_TESTS.read_text().splitlines())
    return {name: float(seconds) for name, seconds in rows}


def without_dear_ones(sanitized: list[Test]) -> list[Test]:
    """Leaves out what only `make test-all` runs under sanitizers: long stories, and cluster tests with no scenario."""
    long_stories = {name for name in read_long_tests() if name.startswith("simulation.")}
    return [test for test in sanitized if test.name_in_any_build.startswith("faults.")
            or not (test.needs_cluster or test.name_in_any_build in long_stories)]


def write_long_tests(file: Path, usage: dict[str, Usage]) -> None:
    """Writes the list as this run has found it. A test that did not run keeps its line.

    A story's time is that of its sanitized run, so its plain run alone cannot take it off the list.
    """
    measured = defaultdict(float, {name: seconds for name, seconds in read_long_tests().items()
                                   if name.startswith("simulation.") and f"sanitized:{name}" not in usage})
    for name, used in usage.items():
        in_any_build = name.partition(":")[2]
        measured[in_any_build] = max(measured[in_any_build], used.seconds)
    rows = sorted((read_long_tests() | measured).items())
    file.write_text("".join(f"{name}\t{seconds:.0f}\n" for name, seconds in rows if seconds >= LONG_SECONDS))


def list_tests(build: Path, prefix: str) -> list[Test]:
    """Leaves out the one that only builds the previous release, which the gate does beside its other builds."""
    preamble = with_roomy_disk(build)
    listing = json.loads(subprocess.check_output(["ctest", "--show-only=json-v1"], cwd=build))
    tests = [
        Test(prefix + test["name"], [*preamble, *test.get("command", ["false"])],  # None, if it is not built.
             {each["name"]: each["value"] for each in test.get("properties", [])})
        for test in listing["tests"]
    ]
    return [test for test in tests if test.properties.get("FIXTURES_SETUP") != ["previous"]]


def cmake_call(function: str, *arguments: Any) -> str:
    texts = (";".join(argument) if isinstance(argument, list) else argument for argument in arguments)
    return f"{function}({' '.join(f'[==[{text}]==]' for text in texts)})\n"


def in_starting_order(tests: list[Test]) -> list[Test]:
    """CTest starts the first waiting test that fits on the free cores."""
    known = read_long_tests()
    seconds_of_queue: dict[str, float] = defaultdict(float)
    for test in tests:
        seconds_of_queue[test.queue] += known.get(test.name_in_any_build, USUAL_SECONDS)

    # What could outlast all the rest goes first. Then width counts, since narrow tests take each core as it comes free.
    def urgency(test: Test) -> tuple[bool, float, int, float]:
        seconds = seconds_of_queue[test.queue]
        return test.runs_alone, max(seconds, URGENT_SECONDS), test.cores, seconds

    return sorted(tests, key=urgency, reverse=True)


def properties_in_schedule(test: Test, rank: int, core_count: int) -> dict[str, Any]:
    # These would have CTest call a test skipped that went on to fail. verdicts.py finds the skips.
    properties = {name: value for name, value in test.properties.items() if not name.startswith("SKIP_")}
    properties["COST"] = rank
    # The wait for a slot in the pool is no part of a test's time.
    properties |= {"TIMEOUT": 0, "TIMEOUT_AFTER_MATCH": [str(properties.get("TIMEOUT", 900)), STARTING]}
    if test.needs_cluster and not test.runs_alone:
        properties["RESOURCE_GROUPS"] = f"{min(test.cores, core_count)},cores:1"
    return properties


def write_schedule(folder: Path, tests: list[Test], usage_file: Path) -> None:
    folder.mkdir(parents=True)
    cores = [{"id": f"{core:04}"} for core in os.sched_getaffinity(0)]
    (folder / "cores.json").write_text(json.dumps({"version": {"major": 1, "minor": 0}, "local": [{"cores": cores}]}))
    with open(folder / "CTestTestfile.cmake", "w") as file:
        file.write(cmake_call("set", "CTEST_RESOURCE_SPEC_FILE", folder / "cores.json"))
        for place, test in enumerate(in_starting_order(tests)):
            file.write(cmake_call("add_test", test.name, JOB, "--record", usage_file, test.name, *test.command))
            for name, value in properties_in_schedule(test, len(tests) - place, len(cores)).items():
                file.write(cmake_call("set_tests_properties", test.name, "PROPERTIES", name, value))
