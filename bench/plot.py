#!/usr/bin/env python3
"""Draws the benchmark's two plots as SVG on standard output.

    bench/plot.py wait TIMELINE.csv    wait over time, from `tandem bench --timeline`
    bench/plot.py rate RUN.json...     wait against rate, from `tandem bench --json`
"""
import csv
import json
import math
import statistics
import sys
from dataclasses import dataclass, field
from pathlib import Path

WIDTH, HEIGHT = 760, 340
LEFT, RIGHT, TOP, BOTTOM = 64, 740, 50, 292
COLOURS = ("#c2410c", "#1d4ed8", "#6b7280")


@dataclass
class Plot:
    title: str
    x_label: str
    lines: dict[str, list[tuple[float, float]]]
    marks: list[tuple[float, str]] = field(default_factory=list)
    dots: dict[str, list[tuple[float, float]]] = field(default_factory=dict)


def wait_over_time(file: Path) -> Plot:
    rows = list(csv.DictReader(file.read_text().splitlines()))
    measured = [row for row in rows if int(row["records"]) > 0]
    columns = {"longest": "longest_ms", "p99": "p99_ms", "median": "p50_ms"}
    lines = {
        name: [(float(row["seconds"]), float(row[column])) for row in measured] for name, column in columns.items()
    }
    marks = [(float(row["seconds"]), row["event"]) for row in rows if row["event"]]
    return Plot("Wait from a reading to its decision", "seconds at which the reading was due", lines, marks)


def through_medians(dots: list[tuple[float, float]]) -> list[tuple[float, float]]:
    """One corner for each set of runs whose rates agree to two digits, so that repeats do not make the line zigzag."""
    repeats: dict[float, list[float]] = {}
    for rate, wait in sorted(dots):
        repeats.setdefault(float(f"{rate:.2g}"), []).append(wait)
    return [(rate, statistics.median(waits)) for rate, waits in repeats.items()]


def wait_against_rate(files: list[Path]) -> Plot:
    runs = [json.loads(file.read_text()) for file in files]
    for file, run in zip(files, runs):
        if not run["ok"]:
            raise ValueError(f"{file} is a failed run, which has no figures")
    dots = {
        name: [(run["messages_per_second"] / 1e6, run[figure]) for run in runs]
        for name, figure in {"p99": "p99_ms", "median": "p50_ms"}.items()
    }
    lines = {name: through_medians(points) for name, points in dots.items()}
    return Plot("Steady wait against load", "million messages carried a second", lines, dots=dots)


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#111827") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def path(points: list[tuple[float, float]], colour: str, style: str = "") -> str:
    corners = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{corners}" fill="none" stroke="{colour}" {style}/>'


def round_step(span: float) -> float:
    """A step of 1, 2 or 5 times a power of ten that cuts the span into at most ten parts."""
    power = 10.0 ** math.floor(math.log10(span / 10))
    return next(power * factor for factor in (1, 2, 5, 10) if span / (power * factor) <= 10)


def draw(plot: Plot) -> str:
    points = [point for line in (*plot.lines.values(), *plot.dots.values()) for point in line]
    if not points:
        raise ValueError("there is nothing to plot")
    step = round_step(max(max(x for x, _ in points), 1e-6))
    steps = max(math.ceil(max(x for x, _ in points) / step), 1)
    lowest = math.floor(math.log10(min(y for _, y in points)))
    highest = math.floor(math.log10(max(y for _, y in points))) + 1

    def across(x: float) -> float:
        return LEFT + (RIGHT - LEFT) * x / (step * steps)

    def up(y: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * (math.log10(y) - lowest) / (highest - lowest)

    parts = [text(LEFT, 24, f"{plot.title}, in milliseconds", "start")]
    parts.append(text((LEFT + RIGHT) / 2, HEIGHT - 10, plot.x_label))
    parts += [text(across(step * count), BOTTOM + 18, f"{step * count:g}") for count in range(steps + 1)]
    for y in [factor * 10.0**power for power in range(lowest, highest) for factor in (1, 2, 5)] + [10.0**highest]:
        parts += [path([(LEFT, up(y)), (RIGHT, up(y))], "#e5e7eb"), text(LEFT - 8, up(y) + 4, f"{y:g}", "end")]
    for place, (x, event) in enumerate(plot.marks):
        parts.append(path([(across(x), TOP), (across(x), BOTTOM)], "#9ca3af", 'stroke-dasharray="3 3"'))
        if place < 4:  # Later faults repeat the pattern, and their labels would overlap.
            parts.append(text(across(x) + 4, TOP + 14 * (place + 1), event, "start"))
    for place, ((name, line), colour) in enumerate(zip(plot.lines.items(), COLOURS)):
        corners = [(across(x), up(y)) for x, y in line]
        parts += [path(corners, colour, 'stroke-width="1.5"'), text(RIGHT - 70 * place, 24, name, "end", colour)]
        for x, y in plot.dots.get(name, []):
            parts.append(f'<circle cx="{across(x):.1f}" cy="{up(y):.1f}" r="3" fill="{colour}"/>')
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" '
        f'font-size="13"><rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        *parts,
        "</svg>",
    ])


def main(arguments: list[str]) -> None:
    try:
        match arguments:
            case ["wait", file]:
                print(draw(wait_over_time(Path(file))))
            case ["rate", *files] if files:
                print(draw(wait_against_rate([Path(file) for file in files])))
            case _:
                sys.exit(__doc__)
    except KeyError as missing:
        sys.exit(f"plot.py: the input has no {missing}")
    except (OSError, ValueError) as error:
        sys.exit(f"plot.py: {error}")


if __name__ == "__main__":
    main(sys.argv[1:])
