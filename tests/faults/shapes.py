"""Stories about which boxes hold a shard: small clusters, zones, spares or none, and members lost in turn."""
import time
from functools import partial

import disks
import faults
from boxes import Box
from faults import LONG_ENOUGH, dead, in_turn, primary
from network import both_ways
from pressure import Pressure
from record import Cut
from stage import Stage

ZONES = 3


def lose_with_disks(stage: Stage, *boxes: Box, seconds: float = LONG_ENOUGH) -> None:
    with dead(stage, *boxes):
        time.sleep(seconds)
        for box in boxes:
            faults.harm_disk(stage, box, disks.empty)


def lose_two_more(stage: Stage, first: Box, gap: float, *others: Box) -> None:
    """The first keeps its disk. Whatever was acknowledged without it must have reached a disk beyond the other two."""
    with stage.excused(), dead(stage, first):
        time.sleep(gap)
        lose_with_disks(stage, *others, seconds=0)


def three_boxes(stage: Stage) -> None:
    """Of three boxes one is cut off. Then two lose their disks, at once and after the third has died."""
    with stage.excused():
        faults.isolate(stage, primary(stage), seconds=3)
    with stage.excused():
        lose_with_disks(stage, *stage.holders("walker/0")[:2], seconds=1)
    *others, first = stage.holders("walker/0")
    lose_two_more(stage, first, 2, *others)
    faults.blackout(stage, harmed=2)


def four_boxes(stage: Stage) -> None:
    """Four boxes ride through the loss of one. Split in halves, they answer nothing. No two disks hold an input."""
    in_turn(stage, lambda: lose_with_disks(stage, primary(stage)))
    with stage.excused(), stage.network.dropping(both_ways([0, 1], [2, 3])):
        stage.note("split the boxes into halves")
        began = time.monotonic()
        time.sleep(3)
        stage.load.recorder.add(Cut(began, time.monotonic(), stage.others()))
    *others, first = stage.holders("walker/0")
    lose_two_more(stage, first, 2, *others)


def no_spares(stage: Stage) -> None:
    """With three members to a shard: one is lost, then two with their disks; two are cut off; every box dies."""
    stage.expect(stage.ask("/v1/processes/walker/0?state=false")["spare"] is None, "a shard has a spare")
    in_turn(stage, lambda: faults.kill_for_long(stage, primary(stage)),
            lambda: lose_with_disks(stage, *stage.holders("walker/0")[:2]), lambda: faults.split(stage),
            lambda: faults.blackout(stage, harmed=2))


def one_spare(stage: Stage) -> None:
    """As after an upgrade. The spare is lost with the primary; then two that execute; then every box dies."""
    stage.await_spares()
    members = stage.members("walker/0")
    in_turn(stage, lambda: lose_with_disks(stage, members[0], members[-1]), stage.await_spares,
            lambda: lose_with_disks(stage, *stage.holders("walker/0")[:2]), lambda: faults.blackout(stage, harmed=2))


def one_then_two(stage: Stage) -> None:
    """Of seven boxes a primary dies, and 3 s later two more of that shard. All lose their disks. Nothing is excused."""
    Pressure(stage).add_ballast()
    for _ in range(2):
        with dead(stage, first := primary(stage)):
            began = time.monotonic()
            time.sleep(2)
            victims = [box for box in stage.holders("walker/0") if box is not first][:2]
            faults.after(began + 3 - time.monotonic(), partial(lose_with_disks, stage, *victims))
            faults.harm_disk(stage, first, disks.empty)
        stage.settle()


def lagging_member(stage: Stage) -> None:
    """Each of a shard's five members in turn falls behind, and two that went on without it lose their disks."""
    for place, gap in enumerate((0.15, 0.05, 0.3, 0.6, 0.1)):
        stage.await_spares()
        members = stage.members("walker/0")
        lose_two_more(stage, members.pop(place), gap, *members[:2])


def three_sites(stage: Stage) -> None:
    """Of three sites, one dies and returns with an old and an empty disk. Two are cut apart, and then the third is cut
    off. Nothing is excused."""
    def await_margin() -> None:
        stage.await_spares()
        stage.until("the status to say that a zone may be lost", lambda: stage.ask("/v1/status")["can_lose_zone"])

    def is_healthy(box: Box) -> bool:
        return bool((stage.ask_box(box, "/v1/status") or {}).get("healthy"))

    await_margin()
    stage.until("the metric to say so too", lambda: stage.metric("can_lose_zone") > 0)
    first = stage.named(stage.ask("/v1/status")["coordinator"]).index
    lost, other, third = (stage.boxes[(first + step) % ZONES::ZONES] for step in range(ZONES))
    with dead(stage, *lost):
        time.sleep(LONG_ENOUGH)
        for box, damage in zip(lost, (disks.old, disks.empty)):
            faults.harm_disk(stage, box, damage)
    await_margin()
    with stage.network.dropping(both_ways([box.index for box in lost], [box.index for box in other])):
        stage.note(f"cut {faults.names(*lost)} off from {faults.names(*other)}")
        time.sleep(LONG_ENOUGH)
        for box in stage.boxes:
            status = stage.ask_box(box, "/v1/status")
            stage.expect(not (status and status["in_touch"] and status["shards"]["stopped"]),
                         f"{box.name} says that it is in touch and that shards are stopped")
        stage.until("etcd to have settled its seats, and both sites that serve to say that they are healthy",
                    lambda: is_healthy(third[0]) and (is_healthy(lost[0]) or is_healthy(other[0])))
    await_margin()
    faults.isolate(stage, *third, seconds=LONG_ENOUGH)


def lost_zone(stage: Stage) -> None:
    """Of nine boxes in three zones, one zone dies with its disks, and another is cut off. Nothing is excused."""
    def zone_of(box: Box) -> list[Box]:
        stage.until("the status to say that a zone may be lost", lambda: stage.ask("/v1/status")["can_lose_zone"])
        return stage.boxes[box.index % ZONES::ZONES]

    Pressure(stage).add_ballast()
    coordinator = stage.named(stage.ask("/v1/status")["coordinator"])
    in_turn(stage, lambda: lose_with_disks(stage, *zone_of(coordinator)),
            lambda: faults.isolate(stage, *zone_of(stage.boxes[coordinator.index - 1]), seconds=LONG_ENOUGH))
