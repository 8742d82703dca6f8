"""Judges each test by its status and its output, so that nothing which did not run can pass for a success."""

import re
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from xml.etree import ElementTree

ALLOWED_SKIPS = Path(__file__).resolve().with_name("allowed-skips.tsv")
# How GoogleTest, a fault scenario, Python's unittest and a sanitizer begin a complaint.
COMPLAINT = re.compile(r"^(.*: Failure$|BROKEN |FAIL: |ERROR: |.*(Sanitizer|runtime error): )", re.MULTILINE)
COMPLAINT_LENGTH = 900
SKIPPED = "[  SKIPPED ]"
SKIP_WITH_REASON = re.compile(r": Skipped\n(.*)")
KNOWN_BUG_SHOWS = "The known bug shows: "  # From tests/support/known_bug.hpp.


class Outcome(Enum):
    PASSED = "passed"
    FAILED = "failed"
    SKIPPED = "skipped"
    BUG_SHOWED = "failed as expected"
    BUG_HID = "passed, though it is expected to fail"


@dataclass(frozen=True)
class Verdict:
    outcome: Outcome
    complaint: str = ""


def may_skip(test: str) -> bool:
    rows = (line.split("\t") for line in ALLOWED_SKIPS.read_text().splitlines())
    return any(re.fullmatch(pattern, test) for pattern, _reason in rows)


def first_complaint(output: str) -> str:
    """The end of the output, if it has no complaint of a known form."""
    found = COMPLAINT.search(output)
    return output[found.start() if found else -COMPLAINT_LENGTH:][:COMPLAINT_LENGTH].rstrip()


def judge(test: str, status: str, output: str) -> Verdict:
    """`status` is CTest's, which must have gone by the test's exit status alone."""
    if status not in ("run", "disabled"):
        return Verdict(Outcome.FAILED, first_complaint(output))
    is_of_known_bug = ".KnownBug" in test
    if status == "run" and SKIPPED not in output:
        return Verdict(Outcome.BUG_HID if is_of_known_bug else Outcome.PASSED)
    reasons = SKIP_WITH_REASON.findall(output)
    if is_of_known_bug and reasons and all(reason.startswith(KNOWN_BUG_SHOWS) for reason in reasons):
        return Verdict(Outcome.BUG_SHOWED)
    if may_skip(test):
        return Verdict(Outcome.SKIPPED)
    return Verdict(Outcome.FAILED, f"{first_complaint(output)}\nIt did not run, and {ALLOWED_SKIPS.name} lacks it.")


def read_verdicts(junit: Path) -> dict[str, Verdict]:
    return {case.attrib["name"]: judge(case.attrib["name"], case.get("status", ""), case.findtext("system-out", ""))
            for case in ElementTree.parse(junit).iter("testcase")}
