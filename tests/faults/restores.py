"""Restores the backups of a run into new clusters, through a death, and judges each as that run's other future."""
import shutil
import time
from functools import partial
from pathlib import Path

import checker
import faults
import record
from boxes import Shape, found_cluster
from gateways import Access
from guild import Guild, scan_walkers
from guild_rules import GUILD_RULES
from history import History
from load import WALKERS, Load
from pressure import Pressure
from record import BackedUp, Recorder, Restored, Trouble
from stage import Failure, Stage, together

SHAPE = Shape(boxes=5, shards=7)
RULES = [checker.run_is_complete, checker.one_history, checker.streams_in_order, checker.messages_exactly_once,
         checker.timers_and_clock, checker.draws_are_fresh, *GUILD_RULES]


def worth_restoring(backups: list[BackedUp]) -> list[BackedUp]:
    """The folder as the first failure left it, the one that took longest, and the last."""
    whole = [each for each in backups if each.succeeded]
    chosen = [each for each in backups if not each.succeeded][:1]
    chosen += sorted(whole, key=lambda each: each.at - each.began)[-1:] + whole[-1:]
    return sorted(set(chosen))


def go_on_from(stage: Stage, folder: Path, backup: BackedUp, original: History, verdicts: Recorder) -> None:
    load = stage.load

    def restore() -> None:
        while (outcome := stage.tandem("restore", "--from", str(folder / backup.folder))).returncode != 0:
            stage.note(f"the restore failed: {outcome.stderr.strip()}")
            if next(tries, None) is None:
                raise Failure(f"the restore failed again and again: {outcome.stderr}")

    def die() -> None:
        with faults.dead(stage, stage.chance.choice(stage.boxes)):
            time.sleep(1)

    tries = iter(range(3))
    together(restore, partial(faults.after, stage.chance.uniform(0, 0.6), die))
    stage.settle()
    faults.blackout(stage, harmed=0)
    cut = stage.until("a scan", partial(scan_walkers, load.gateways(), backup.folder))
    verdicts.add(cut._replace(began=backup.began))
    numbers = {name: number for name, number, _ in cut.states}
    for walker in sorted({*WALKERS, *numbers}):
        load.follow(walker, known=[original.outputs[walker][each + 1] for each in range(numbers.get(walker, 0))])
    load.recorder.add(Restored(time.monotonic()))
    for edition in original.editions:
        load.recorder.add(edition)
    together(lambda: stage.until("the release", lambda: stage.tandem("release").returncode == 0), die)
    stage.settle()
    load.producer(f"after-{backup.folder}").send_batch(WALKERS)
    flaws = Pressure(stage).call("sink/1", "Audit", {})["flaws"]
    stage.expect(flaws == 0, f"a large state has {flaws} flaws")
    load.finish()
    Guild(stage).finish()


def restore_backups(build: Path, folder: Path, seed: int) -> None:
    """The network must be connected, with no box running. What is found goes into the run's own record."""
    original = History(record.load(folder))
    verdicts = Recorder(folder / "restores.record")
    if not original.backups:
        verdicts.add(Trouble(time.monotonic(), "no backup succeeded"))
    for serial, backup in enumerate(worth_restoring(original.backups)):
        place = folder / f"restored-{backup.folder}"
        boxes = found_cluster(build.resolve(), place, SHAPE, lanes=1)
        load = Load(Access(place / "cluster.json"), place, build / "tests/faults/walk_client", seed, pace=1)
        stage = Stage(build, boxes, load, seed + serial)
        stage.note(f"restore {backup}")
        try:
            stage.start_boxes()
            go_on_from(stage, folder, backup, original, verdicts)
        except Failure as failure:
            load.recorder.add(Trouble(time.monotonic(), str(failure)))
        stage.close()
        verdict = checker.judge(History(record.load(place)), RULES)
        for rule, breaches in verdict.items():
            verdicts.add(Trouble(time.monotonic(), f"after restoring {backup.folder}, {rule} was broken: {breaches}"))
        if not verdict:
            shutil.rmtree(place)
