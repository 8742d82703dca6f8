"""Stories in which the processes make the trouble: they are large or idle, or they flood, compute, throw or exit."""
import json
import signal
import time
from functools import partial
from typing import Callable

import disks
import faults
from boxes import Box
from faults import LONG_ENOUGH, dead, in_turn, primary
from network import both_ways, bytes_sent_to, faster_than, links
from pressure import Pressure
from sleepers import PACKED_AFTER, Sleepers
from stage import Stage, together
from usage import Usage, describe, is_flat, spilled_mb

PARENTS = 16
CRUNCHES_A_SECOND = 45


def breed(pressure: Pressure, generations: int) -> int:
    """Starts a stream of short-lived processes. Like `crunch` and `trip`, it returns the drops that the sink is due."""
    for serial in range(PARENTS):
        key = f"{{{serial}}}" if serial % 2 else str(serial)  # In braces, a key names a group.
        pressure.call(f"parent/{key}", "Breed", {"child": f"mayfly/{key}", "generations": generations})
    return PARENTS * generations


def crunch(stage: Stage, group: str, seconds: float) -> int:
    events = round(seconds * CRUNCHES_A_SECOND)
    stage.load.add_neighbour(group)
    Pressure(stage).call(f"cruncher/{{{group}}}", "Crunch", {"events": events})
    return events


def trip(stage: Stage, processes: list[str]) -> int:
    """Each takes an input, throws on the next, and so keeps the third as mail."""
    stage.note(f"let {len(processes)} processes throw")
    Pressure(stage).call_all((name, message, {}) for message in ("Nudge", "Trip", "Nudge") for name in processes)
    return 2 * len(processes)


def skip_throws(stage: Stage, processes: list[str]) -> None:
    gateways = stage.load.gateways()

    def resume(process: str) -> bool:
        status, _ = gateways.call("POST", f"/v1/processes/{process}/resume", json.dumps({"skip": True}))
        if not (done := status in (200, 409)):  # 409 means that an earlier try took effect.
            gateways.move_on()
        return done
    for process in processes:
        stage.until(f"{process} to be resumed", partial(resume, process))


def kill_nodes(stage: Stage, box: Box) -> None:
    stage.note(f"kill the nodes of {box.name}")
    for node in box.children("node"):
        faults.signal_child(node, signal.SIGKILL)
    time.sleep(LONG_ENOUGH)


def heavy_load(stage: Stage, seconds: float) -> None:
    """For that long, beside 128 MB of state, handlers compute for milliseconds, throw and exit."""
    deadline = time.monotonic() + seconds
    pressure = Pressure(stage)
    pressure.add_ballast(128)
    drops = crunch(stage, "heavy", deadline - time.monotonic()) + breed(pressure, generations=round(10 * seconds))
    while time.monotonic() < deadline:
        throwers = [f"sleeper/{drops + serial}" for serial in range(20)]
        drops += trip(stage, throwers)
        time.sleep(2)
        skip_throws(stage, throwers)
    pressure.audit(other_drops=drops)


def exits(stage: Stage) -> None:
    """Processes exit and start afresh, watched from their own shard and from others, through deaths and a blackout."""
    pressure = Pressure(stage)
    drops = breed(pressure, generations=1000)
    in_turn(stage, lambda: faults.kill_two_holders(stage), lambda: faults.kill_child(stage, primary(stage)),
            lambda: faults.blackout(stage, harmed=2), lambda: faults.pause_box(stage, primary(stage), 3))
    pressure.audit(other_drops=drops)


def overload(stage: Stage) -> None:
    """A thousand senders flood one slow process, others flood each other, and the slow one's primary dies."""
    seconds = 45
    pressure = Pressure(stage)
    usage = Usage(stage.boxes, stage.boxes[0].log.with_name("overload.csv"))
    pressure.whirl(seconds)
    flood = stage.load.run_beside(lambda: pressure.flood(seconds + 5))
    time.sleep(seconds)
    thirds = usage.thirds(since=0)
    stage.note(f"under overload the boxes used {describe(thirds)}")
    stage.expect(is_flat(thirds), f"memory or disk use did not level off: {describe(thirds)}")
    faults.kill_box(stage, stage.holders("sink/0")[0], disks.intact)
    stage.until("the flood's last inputs to be taken", lambda: not flood.is_alive())
    pressure.audit()


def bursts(stage: Stage) -> None:
    """One event sends 20 MB. Its primary dies; then, with such a backlog on disk, the receiver's, and every box."""
    drops = 100_000
    pressure = Pressure(stage)

    def kill_primary(process: str) -> None:
        with dead(stage, stage.holders(process)[0]):
            stage.settle()

    def await_spill() -> None:
        stage.until("the backlog to reach a disk", lambda: sum(map(spilled_mb, stage.boxes)) > 10)

    stories: list[list[Callable[[], object]]] = [
        [lambda: kill_primary("pump/1")], [await_spill, lambda: kill_primary("sink/0")],
        [await_spill, lambda: faults.blackout(stage, harmed=2)]]
    for pump, steps in enumerate(stories, start=1):
        pressure.call(f"pump/{pump}", "Pour", {"drops": drops})
        for step in steps:
            step()
        stage.settle()
        pressure.audit(other_drops=pump * drops)


