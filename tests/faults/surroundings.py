"""Stories about etcd's quorum, and about what a cluster depends on outside itself."""
import json
import subprocess
import threading
import time
from functools import partial

import disks
import faults
from boxes import PORT, Box
from faults import dead
from network import both_ways, inside
from pressure import Pressure
from stage import Stage, together

COURIERS = 16
LETTERS = 8


def heal_then_two(stage: Stage) -> None:
    """A box is cut off. Two others die the moment that it is back, with no wait for a healthy status."""
    for seconds, gap in ((1.45, 0), (3.3, 0.5), (7, 0)):
        returner, *victims = stage.chance.sample(stage.boxes, 3)
        faults.isolate(stage, returner, seconds=seconds)
        time.sleep(gap)
        faults.kill_for_long(stage, *victims)
        stage.settle()


def drain_then_two(stage: Stage) -> None:
    """A drain begins, and two other boxes die while it is under way or just over."""
    Pressure(stage).add_ballast()
    for gap in (0.1, 0.5):
        leaver, *victims = stage.chance.sample(stage.boxes, 3)
        stage.note(f"drain {leaver.name}")
        stage.expect(stage.tandem("box", "drain", leaver.name, "--no-wait").returncode == 0, "the drain was refused")
        time.sleep(gap)
        faults.kill_for_long(stage, *victims)
        stage.until("the dead boxes to return", lambda: all(map(stage.is_up, victims)))
        stage.settle(all_in=False)
        faults.restart_gently(stage, leaver)
        stage.settle()


def ports_called_from(box: Box) -> set[int]:
    """Of its open links."""
    table = subprocess.run([*inside(box.index), "cat", "/proc/net/tcp"], capture_output=True, text=True, check=True)
    ends = [[int(end.partition(":")[2], 16) for end in line.split()[1:3]] for line in table.stdout.splitlines()[1:]]
    return {local for local, remote in ends if remote == PORT + 1}


def forgetful_firewall(stage: Stage) -> None:
    """A firewall forgets every connection between boxes, just as one of them dies."""
    ports = ", ".join(map(str, set().union(*map(ports_called_from, stage.boxes))))
    every_link = both_ways(stage.others(), stage.others())
    stage.note("forget every connection")
    with stage.network.dropping(every_link, f"tcp sport {PORT + 1} tcp dport {{ {ports} }}"):
        faults.kill_for_long(stage, stage.chance.choice(stage.boxes))
        stage.settle()


def await_advice(stage: Stage, words: str) -> None:
    stage.until(f"the status to say '{words}'", lambda: words in json.dumps(stage.ask("/v1/status")["advice"]))


def bad_boots(stage: Stage) -> None:
    """After a blackout the first box boots in 1970. After another it has 50 MB free. Each time the cluster resumes."""
    first = stage.boxes[0]
    with stage.excused(), dead(stage, *stage.boxes, silently=False):
        first.set_clock(60 - round(time.time()))
    await_advice(stage, "The clock of b0 is")
    stage.until("the metrics to name it", lambda: stage.metric('box_clock_error_seconds{box="b0"}') < -1e9)
    first.set_clock(0)

    with stage.excused():
        together(*(box.kill for box in stage.boxes))
        with disks.small_disk(first.data, 50):
            for box in stage.boxes:
                box.start(may_end=box is first)
            stage.until("another box to found etcd", lambda: stage.ask("/v1/status")["etcd"]["quorum"])
            await_advice(stage, f"b0 cannot run etcd: the disk of {first.data}")
            first.kill()
        first.start()


def post_letters(stage: Stage, batch: str) -> list[str]:
    """From each courier of that batch to each. Every batch uses the same shards. Returns the couriers."""
    couriers = [f"courier/{{{group}}}{batch}" for group in range(COURIERS)]
    Pressure(stage).call_all((sender, "Post", {"to": receiver, "letters": LETTERS})
                             for sender in couriers for receiver in couriers)
    return couriers


def live_copies(stage: Stage) -> None:
    """Every data folder is restored from a live copy, each made a second after the last.

    The status says so, and no new message is lost."""
    def keep_posting() -> None:
        while not copied.is_set():
            post_letters(stage, "old")

    def is_going_on() -> bool:
        """Shards may notice that their disks disagree, and stop until the operator accepts the loss."""
        status = stage.ask("/v1/status")
        if status["shards"]["lost"]:
            stage.note(f"{status['shards']['lost']} shards have stopped: {stage.tandem('recover', '--yes').stdout}")
        return bool(status["healthy"])

    def has_all_letters(courier: str) -> bool:
        return bool(stage.ask(f"/v1/processes/{courier}")["state"]["received"] == COURIERS * LETTERS)

    stage.load.finish()  # Going back in time takes acknowledged inputs with it, so the walkers come to rest first.
    copied = threading.Event()
    poster = stage.load.run_beside(keep_posting)
    for box in stage.boxes:
        time.sleep(1)
        stage.keep_backup(box)
    copied.set()
    poster.join()
    with dead(stage, *stage.boxes, silently=False):
        for box in stage.boxes:
            faults.harm_disk(stage, box, disks.old)
    stage.until("the cluster to go on", is_going_on)
    stage.until("an alert", lambda: "have gone back in time" in json.dumps(stage.ask("/v1/status")["alerts"]))
    stage.settle()
    for courier in post_letters(stage, "new"):
        stage.until(f"every new letter to reach {courier}", partial(has_all_letters, courier))
