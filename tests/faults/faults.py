"""The faults. Each does its harm, lets it last, and ends it; the caller waits for the cluster to heal."""
import os
import signal
import time
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Callable, Iterator

import disks
from boxes import Box
from network import CLIENTS, both_ways, larger_than, links, loss
from record import Cut
from stage import Stage, together

OUTAGES = [0.0, 0.1, 0.2, 0.3, 0.6, 1.2, 3.0, 7.0]  # Around the detection time, and beyond the longest allowed pause.
QUICK_RETURN = 0.3  # A box that is back so soon races its own detection, so nothing must delay it.
PAUSES = [0.1, 0.15, 0.2, 0.3, 0.6, 1.5, 3.0, 7.0, 15.0]
STUCK = 3600.0
SYNC_DELAYS = [0.03, 0.1, 0.2, 0.35, 0.7, 1.5, STUCK]  # Around the 0.45 s at which a disk counts as stuck.
LONG_ENOUGH = 7.0  # For a fault that the cluster fails to hide to show as a pause of over 5 s.
Fault = Callable[[Stage], None]
BoxFault = Callable[[Stage, Box], None]


def names(*boxes: Box) -> str:
    return " and ".join(box.name for box in boxes)


def after(seconds: float, action: Callable[[], object]) -> None:
    time.sleep(max(0, seconds))
    action()


def in_turn(stage: Stage, *steps: Callable[[], object]) -> None:
    for step in steps:
        step()
        stage.settle()
        time.sleep(0.5)


def primary(stage: Stage, walker: int = 0) -> Box:
    return stage.holders(f"walker/{walker}")[0]


@contextmanager
def dead(stage: Stage, *boxes: Box, silently: bool = True) -> Iterator[None]:
    """All die at one moment. A silent death sends no resets, as when a machine loses its power."""
    stage.note(f"kill {names(*boxes)}{' silently' if silently else ''}")
    everyone = [CLIENTS, *stage.others()]
    for box in boxes:
        box.signal_all(signal.SIGSTOP)
    with stage.network.dropping(links([box.index for box in boxes], everyone) if silently else []):
        for box in boxes:
            stage.expect(box.exit_status() is None, f"{box.name} had ended by itself; see {box.log}")
            box.kill()
        yield
    stage.note(f"start {names(*boxes)}")
    for box in boxes:
        box.start()


def harm_disk(stage: Stage, box: Box, damage: disks.Damage | None = None, is_hurried: bool = False) -> None:
    damage = damage or stage.chance.choice(disks.DAMAGES)
    stage.note(f"the disk of {box.name} is {damage.__name__}")
    ends = time.monotonic() + (0 if is_hurried else disks.LEAST_SECONDS[damage])
    damage(box.data, stage.chance)
    time.sleep(max(0, ends - time.monotonic()))


def kill_box(stage: Stage, box: Box, damage: disks.Damage | None = None) -> None:
    with dead(stage, box, silently=stage.chance.random() < 0.5):
        time.sleep(outage := stage.chance.choice(OUTAGES))
        harm_disk(stage, box, damage, is_hurried=outage <= QUICK_RETURN)


def kill_for_long(stage: Stage, *boxes: Box) -> None:
    with dead(stage, *boxes):
        time.sleep(LONG_ENOUGH)


def kill_host(stage: Stage, box: Box) -> None:
    stage.note(f"kill the host of {box.name}, and not its children")
    box.end_host(signal.SIGKILL)
    box.await_end()
    time.sleep(stage.chance.choice(OUTAGES))
    box.start()


def signal_child(pid: int, number: signal.Signals) -> None:
    with suppress(ProcessLookupError):  # Its host may have replaced it.
        os.kill(pid, number)


def kill_child(stage: Stage, box: Box, word: str = "node") -> None:
    for _ in range(stage.chance.randint(1, 3)):
        if children := box.children(word):
            stage.note(f"kill {word} of {box.name}")
            signal_child(stage.chance.choice(children), signal.SIGKILL)
        time.sleep(stage.chance.uniform(0.05, 1))


