#!/usr/bin/env python3
"""Injects real faults into a real cluster under load, and judges what its clients saw. Exits 0 if all promises held."""
import argparse
import random
import shutil
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import faults
import record
from boxes import Shape, found_cluster
from checker import RULES, judge, waits
from gateways import Access
from guild import Guild
from history import History
from load import Load
from network import Network, enter_sandbox
from record import Note, Trouble
from restores import SHAPE, restore_backups
from scenarios import SCENARIOS, SHAPES, Scenario
from stage import Failure, Stage
from usage import Usage, describe, is_flat
from workloads import heavy_load

LONG_RUN = 1200  # Seconds. In a shorter run the outputs' five minutes are still filling.
LOG_LINES = 200
PASSED, FAILED = 0, 1  # Exit statuses.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    play = commands.add_parser("play", help="one named scenario", formatter_class=argparse.RawTextHelpFormatter)
    play.add_argument("scenario", choices=SCENARIOS, metavar="SCENARIO", help="\n".join(
        f"{name}: {scenario.__doc__}" for name, scenario in SCENARIOS.items()))
    soak = commands.add_parser("soak", help="random faults, for as long as asked")
    load = commands.add_parser("load", help="only the clients, against a cluster that runs walk.so and is still unused")
    load.add_argument("cluster", type=Path, help="its cluster.json")
    load.add_argument("--heavy", action="store_true", help="add state, and handlers that compute, throw and exit")
    check = commands.add_parser("check", help="judge the record of an earlier run")
    check.add_argument("dir", type=Path)
    restore = commands.add_parser("restore", help="restore the backups of an earlier `load --backups`, and judge all")
    restore.add_argument("dir", type=Path)
    for command in (play, soak, load, restore):
        command.add_argument("--build", type=Path, default=Path("build"), help="the build folder (default: build)")
        command.add_argument("--seed", type=int, default=random.randrange(10**6))
    for command in (play, soak, load):
        command.add_argument("--guild", action="store_const", const=True,
                             help="add broadcasts, deadlines, asks, a table, consumers and scans")
        command.add_argument("--backups", action="store_const", const=True, help="add the guild, and constant backups")
        command.add_argument("--dir", type=Path, help="a new folder for the record and logs; by default a temporary "
                                                      "one, which is kept only after a failure")
        command.add_argument("--pace", type=float, default=1.0, help="1 is about 300 inputs a second")
    for command in (play, soak):
        command.add_argument("--boxes", type=int, choices=range(5, 26), metavar="N",
                             help="5, unless the scenario has its own number")
        command.add_argument("--spares", type=int, choices=[0, 1, 2], help="2, unless the scenario has its own number")
        command.add_argument("--previous", type=Path, metavar="PROGRAM",
                             help="for `upgrading`: begin with that earlier version, and the walk.so beside it")
        command.add_argument("--cold", action="store_const", const=True,
                             help="give all boxes but one no memory for processes")
        command.add_argument("--lanes", type=int, choices=[1, 2], default=1)
    soak.add_argument("--faults", choices=faults.SOAKS, default="spaced",
                      help="a spaced fault waits until every box is back in, and a hurried one only until the status "
                           "is healthy; the other two kinds give a slow leak time to show")
    for command in (soak, load):
        command.add_argument("--seconds", type=float, default=300)
    return parser.parse_args()


def load_for(cluster_file: Path, options: argparse.Namespace, folder: Path) -> Load:
    return Load(Access(cluster_file), folder, options.build / "tests/faults/walk_client", options.seed, options.pace)


def start_guild(stage: Stage, folder: Path, wanted: bool, backups: bool) -> Guild | None:
    if not (wanted or backups):
        return None
    guild = Guild(stage)
    guild.start()
    if backups:
        guild.keep_backing_up(folder)
    return guild


