"""Stories in which an operator changes the cluster while it fails. The guild's clients run in each."""
import signal
import subprocess
import time
import uuid
from functools import partial
from typing import Callable

import disks
import faults
from boxes import Box
from faults import dead, in_turn, primary
from guild import insist
from pressure import Pressure
from record import Erased
from stage import Stage, together
from workloads import heavy_load

LEADS = [-0.2, 0, 0.05, 0.1, 0.2, 0.4]


def beside(stage: Stage, fault: faults.Fault, *words: str) -> None:
    """Runs that command until it succeeds, from just before or during the fault."""
    def command() -> None:
        stage.note(" ".join(words))
        stage.until(f"{words[0]} to succeed", lambda: stage.tandem(*words).returncode == 0)
        stage.note(f"{words[0]} has succeeded")
    lead = stage.chance.choice(LEADS)
    together(partial(faults.after, -lead, command), partial(faults.after, lead, partial(fault, stage)))
    stage.settle()


def guild_faults(stage: Stage) -> None:
    """Broadcasts, deadlines, asks, tables, consumers and scans go on through each kind of loss, and a deploy."""
    def holders() -> list[Box]:
        return stage.holders("member/{hall}0")
    in_turn(stage, lambda: faults.kill_box(stage, stage.holders("chair/all")[0]),
            lambda: faults.kill_for_long(stage, *holders()[:2]), lambda: faults.pause_box(stage, holders()[0], 3),
            lambda: faults.kill_child(stage, holders()[0]), lambda: faults.deploy(stage, faults.kill_two_holders),
            lambda: faults.blackout(stage, harmed=2))


def growing(stage: Stage) -> None:
    """Under the heavy load and constant backups, shards split through each kind of fault. Backups are then restored."""
    heavy = stage.load.run_beside(partial(heavy_load, stage, 60))
    time.sleep(5)
    for fault in faults.BESIDE_A_DEPLOY:
        total = stage.ask("/v1/status")["shards"]["total"] + 6
        beside(stage, fault, "split", "--to", str(total))
        stage.expect(stage.ask("/v1/status")["shards"]["total"] >= total, "the split had no effect")
    stage.until("the sink's account", lambda: not heavy.is_alive())


def interrupted_splits(stage: Stage) -> None:
    """Ten times, two boxes are cut off or die within a fifth of a second of a split's start."""
    def split(total: int) -> None:
        stage.note(f"split --to {total}")
        stage.until("the split", lambda: stage.tandem("split", "--to", str(total)).returncode == 0)

    harms: list[Callable[..., None]] = [partial(faults.isolate, seconds=faults.LONG_ENOUGH), faults.kill_for_long]
    for harm in harms * 5:
        stage.await_spares()
        fault = partial(harm, stage, *stage.chance.sample(stage.boxes, 2))
        together(partial(split, stage.ask("/v1/status")["shards"]["total"] + 6),
                 partial(faults.after, stage.chance.uniform(0.02, 0.2), fault))


def growing_zones(stage: Stage) -> None:
    """Of nine boxes in three zones, each zone in turn dies with its disks while shards split. Nothing is excused."""
    def lose(zone: int, stage: Stage) -> None:
        with dead(stage, *stage.boxes[zone::3]):
            time.sleep(faults.LONG_ENOUGH)
            for box in stage.boxes[zone::3]:
                faults.harm_disk(stage, box, disks.empty)

    Pressure(stage).add_ballast()
    for zone in range(3):
        stage.until("the status to say that a zone may be lost", lambda: stage.ask("/v1/status")["can_lose_zone"])
        beside(stage, partial(lose, zone), "split", "--to", str(stage.ask("/v1/status")["shards"]["total"] + 8))


def upgrading(stage: Stage) -> None:
    """Each box is stopped at once and given this build's program, while another dies. Two die as the upgrade ends."""
    def restart(box: Box) -> None:
        stage.note(f"interrupt and restart {box.name}")
        box.end_host(signal.SIGINT)
        box.await_end()
        box.program = (stage.build / "bin/tandem").resolve()
        box.start()

    for box in stage.boxes:
        victim = stage.boxes[stage.chance.choice(stage.others(box))]
        in_turn(stage, partial(together, partial(restart, box), partial(faults.kill_box, stage, victim)))
    before = stage.ask("/v1/status")["protocol"]
    beside(stage, faults.kill_two_holders, "upgrade")
    stage.note(f"the protocol was {before}, and is {stage.ask('/v1/status')['protocol']}")
    beside(stage, faults.blackout, "split", "--to", str(stage.ask("/v1/status")["shards"]["total"] + 6))


def interrupted_loading(stage: Stage) -> None:
    """A box with large shards restarts, and while it loads them it dies again, or their primary does."""
    pressure = Pressure(stage, sink := "sink/{large}")
    pressure.hoard(100)
    pressure.add_ballast(192)
    stage.load.add_neighbour("large")
    for gap in (0.2, 0.5, 1.0):
        stage.await_spares()
        leader, loader = stage.holders(sink)[:2]
        for _ in range(2):
            with dead(stage, loader, silently=False):
                pass
            time.sleep(gap)
        with dead(stage, leader):
            pressure.hoard(10)
            pressure.audit()
    stage.await_spares()
    with stage.excused():
        faults.double_blackout(stage)
    pressure.audit()


def traces_of(stage: Stage, vault: str, secret: str, boxes: list[Box]) -> list[str]:
    """The files of those boxes that hold it, and whichever of them lets the vault be read."""
    files = subprocess.run(["grep", "-rlsF", secret, *(box.data for box in boxes)], capture_output=True, text=True)
    answers = {box.name: stage.ask_box(box, f"/v1/processes/{vault}") for box in boxes}
    return files.stdout.splitlines() + [f"an answer of {name}" for name in answers if secret in str(answers[name])]


def erasing(stage: Stage) -> None:
    """Processes are erased while their boxes die, are away or split. No disk keeps them, and no neighbour is harmed."""
    def away(stage: Stage) -> None:
        faults.kill_for_long(stage, stage.holders("walker/0")[1])

    def two_holders(stage: Stage) -> None:
        with dead(stage, *holders[:2]):
            time.sleep(1)

    def splitting(stage: Stage) -> None:
        beside(stage, lambda stage: faults.kill_host(stage, primary(stage)), "split", "--to", "48")

    harms: list[faults.Fault] = [away, two_holders, splitting, partial(faults.blackout, harmed=0), two_holders]
    for serial, fault in enumerate(harms):
        vault, secret = f"vault/{serial}", uuid.uuid4().hex
        insist(stage.load.gateways(), "POST", f"/v1/processes/{vault}/inputs/Secret", {"text": secret}, vault)
        holders = stage.holders(vault)
        time.sleep(2)
        before = traces_of(stage, vault, secret, stage.boxes)
        beside(stage, fault, "erase", vault)
        stage.note(f"{vault} is erased, and every box is back")
        # The command names the boxes that were away, and does not wait for them.
        deadline = time.monotonic() + 30
        while (after := traces_of(stage, vault, secret, stage.boxes)) and time.monotonic() < deadline:
            time.sleep(1)
        stage.load.recorder.add(Erased(time.monotonic(), vault, [each for each in before if ".data" in each], after))