def kill_seat(stage: Stage, box: Box) -> None:
    stage.note(f"kill the seat of {box.name}")
    for seat in box.children("etcd"):
        signal_child(seat, signal.SIGKILL)


def pause_child(stage: Stage, box: Box, word: str = "node", seconds: float | None = None) -> None:
    seconds = seconds or stage.chance.choice(PAUSES)
    if children := box.children(word):
        stage.note(f"pause {word} of {box.name} for {seconds} s")
        child = stage.chance.choice(children)
        signal_child(child, signal.SIGSTOP)
        time.sleep(seconds)
        signal_child(child, signal.SIGCONT)


def pause_box(stage: Stage, box: Box, seconds: float | None = None) -> None:
    seconds = seconds or stage.chance.choice(PAUSES)
    stage.note(f"pause {box.name} for {seconds} s")
    with box.frozen():
        time.sleep(seconds)


def starve(stage: Stage, box: Box) -> None:
    stage.note(f"let {box.name} run a tenth of the time")
    for _ in range(int(LONG_ENOUGH / 0.15)):
        with box.frozen():
            time.sleep(0.135)
        time.sleep(0.015)


def starve_node(stage: Stage, box: Box) -> None:
    if nodes := box.children("node"):
        stage.note(f"let a node of {box.name} run a thirtieth of the time")
        node = stage.chance.choice(nodes)
        for _ in range(int(LONG_ENOUGH / 0.15)):
            signal_child(node, signal.SIGSTOP)
            time.sleep(0.145)
            signal_child(node, signal.SIGCONT)
            time.sleep(0.005)


def restart_gently(stage: Stage, box: Box) -> None:
    stage.note(f"drain and restart {box.name}")
    box.end_host(signal.SIGTERM)
    stage.expect(box.await_end(timeout=120) == 0, f"{box.name} did not end cleanly on SIGTERM")
    box.start()


def fill_disk(stage: Stage, box: Box, megabytes: int | None = None) -> None:
    """The box returns on an empty disk that is too small for it, and runs out of room as it starts or catches up."""
    box.kill()
    megabytes = megabytes or stage.chance.choice([1, 2, 4, 20])
    with disks.small_disk(box.data, megabytes):
        stage.note(f"restart {box.name} on a disk of {megabytes} MB")
        box.start(may_end=True)
        stage.until(f"{box.name} to be readmitted or to stop",
                    lambda: box.exit_status() is not None or stage.is_up(box))
        time.sleep(LONG_ENOUGH)
        stage.note(f"{box.name} has exit status {box.exit_status()}")
        stage.expect(box.exit_status() in (None, 1), f"{box.name} crashed on a full disk; see {box.log}")
        box.kill()
    box.start()


@contextmanager
def slow_disk(stage: Stage, box: Box, delay: float) -> Iterator[None]:
    stage.note(f"let each sync of {box.name} take {delay} s")
    box.set_disk_delay(delay)
    yield
    stage.note(f"the disk of {box.name} is quick again")
    box.set_disk_delay(0)


def drag_disk(stage: Stage, box: Box, delay: float | None = None, seconds: float = LONG_ENOUGH) -> None:
    with slow_disk(stage, box, delay or stage.chance.choice(SYNC_DELAYS)):
        time.sleep(seconds)


def step_clock(stage: Stage, box: Box) -> None:
    offset = stage.chance.choice([-86400, -3600, -5, 5, 3600, 86400])
    stage.note(f"step the clock of {box.name} by {offset} s")
    box.set_clock(offset)
    failures: list[BoxFault] = [kill_box, pause_box, kill_child]
    stage.chance.choice(failures)(stage, box)
    time.sleep(2)
    box.set_clock(0)


def isolate(stage: Stage, *boxes: Box, seconds: float | None = None) -> None:
    """Clients still reach both sides."""
    seconds = seconds or stage.chance.choice(PAUSES)
    stage.note(f"cut off {names(*boxes)} for {seconds} s")
    minority = [box.index for box in boxes]
    with stage.network.dropping(both_ways(minority, stage.others(*boxes))):
        began = time.monotonic()
        time.sleep(seconds)
        stage.load.recorder.add(Cut(began, time.monotonic(), minority))


