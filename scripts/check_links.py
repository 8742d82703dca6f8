#!/usr/bin/env python3
"""Fails if a Markdown file links to a missing file or heading, or a source file names a missing page.

It always reads all that git knows, since removing a heading breaks links in files that have not changed.
"""

import os
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parents[1]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#{1,6} +(.*)", re.MULTILINE)
LINK = re.compile(r"\]\(([^)\s]+)\)")
SCHEME = re.compile(r"[a-z]+:")
MENTION = re.compile(r"\b((?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?)")


def blank_out(pattern: re.Pattern[str], text: str) -> str:
    """Keeps the line breaks, so that findings have the right line numbers."""
    return pattern.sub(lambda match: "\n" * match[0].count("\n"), text)


@cache
def anchors(page: Path) -> set[str]:
    """The names that GitHub gives the page's headings. It numbers the repeats of a name."""
    headings = HEADING.findall(blank_out(CODE_BLOCK, page.read_text()))
    names = Counter(re.sub(r"[^\w -]", "", LINK.sub("", text).strip().lower()).replace(" ", "-") for text in headings)
    return {*names, *(f"{name}-{repeat}" for name, count in names.items() for repeat in range(1, count))}


def references(file: Path) -> Iterator[tuple[int, str, Path]]:
    """Yields each reference's line, its text, and the folder that it is relative to."""
    content = file.read_bytes()
    if b"\0" in content:
        return
    text, pattern, folder = content.decode(errors="replace"), MENTION, ROOT
    if file.suffix == ".md":
        text, pattern, folder = blank_out(CODE_SPAN, blank_out(CODE_BLOCK, text)), LINK, file.parent
    for match in pattern.finditer(text):
        if not SCHEME.match(match[1]):
            yield text.count("\n", 0, match.start()) + 1, match[1], folder


def main() -> int:
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")
    files = {ROOT / name for name in names if (ROOT / name).is_file()}
    # A file that git does not know would be missing from every other checkout.
    known = files | {folder for file in files for folder in file.parents}
    findings = []
    for file in sorted(files):
        for line, reference, folder in references(file):
            path, _, anchor = unquote(reference).partition("#")
            target = Path(os.path.normpath(folder / path)) if path else file
            place = f"{file.relative_to(ROOT)}:{line}: {reference}"
            if target not in known:
                findings.append(f"{place}: git knows no such file")
            elif anchor and target.suffix == ".md" and anchor not in anchors(target):
                findings.append(f"{place}: the page has no such heading")
    for finding in findings:
        print(finding)
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
