"""What a fault acts on: the boxes, their network and the load, and the ways to ask how the cluster is."""
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator

import disks
from boxes import Box
from gateways import Gateways
from load import Load
from network import Network
from record import Excuse, Note, Trouble

HEALING_TIME = 120.0  # A box that has failed again and again is readmitted slowly.
ALARMS = re.compile(r"Sanitizer|runtime error|invariant|diverge|terminate called", re.IGNORECASE)


class Failure(Exception):
    """The cluster did something that leaves no sense in going on."""


def together(*actions: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(actions)) as pool:
        for outcome in [pool.submit(action) for action in actions]:
            outcome.result()


class Stage:
    def __init__(self, build: Path, boxes: list[Box], load: Load, seed: int) -> None:
        self.boxes = boxes
        self.load = load
        self.network = Network()
        self.chance = random.Random(seed)
        self.build = build

    def open(self) -> None:
        self.network.connect(len(self.boxes))
        self.start_boxes()
        for box in self.boxes:
            self.keep_backup(box)
        self.settle()

    def start_boxes(self) -> None:
        for box in self.boxes:
            box.start()
        self.settle()

    def close(self) -> None:
        """Searches the logs too: a node that crashes or diverges is replaced, so clients may never notice."""
        self.load.close()
        for box in self.started():
            box.kill()
        for box in self.boxes:
            alarm = next(filter(ALARMS.search, box.log.read_text(errors="replace").splitlines()), None)
            self.expect(alarm is None, f"{box.log} says: {alarm}")

    def keep_backup(self, box: Box) -> None:
        with box.frozen():
            self.until(f"{box.name} to stand still", box.is_still)
            disks.keep_backup(box.data)

    def note(self, text: str) -> None:
        self.load.recorder.add(Note(time.monotonic(), text))
        print(f"{time.strftime('%T')} {time.monotonic():.3f} {text}", flush=True)

    def expect(self, holds: bool, otherwise: str) -> None:
        if not holds:
            self.load.recorder.add(Trouble(time.monotonic(), otherwise))

    @contextmanager
    def excused(self) -> Iterator[None]:
        """Lifts the limit on pauses, until the cluster is whole again."""
        began = time.monotonic()
        yield
        self.settle()
        died = sum(box.started_at > began or not box.is_started() for box in self.boxes)
        self.load.recorder.add(Excuse(began, time.monotonic(), most_died=died > min(2, len(self.boxes) // 2)))

    def others(self, *boxes: Box) -> list[int]:
        return [box.index for box in self.boxes if box not in boxes]

    def named(self, name: str) -> Box:
        return next(box for box in self.boxes if box.name == name)

    def holders(self, process: str) -> list[Box]:
        """The primary comes first."""
        return [self.named(name) for name in self.ask(f"/v1/processes/{process}?state=false")["boxes"]]

    def members(self, process: str) -> list[Box]:
        """Its holders and then its spares, once it has one."""
        def listed() -> list[Box]:
            answer = self.ask(f"/v1/processes/{process}?state=false")
            names = [*answer["boxes"], answer["spare"], answer.get("second_spare"), answer.get("third_spare")]
            return [self.named(name) for name in names if name] if answer["spare"] else []
        members: list[Box] = self.until(f"{process} to have a spare", listed)
        return members

    def tandem(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([str(self.build / "bin/tandem"), *words, "--cluster", str(self.load.access.path)],
                              capture_output=True, text=True, stdin=subprocess.DEVNULL)

    def ask(self, path: str) -> Any:
        return self.until(f"an answer to {path}",
                          lambda: next(filter(None, (self.ask_box(box, path) for box in self.started())), None))

    def ask_box(self, box: Box, path: str) -> Any:
        gateways = Gateways(self.load.access, box.index)
        status, lines = gateways.call("GET", path)
        gateways.close()
        return lines[0] if status == 200 else None

    def metric(self, series: str) -> float:
        """As the last box gives it. NaN if it has no such series."""
        with closing(self.load.access.connection_to(self.boxes[-1].index)) as connection:
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.load.access.token}"})
            lines = connection.getresponse().read().decode().splitlines()
        samples = dict(line.rsplit(" ", 1) for line in lines if line)
        return float(samples.get(f"tandem_{series}", "nan"))

    def is_up(self, box: Box) -> bool:
        """By its own account."""
        status = self.ask_box(box, "/v1/status")
        return bool(status and status["in_touch"] and status["boxes"][box.index]["state"] == "up")

    def share_of(self, box: Box) -> float:
        """The part of all shards that it has a copy of."""
        status = self.ask("/v1/status")
        copies: int = status["boxes"][box.index]["primaries"] + status["boxes"][box.index]["backups"]
        return copies / int(status["shards"]["total"])

    def copied_mb(self) -> float:
        """All state that the boxes have copied since their hosts started."""
        def figures() -> list[Any]:
            found = [box.get("figures") for box in self.ask("/v1/status")["boxes"]]
            return found if all(found) else []
        return float(sum(box["bytes_copied"] for box in self.until("the figures of every box", figures)) / 1e6)

    def started(self) -> list[Box]:
        return [box for box in self.boxes if box.is_started()]

    def settle(self, all_in: bool = True) -> None:
        """Until each box that runs says that the cluster is healthy, and that just those boxes are up.

        Without `all_in`, some of them may still be waiting to be readmitted.
        """
        def is_content(box: Box) -> bool:
            status = self.ask_box(box, "/v1/status")
            if not (status and status["healthy"]):
                return False
            up = {each["name"] for each in status["boxes"] if each["state"] == "up"}
            started = {each.name for each in self.started()}
            return up == started if all_in else up <= started
        self.until("a healthy cluster", lambda: all(map(is_content, self.started())))

    def await_spares(self) -> None:
        self.settle()
        self.until("every shard to have its spares", lambda: self.ask("/v1/status")["shards"]["without_spare"] == 0)

    def until(self, what: str, look: Callable[[], Any]) -> Any:
        deadline = time.monotonic() + HEALING_TIME
        while not (found := look()):
            for box in self.boxes:
                if box.ended_by_itself():
                    raise Failure(f"{box.name} ended by itself with status {box.exit_status()}; see {box.log}")
            if time.monotonic() > deadline:
                raise Failure(f"waited {HEALING_TIME} s for {what}: {self.tandem('status', '--json').stdout}")
            time.sleep(0.1)
        return found