def long_idle(stage: Stage) -> None:
    """Processes lie idle until they are packed, and are woken in a failover, after a move and after a blackout."""
    sleepers, producer = Sleepers(stage), stage.load.producer()
    groups = [[f"{group}{serial}" for serial in range(8)] for group in "abc"]

    def wake(*keys: str) -> None:
        together(*(partial(sleepers.wake, key) for key in keys))
        producer.send_batch([f"walker/{key}" for key in keys])

    everyone = [key for group in groups for key in group]
    for key in everyone:
        stage.load.follow(f"walker/{key}")
    wake(*everyone)
    wake(*everyone[::2])  # A process that has had one event is packed at once, and any other only later.
    for seconds in range(PACKED_AFTER, PACKED_AFTER + 20):
        sleepers.set_alarm(seconds)
    time.sleep(PACKED_AFTER)
    with dead(stage, *(victims := stage.holders("sleeper/b0")[:2])):
        wake(*groups[0])
        for box in victims:
            faults.harm_disk(stage, box, disks.empty)
    stage.settle()
    in_turn(stage, lambda: faults.restart_gently(stage, stage.holders("sleeper/b0")[0]), lambda: wake(*groups[1]),
            lambda: faults.blackout(stage, harmed=2), lambda: wake(*everyone))
    sleepers.audit()


def large_state(stage: Stage) -> None:
    """A process of 200 MB, with no spare, loses a backup. The links to the replacement are slow, and break once."""
    pressure = Pressure(stage)
    pressure.hoard(200)
    holders = stage.holders("sink/0")
    source, strangers = [holders[0].index, holders[2].index], stage.others(*holders)
    with stage.excused(), dead(stage, holders[1]):  # Acknowledgements wait for the copy, which is slow on purpose.
        with stage.network.dropping(links(source, strangers), faster_than(30)):
            time.sleep(3)
            stage.expect(not stage.ask("/v1/status")["healthy"], "the missing copy did not show in the status")
            with stage.network.dropping(both_ways(source, strangers)):
                time.sleep(0.15)
            stage.settle()
    with stage.excused(), dead(stage, holders[0], holders[2]):
        stage.settle()
        pressure.audit()


def overloaded_rejoin(stage: Stage) -> None:
    """A box returns empty, and must be given its copies again while the load is beyond what the cluster can carry."""
    pressure = Pressure(stage)
    pressure.add_ballast(256)
    with dead(stage, box := primary(stage)):
        faults.harm_disk(stage, box, disks.empty)
        pressure.whirl(25)
        flood = stage.load.run_beside(lambda: pressure.flood(25))
        time.sleep(5)
    stage.until("the flood's last inputs to be taken", lambda: not flood.is_alive())
    stage.await_spares()
    pressure.audit()


def no_wait_for_a_copy(stage: Stage) -> None:
    """A shard of 200 MB loses its primary, and later a backup. A copy would take 20 s, and no wait is excused."""
    sink = "sink/{large}"
    pressure = Pressure(stage, sink)
    pressure.hoard(200)
    stage.load.add_neighbour("large")
    for place in (0, 1):
        stage.await_spares()
        victim = stage.holders(sink)[place]
        with stage.network.dropping(links(stage.others(), stage.others()), faster_than(10)), dead(stage, victim):
            time.sleep(2 * LONG_ENOUGH)  # Past the grace period, so that a new spare's copy begins.
    stage.settle()
    pressure.audit()


def return_with_disk(stage: Stage) -> None:
    """A box restarts with its disk after 3 s. All that it is sent until it is back in is under a tenth of its state."""
    megabytes = 320
    Pressure(stage).add_ballast(megabytes)
    stage.await_spares()
    held = megabytes * stage.share_of(box := primary(stage))
    with dead(stage, box):
        time.sleep(3)
        before = bytes_sent_to(box.index)
    stage.await_spares()
    sent = (bytes_sent_to(box.index) - before) / 1e6
    stage.note(outcome := f"{box.name} held about {held:.0f} MB, and was sent {sent:.1f} MB")
    stage.expect(sent < held / 10, outcome)


def long_computation(stage: Stage) -> None:
    """A process has used a quarter of a core for 60 s. A neighbour throws, and then its nodes die, and the next's."""
    drops = crunch(stage, "busy", seconds=85)
    time.sleep(60)
    drops += trip(stage, throwers := ["sleeper/{busy}"])
    time.sleep(LONG_ENOUGH)
    for _ in range(2):
        kill_nodes(stage, stage.holders("cruncher/{busy}")[0])
    skip_throws(stage, throwers)
    Pressure(stage).audit(other_drops=drops)


def throws(stage: Stage) -> None:
    """100 processes of a 130 MB shard throw, and 2,000 all over. Two boxes die. Then each goes on with its mail."""
    Pressure(stage, "sink/{large}").hoard(130)
    stage.load.add_neighbour("large")
    throwers = [f"sleeper/{{large}}{serial}" for serial in range(100)] + [f"sleeper/{serial}" for serial in range(2000)]
    drops = trip(stage, throwers)
    stage.until("every thrower to be parked", lambda: stage.ask("/v1/status")["parked"] == len(throwers))
    in_turn(stage, lambda: faults.kill_two_holders(stage))
    together(*(partial(skip_throws, stage, throwers[share::20]) for share in range(20)))
    Pressure(stage).audit(other_drops=drops)


def heavy_handlers(stage: Stage) -> None:
    """Handlers compute for milliseconds, throw and exit, through deaths, a pause, a split and a blackout."""
    heavy = stage.load.run_beside(partial(heavy_load, stage, 50))
    time.sleep(10)
    in_turn(stage, lambda: faults.kill_for_long(stage, stage.holders("cruncher/{heavy}")[0]),
            lambda: faults.pause_box(stage, stage.holders("cruncher/{heavy}")[0], 3),
            lambda: faults.kill_two_holders(stage), lambda: faults.split(stage),
            lambda: faults.blackout(stage, harmed=2))
    stage.until("the sink's account", lambda: not heavy.is_alive())