def flap(stage: Stage, box: Box, times: int = 5) -> None:
    for _ in range(times):
        isolate(stage, box, seconds=stage.chance.choice([0.1, 0.15, 0.25, 0.4]))
        time.sleep(stage.chance.uniform(0.1, 1))


def deafen(stage: Stage, box: Box) -> None:
    stage.note(f"let {box.name} send but not receive")
    with stage.network.dropping(links(stage.others(box), [box.index])):
        time.sleep(LONG_ENOUGH)


def mute(stage: Stage, box: Box) -> None:
    stage.note(f"let {box.name} receive but not send")
    with stage.network.dropping(links([box.index], stage.others(box))):
        time.sleep(LONG_ENOUGH)


def lose_packets(stage: Stage, box: Box, percent: int | None = None, seconds: float = LONG_ENOUGH) -> None:
    percent = percent or stage.chance.choice([1, 5, 20, 50])
    stage.note(f"lose {percent}% of the packets between {box.name} and other boxes")
    with stage.network.dropping(both_ways([box.index], stage.others(box)), loss(percent)):
        time.sleep(seconds)


def lose_large_packets(stage: Stage, box: Box, seconds: float = LONG_ENOUGH) -> None:
    """As with a wrong MTU: heartbeats pass, and anything of size does not."""
    stage.note(f"lose the large packets between {box.name} and other boxes")
    with stage.network.dropping(both_ways([box.index], stage.others(box)), larger_than(1400)):
        time.sleep(seconds)


ONE_BOX: list[BoxFault] = [
    kill_box, kill_box, kill_box, kill_host, kill_child, partial(kill_child, word="etcd"), pause_child,
    partial(pause_child, word="etcd"), pause_box, starve, restart_gently, fill_disk, isolate, flap, deafen, mute,
    lose_packets, lose_large_packets, step_clock, drag_disk, starve_node, partial(pause_child, word="host")]


def one_fault(stage: Stage) -> None:
    stage.chance.choice(ONE_BOX)(stage, stage.chance.choice(stage.boxes))


def two_faults(stage: Stage, kinds: list[BoxFault] = ONE_BOX) -> None:
    """The second comes with the first, or during its repair."""
    first, second = (partial(stage.chance.choice(kinds), stage, box) for box in stage.chance.sample(stage.boxes, 2))
    together(first, partial(after, stage.chance.choice([0, 0.1, 0.25, 0.4, 1]), second))


def kill_two_holders(stage: Stage) -> None:
    """Two of the three boxes of the busiest process, and both their disks."""
    victims = stage.chance.sample(stage.holders("walker/0"), 2)
    with dead(stage, *victims):
        time.sleep(outage := stage.chance.choice(OUTAGES))
        for box in victims:
            harm_disk(stage, box, stage.chance.choice([disks.empty, disks.old]), is_hurried=outage <= QUICK_RETURN)


def kill_leaders(stage: Stage) -> None:
    """The coordinator or etcd's leader dies while it deals with another box's death."""
    status = stage.ask("/v1/status")
    leader = stage.named(stage.chance.choice([status["coordinator"], status["etcd"]["leader"]]) or "b0")
    with dead(stage, stage.chance.choice([box for box in stage.boxes if box is not leader])):
        time.sleep(stage.chance.uniform(0.1, 0.35))
        with dead(stage, leader):
            time.sleep(LONG_ENOUGH)


def split(stage: Stage) -> None:
    isolate(stage, *stage.chance.sample(stage.holders("walker/0"), 2), seconds=LONG_ENOUGH)


def cut_pair(stage: Stage, one_way: bool | None = None) -> None:
    one, other = stage.chance.sample(stage.boxes, 2)
    one_way = stage.chance.random() < 0.5 if one_way is None else one_way
    stage.note(f"cut {'from' if one_way else 'between'} {one.name} {'to' if one_way else 'and'} {other.name}")
    with stage.network.dropping((links if one_way else both_ways)([one.index], [other.index])):
        time.sleep(LONG_ENOUGH)