def play(scenario: Scenario, options: argparse.Namespace, folder: Path) -> None:
    chosen = {name: value for name in ("boxes", "spares", "guild", "backups", "cold")
              if (value := getattr(options, name)) is not None}
    shape = SHAPES.get(scenario, Shape())._replace(**chosen)
    boxes = found_cluster(options.build.resolve(), folder / "cluster", shape, options.lanes, options.previous)
    load = load_for(folder / "cluster/cluster.json", options, folder)
    stage = Stage(options.build, boxes, load, options.seed)
    usage = Usage(boxes, folder / "usage.csv")
    began = time.monotonic()
    guild = None
    try:
        stage.open()
        guild = start_guild(stage, folder, shape.guild, shape.backups)
        load.start()
        time.sleep(2)
        scenario(stage)
        stage.settle()
    except Failure as failure:
        load.recorder.add(Trouble(time.monotonic(), str(failure)))
    load.finish()
    if guild:
        guild.finish()
    thirds = usage.thirds(began)
    stage.note(f"over each third of the run the boxes used {describe(thirds) or 'an unknown amount'}")
    stage.expect(time.monotonic() - began < LONG_RUN or is_flat(thirds), "memory or disk use kept growing")
    stage.close()
    if shape.backups:
        restore_backups(options.build, folder, options.seed)


def only_load(options: argparse.Namespace, folder: Path) -> None:
    load = load_for(options.cluster, options, folder)
    load.recorder.add(Note(time.monotonic(), f"the Unix time is {time.time():.3f}"))
    stage = Stage(options.build, [], load, options.seed)
    guild = start_guild(stage, folder, options.guild, options.backups)
    load.start()
    if options.heavy:
        load.run_beside(partial(heavy_load, stage, options.seconds))
    time.sleep(options.seconds)
    load.finish()
    if guild:
        guild.finish()
    load.close()


def report(folder: Path) -> int:
    history = History(record.load(folder))
    print(f"{len(history.saved_at)} inputs acknowledged, {sum(map(len, history.outputs.values()))} steps seen, "
          f"{len(history.reads)} reads, {len(history.gaps)} gaps, {len(history.excuses)} excused outages")
    if history.consumed:
        print(f"{sum(map(len, history.acts.values()))} acts of the guild, {len(history.queries)} queries, "
              f"{len(history.editions)} tables, {len(history.scans)} cuts, {len(history.backups)} backups")
    if longest := max(waits(history), default=None):
        print(f"longest wait: {longest.seconds:.2f} s until {longest.ended:.3f}, for {longest.what}")
    print("the clients' own processes were held up for at most:",
          ", ".join(f"{late.process} {late.seconds:.2f} s until {late.at:.3f}" for late in history.lateness.values()))
    verdict = judge(history)
    for rule, breaches in verdict.items():
        print(f"BROKEN {rule}", *breaches, sep="\n    ")
    print(f"FAILED: the record and logs are in {folder}" if verdict else f"PASSED all {len(RULES)} rules")
    return FAILED if verdict else PASSED


def print_logs(folder: Path) -> None:
    """For CI, where the folder is gone by the time that anyone looks."""
    for log in sorted(folder.glob("cluster/*.log")):
        print(f"--- the end of {log.name}", *log.read_text(errors="replace").splitlines()[-LOG_LINES:], sep="\n")


def main() -> int:
    options = parse_arguments()
    if options.command == "check":
        return report(options.dir)
    if options.command != "load":
        enter_sandbox()
    if options.command == "restore":
        Network().connect(SHAPE.boxes)
        restore_backups(options.build, options.dir.resolve(), options.seed)
        return report(options.dir)
    folder = options.dir.resolve() if options.dir else Path(tempfile.mkdtemp(prefix="tandem-faults-"))
    folder.mkdir(parents=True, exist_ok=options.dir is None)
    print(f"seed {options.seed}, in {folder}", flush=True)
    if options.command == "load":
        only_load(options, folder)
    elif options.command == "soak":
        play(lambda stage: faults.at_random(stage, options.seconds, options.faults), options, folder)
    else:
        play(SCENARIOS[options.scenario], options, folder)
    status = report(folder)
    if status == PASSED and options.dir is None:
        shutil.rmtree(folder)
    if status == FAILED:
        print_logs(folder)
    return status


if __name__ == "__main__":
    sys.exit(main())
