"""What may have happened to a box's disk by the time that it returns."""
import random
import shutil
from contextlib import contextmanager
from pathlib import Path
from typing import Callable, Iterator

from network import run

BLOCK = 4096
Damage = Callable[[Path, random.Random], None]


def files_of(data: Path) -> list[Path]:
    return sorted(path for path in data.rglob("*") if path.is_file())


def used_length(path: Path) -> int:
    """Files are made at full size, so their tail is where the zeros begin."""
    return len(path.read_bytes().rstrip(b"\0"))


def backup_of(data: Path) -> Path:
    return data.with_suffix(".backup")


def copy(source: Path, target: Path) -> None:
    run("cp", "--archive", "--sparse=always", "--no-target-directory", source, target)


def keep_backup(data: Path) -> None:
    shutil.rmtree(backup_of(data), ignore_errors=True)
    copy(data, backup_of(data))


def intact(data: Path, chance: random.Random) -> None:
    """Keeps a copy, for `old` to bring back some other time."""
    keep_backup(data)


def empty(data: Path, chance: random.Random) -> None:
    shutil.rmtree(data)
    data.mkdir()


def old(data: Path, chance: random.Random) -> None:
    empty(data, chance)
    copy(backup_of(data), data)


def torn(data: Path, chance: random.Random) -> None:
    """The files that were written last lose their ends, though those had been synced."""
    for path in sorted(files_of(data), key=lambda path: path.stat().st_mtime)[-6:]:
        size = path.stat().st_size
        with path.open("r+b") as file:
            file.truncate(max(0, used_length(path) - chance.randrange(1, 20 * BLOCK)))
            if chance.random() < 0.5:
                file.truncate(size)


def flipped(data: Path, chance: random.Random) -> None:
    """Most blocks are largely padding, so half of the flips go near a block's start, where they count."""
    for path in files_of(data):
        length = used_length(path)
        with path.open("r+b") as file:
            for _ in range(chance.randrange(4) if length else 0):
                offset = chance.randrange(length)
                if chance.random() < 0.5:
                    offset = min(length - 1, offset // BLOCK * BLOCK + chance.randrange(100))
                file.seek(offset)
                byte = file.read(1)[0]
                file.seek(offset)
                file.write(bytes([byte ^ 1 << chance.randrange(8)]))


DAMAGES: list[Damage] = [intact, old, empty, torn, flipped]
# The time that each takes is part of an outage, so a quick driver or disk must not make the clients' backlog smaller.
LEAST_SECONDS: dict[Damage, float] = {intact: 0.2, old: 0.7, empty: 1.0, torn: 0.1, flipped: 1.4}


@contextmanager
def small_disk(data: Path, megabytes: int) -> Iterator[None]:
    """Covers a stopped box's disk with a small empty one. Afterwards it has what it wrote there, and room again."""
    run("mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", data)
    yield
    keep_backup(data)
    run("umount", data)
    shutil.rmtree(data)
    copy(backup_of(data), data)
