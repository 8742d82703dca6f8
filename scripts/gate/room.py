"""Makes sure of the real room on the disk before anything is built, and shows the tests a disk that has plenty."""

import os
import shutil
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

GIB = 1 << 30
BYTES_OF_BUILD = {"plain": 5 * GIB, "sanitized": 10 * GIB}
DATA_OF_THE_CLUSTERS = 18 * GIB  # At their peak.


def bytes_in(folder: Path) -> int:
    listing = subprocess.run(["du", "--summarize", "--block-size=1", folder], capture_output=True, text=True)
    return int(listing.stdout.partition("\t")[0] or 0)


def describe_lack_of_room(builds: dict[str, Path], clusters: bool) -> str:
    """Empty if there is room for what the builds still lack, and for the data of the tests' boxes."""
    needs = [(folder.parent, max(0, BYTES_OF_BUILD[build] - bytes_in(folder))) for build, folder in builds.items()]
    if clusters:
        needs.append((Path(tempfile.gettempdir()), DATA_OF_THE_CLUSTERS))
    needed_on_device: Counter[int] = Counter()
    for folder, size in needs:
        needed_on_device[folder.stat().st_dev] += size
    for folder, _ in needs:
        free, needed = shutil.disk_usage(folder).free, needed_on_device[folder.stat().st_dev]
        if free < needed:
            return (f"The disk of {folder} has {free / GIB:.1f} GiB free, and this run needs {needed / GIB:.1f}. "
                    "Make room, or set TMPDIR to another disk. --keep-going or KEEP_GOING=1 tries without.")
    return ""


def with_roomy_disk(build: Path) -> list[str]:
    """The words to put before a test's command. Boxes that are short of room would act otherwise than tests expect."""
    # Strict, since the loader would go on without it.
    shim = (build / "tests/faults/roomy_disk.so").resolve(strict=True)
    return ["env", f"LD_PRELOAD={shim}", f"ROOMY_DISK={os.stat(tempfile.gettempdir()).st_dev}"]