def lossy_pair(stage: Stage, one: Box | None = None, percent: int | None = None, seconds: float = LONG_ENOUGH) -> None:
    one = one or stage.chance.choice(stage.boxes)
    other = stage.boxes[stage.chance.choice(stage.others(one))]
    percent = percent or stage.chance.choice([10, 20, 50])
    stage.note(f"lose {percent}% of the packets between {one.name} and {other.name}")
    with stage.network.dropping(both_ways([one.index], [other.index]), loss(percent)):
        time.sleep(seconds)


def cascade(stage: Stage) -> None:
    """A third box dies while the loss of two is being repaired."""
    victims = stage.chance.sample(stage.boxes, 3)
    with stage.excused(), ExitStack() as deaths:
        for box in victims:
            deaths.enter_context(dead(stage, box))
            time.sleep(stage.chance.uniform(0.1, 0.7))
        time.sleep(stage.chance.choice(OUTAGES))
        harm_disk(stage, stage.chance.choice(victims))


def shatter(stage: Stage) -> None:
    """Each direction of each link is cut or not, at random."""
    cuts = [link for link in links(stage.others(), stage.others()) if stage.chance.random() < 0.4]
    stage.note(f"cut the links {cuts}")
    with stage.excused(), stage.network.dropping(cuts):
        time.sleep(stage.chance.choice(OUTAGES[3:]))


def blackout(stage: Stage, harmed: int | None = None) -> None:
    with stage.excused(), dead(stage, *stage.boxes, silently=False):
        for box in stage.chance.sample(stage.boxes, stage.chance.randint(0, 2) if harmed is None else harmed):
            harm_disk(stage, box)


def double_blackout(stage: Stage) -> None:
    """The second comes while the cluster is recovering from the first."""
    with stage.excused():
        for _ in range(2):
            with dead(stage, *stage.boxes, silently=False):
                pass
            time.sleep(stage.chance.uniform(0.2, 1.5))


BESIDE_A_DEPLOY: list[Fault] = [one_fault, two_faults, kill_two_holders, kill_leaders, split, blackout, double_blackout]


def deploy(stage: Stage, fault: Fault | None = None) -> None:
    """Switches to the other build of the workload, starting just before or during a fault."""
    harm = fault or stage.chance.choice(BESIDE_A_DEPLOY)
    lead = stage.chance.choice([-1, -0.2, 0, 0.1, 0.2, 0.3, 0.5])
    was_again = "added" in stage.ask("/v1/schema")["structs"]["Walker"]
    module = stage.build / "tests/faults" / ("walk.so" if was_again else "walk_again.so")

    def switch() -> None:
        stage.note(f"deploy {module.name}")
        stage.until("the deploy", lambda: stage.tandem("deploy", str(module)).returncode == 0)
    together(partial(after, -lead, switch), partial(after, lead, partial(harm, stage)))
    stage.settle()
    stage.expect(("added" in stage.ask("/v1/processes/walker/0")["state"]) != was_again, "the deploy had no effect")


RANDOM_FAULTS: dict[Fault, int] = {
    one_fault: 8, two_faults: 10, kill_two_holders: 2, kill_leaders: 2, split: 1, cut_pair: 2, cascade: 2, shatter: 1,
    blackout: 1, double_blackout: 1, deploy: 2, lossy_pair: 1}


def without_deaths(stage: Stage) -> None:
    """Shards fail over and are copied, but every process grows old."""
    harms: list[BoxFault] = [partial(isolate, seconds=1), partial(pause_box, seconds=1), flap, lose_packets]
    stage.chance.choice(harms)(stage, stage.chance.choice(stage.boxes))


def any_fault(stage: Stage) -> None:
    stage.chance.choices(list(RANDOM_FAULTS), list(RANDOM_FAULTS.values()))[0](stage)


SOAKS: dict[str, Fault] = {"spaced": any_fault, "hurried": any_fault, "no-deaths": without_deaths,
                           "none": lambda stage: None}


def at_random(stage: Stage, seconds: float, kind: str) -> None:
    deadline = time.monotonic() + seconds
    hurried = kind == "hurried"
    while time.monotonic() < deadline:
        SOAKS[kind](stage)
        stage.settle(all_in=not hurried)
        time.sleep(stage.chance.uniform(0, 0.5 if hurried else 2))
