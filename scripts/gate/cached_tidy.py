#!/usr/bin/python3 -S
"""Usage: cached_tidy.py PLUGIN -p BUILD [OPTION...] FILE

Runs clang-tidy on the file, unless it has passed before with the very same inputs. All checkouts of one user share
the record of what passed. A finding is never recorded, so it is printed every time.
"""

import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tandem/tidy"
TIDY = "clang-tidy-16"
CLANG = "clang++-16"


@dataclass(frozen=True)
class Compilation:
    folder: Path
    words: list[str]


def find_compilations(build: Path, file: Path) -> list[Compilation]:
    """clang-tidy checks a file once for each time that the build compiles it."""
    entries = json.loads((build / "compile_commands.json").read_text())
    return [Compilation(Path(entry["directory"]), shlex.split(entry["command"]))
            for entry in entries if entry["file"] == str(file)]


def list_sources(compilation: Compilation) -> set[Path]:
    """The file and all that it includes. Clang is asked every time, since a new header may hide an old one."""
    output = compilation.words.index("-o")
    arguments = compilation.words[1:output] + compilation.words[output + 2:]
    rule = subprocess.check_output([CLANG, *arguments, "-M", "-Wno-everything", "-D__clang_analyzer__"],
                                   cwd=compilation.folder, stderr=subprocess.DEVNULL, text=True)
    names = re.findall(r"(?:\\ |[^\s\\])+", rule.partition(": ")[2])
    return {compilation.folder / name.replace("\\ ", " ") for name in names}


def list_inputs(compilations: list[Compilation], plugin: Path) -> list[Path]:
    sources = {source for compilation in compilations for source in list_sources(compilation)}
    folders = {folder for source in sources if source.is_relative_to(ROOT) for folder in source.parents}
    settings = {folder / ".clang-tidy" for folder in folders if (folder / ".clang-tidy").exists()}
    return [*sources, *settings, plugin, Path(__file__).resolve()]


def key_of(words: list[str], inputs: list[Path]) -> str:
    """It covers the files' whole text, since a comment can silence a check. It leaves out where the checkout lies."""
    program = os.stat(shutil.which(TIDY) or TIDY)
    files = sorted(f"{file} {hashlib.sha256(file.read_bytes()).hexdigest()}".removeprefix(f"{ROOT}/")
                   for file in inputs)
    parts = [program.st_size, program.st_mtime_ns, [word.replace(str(ROOT), "") for word in words], files]
    return hashlib.sha256(json.dumps(parts).encode()).hexdigest()


def main(plugin: str, *arguments: str) -> int:
    command = [TIDY, "--load", plugin, *arguments]
    compilations = find_compilations(Path(arguments[arguments.index("-p") + 1]), Path(arguments[-1]).resolve())
    if not compilations:  # clang-tidy then guesses the options, from other files.
        return subprocess.call(command)
    try:
        inputs = list_inputs(compilations, Path(plugin).resolve())
    except subprocess.CalledProcessError:  # clang-tidy will say what is wrong.
        return subprocess.call(command)

    words = [*command, *(word for compilation in compilations for word in compilation.words)]
    key = key_of(words, inputs)
    if (PASSED / key).exists():
        return 0
    status = subprocess.call(command)
    if status == 0 and key_of(words, inputs) == key:  # A file may have been edited meanwhile.
        PASSED.mkdir(parents=True, exist_ok=True)
        (PASSED / key).touch()
    return status


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
