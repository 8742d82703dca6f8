"""Named stories of faults. Each runs on a cluster of its own, under the steady load."""
import json
import time
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Callable, Iterator

import changes
import disks
import faults
import shapes
import surroundings
import workloads
from boxes import Box, Shape
from faults import LONG_ENOUGH, dead, in_turn, primary
from load import WALKERS
from network import both_ways, faster_than, links, loss
from pressure import BALLAST_MB, Pressure
from record import Hidden
from stage import Stage, together

Scenario = Callable[[Stage], None]


def set_clocks(stage: Stage, offset: int) -> None:
    stage.note(f"set every clock {offset} s off")
    for box in stage.boxes:
        box.set_clock(offset)


@contextmanager
def sparing_all_but(stage: Stage, *sick: Box) -> Iterator[None]:
    """No other box is taken down."""
    before = stage.ask("/v1/status")["boxes"]
    yield
    stage.settle()
    after = stage.ask("/v1/status")["boxes"]
    for index in stage.others(*sick):
        stage.expect(after[index]["since_ms"] == before[index]["since_ms"], f"b{index} was healthy, and was taken down")


@contextmanager
def hiding(stage: Stage, slow: Box) -> Iterator[None]:
    """Most clients do not wait for that box, and no more is copied than its ballast, once away and once back."""
    stage.await_spares()
    allowed, before = 2 * BALLAST_MB * stage.share_of(slow), stage.copied_mb()
    with sparing_all_but(stage, slow):
        began = time.monotonic()
        yield
        stage.load.recorder.add(Hidden(began, time.monotonic()))
    stage.await_spares()
    copied = stage.copied_mb() - before
    stage.note(outcome := f"the boxes copied {copied:.1f} MB, and were allowed {allowed:.1f} MB")
    stage.expect(copied <= allowed, outcome)


def crashes(stage: Stage) -> None:
    """A node, a host, two of a process's boxes with their disks, and the coordinator or etcd's leader."""
    in_turn(stage, lambda: faults.kill_child(stage, primary(stage)), lambda: faults.kill_host(stage, primary(stage)),
            lambda: faults.kill_two_holders(stage), lambda: faults.kill_leaders(stage))


def pauses(stage: Stage) -> None:
    """A primary wakes after 15 s, while a node elsewhere is stuck; then pauses around the detection time."""
    zombie, backup = stage.holders("walker/0")[:2]
    together(lambda: faults.pause_box(stage, zombie, 15), lambda: faults.pause_child(stage, backup, "node", 15))
    stage.settle()
    in_turn(stage, *[lambda: faults.pause_box(stage, primary(stage), stage.chance.uniform(0.1, 0.4))] * 3)


def partitions(stage: Stage) -> None:
    """Two boxes cut off, a box that cannot hear, and a cut between just two boxes."""
    in_turn(stage, lambda: faults.split(stage), lambda: faults.deafen(stage, primary(stage)),
            lambda: faults.cut_pair(stage, one_way=False))


def bad_disks(stage: Stage) -> None:
    """A box's disk fills up; then a primary returns with each kind of damaged disk."""
    def restart(damage: disks.Damage) -> None:
        with dead(stage, box := primary(stage), silently=False):
            faults.harm_disk(stage, box, damage, is_hurried=True)
    in_turn(stage, lambda: faults.fill_disk(stage, primary(stage), megabytes=1),
            *(partial(restart, damage) for damage in disks.DAMAGES))


def blackouts(stage: Stage) -> None:
    """Every box dies: with good disks, with two bad ones, and during the recovery. Three die one after another."""
    in_turn(stage, lambda: faults.blackout(stage, harmed=0), lambda: faults.blackout(stage, harmed=2),
            lambda: faults.double_blackout(stage), lambda: faults.cascade(stage))


def recover(stage: Stage) -> None:
    """After a blackout one box never returns. The cluster waits and names it, until the operator gives it up."""
    missing = primary(stage)
    with stage.excused():
        together(*(box.kill for box in stage.boxes))
        stage.note(f"kill every box, and start all but {missing.name}")
        for index in stage.others(missing):
            stage.boxes[index].start()
        stage.until(f"the status to name {missing.name}",
                    lambda: stage.ask("/v1/status")["shards"]["waiting_for"] == [missing.name])
        status = stage.tandem("status", "--json")
        stage.expect(status.returncode != 0 and not json.loads(status.stdout)["healthy"], f"too cheerful: {status}")
        stage.expect(stage.tandem("recover", missing.name).returncode != 0, "recover went ahead without consent")
        outcome = stage.tandem("recover", missing.name, "--yes")
        stage.expect(outcome.returncode == 0, f"recover failed: {outcome}")


def confirmed_changes(stage: Stage) -> None:
    """Every box dies just as a change of tokens is confirmed. Three disks were slow, and the quick two are lost."""
    def token(*words: str) -> str:
        outcome = stage.tandem("token", *words)
        stage.expect(outcome.returncode == 0, f"not confirmed: {outcome}")
        return outcome.stdout

    for serial in range(4):
        lost = stage.chance.sample(stage.boxes, 2)
        revoked, created = f"revoked{serial}", f"created{serial}"
        # A killed box keeps what it wrote without a sync. But the second change waits behind the sync of the first.
        changes = stage.chance.sample([("revoke", revoked), ("create", created)], 2)
        token("create", revoked)
        with stage.excused(), ExitStack() as delays:
            for index in stage.others(*lost):
                delays.enter_context(faults.slow_disk(stage, stage.boxes[index], 0.25))
            for change in changes:
                token(*change)
            with dead(stage, *stage.boxes, silently=False):
                delays.close()
                for box in lost:
                    faults.harm_disk(stage, box, disks.empty)
        for box in stage.boxes:
            listed = stage.until(f"the tokens of {box.name}", partial(stage.ask_box, box, "/v1/tokens"))
            names = {each["name"] for each in listed["tokens"]}
            stage.expect(created in names and revoked not in names, f"after {changes}, {box.name} has {sorted(names)}")


def slow_recovery(stage: Stage) -> None:
    """A disk stays slow after a blackout, which comes before or just after its box is out. The cluster resumes."""
    Pressure(stage).add_ballast()
    for is_out, slow in zip((False, True, True), stage.chance.sample(stage.boxes, 3)):
        with stage.excused(), faults.slow_disk(stage, slow, 0.7):
            if is_out:
                stage.until(f"{slow.name} to be taken out", lambda: not stage.is_up(slow))
            with dead(stage, *stage.boxes, silently=False):
                pass
            began = time.monotonic()
            stage.settle(all_in=False)
            stage.note(outcome := f"the cluster resumed after {(took := time.monotonic() - began):.1f} s")
            stage.expect(took < 20 * 0.7, outcome)  # A few syncs, however many files that disk has.
            sender = stage.load.run_beside(partial(stage.load.producer().send_batch, WALKERS))
            stage.until("every walker to take an input", lambda: not sender.is_alive())


def clocks(stage: Stage) -> None:
    """One box's clock is stepped each way and it fails over; then all go forward, and back for good."""
    for offset in (3600, -3600):
        box = primary(stage)
        stage.note(f"step the clock of {box.name} by {offset} s")
        box.set_clock(offset)
        time.sleep(3)
        in_turn(stage, lambda: faults.pause_box(stage, box, 1))
    set_clocks(stage, 60)
    time.sleep(LONG_ENOUGH)
    surroundings.await_advice(stage, "The cluster's clock has jumped 60 s ahead")
    stage.expect(stage.metric("clock_seconds") > time.time() + 30, "the metrics hide the cluster's clock")
    set_clocks(stage, -60)
    time.sleep(LONG_ENOUGH)
    with dead(stage, primary(stage)):  # Its successor must run on from the log, which is ahead of every clock.
        time.sleep(LONG_ENOUGH)


def clock_glitch(stage: Stage) -> None:
    """Every clock runs a minute ahead for a moment. The status says that the shards' time stays there."""
    set_clocks(stage, 60)
    stage.until("the cluster's clock to jump", lambda: stage.metric("clock_seconds") > time.time() + 30)
    time.sleep(1)
    set_clocks(stage, 0)
    surroundings.await_advice(stage, "before a time that it has already recorded")


def first_message(stage: Stage) -> None:
    """Twenty clients start one new process through different boxes, while a box joins and another dies."""
    for attempt in range(3):
        joiner, victim = stage.chance.sample(stage.boxes, 2)
        walker = f"walker/new-{attempt}"
        stage.load.follow(walker)
        with dead(stage, joiner, silently=False):
            stage.settle()
        clients = [stage.load.run_beside(partial(stage.load.producer().send, walker)) for _ in range(20)]
        with dead(stage, victim):
            for client in clients:
                client.join(2 * LONG_ENOUGH)
        stage.settle()


def successors(stage: Stage) -> None:
    """The primaries of two processes that talk to each other die together, and then their successors."""
    victims = {primary(stage, 0), primary(stage, 1)}
    for _ in range(3):
        with dead(stage, *victims):
            stage.settle()
            victims = {primary(stage, 0), primary(stage, 1)}
        stage.settle()


def split_brain(stage: Stage) -> None:
    """Two of a process's three boxes are cut off for 30 s."""
    faults.isolate(stage, *stage.holders("walker/0")[:2], seconds=30)


def flapping(stage: Stage) -> None:
    """One box is cut off 30 times, for just less and just more than the detection time."""
    faults.flap(stage, primary(stage), times=30)


def probation(stage: Stage) -> None:
    """Two boxes have failed often and are well again, but not yet readmitted, when a third dies."""
    *suspects, victim = stage.chance.sample(stage.boxes, 3)
    in_turn(stage, *[lambda: faults.isolate(stage, *suspects, seconds=1)] * 5)
    faults.isolate(stage, *suspects, seconds=1)
    time.sleep(3)
    with dead(stage, victim):
        time.sleep(LONG_ENOUGH)


def three_left(stage: Stage) -> None:
    """Two boxes are well but not yet readmitted, when one of the other three has a slow disk or a bad link."""
    one, other, sick, peer = stage.chance.sample(stage.boxes, 4)

    def cut_link() -> None:
        stage.note(f"cut from {sick.name} to {peer.name}")
        with stage.network.dropping(links([sick.index], [peer.index])):
            time.sleep(LONG_ENOUGH)

    in_turn(stage, *[lambda: faults.isolate(stage, one, other, seconds=1)] * 4)
    for harm in (cut_link, lambda: faults.drag_disk(stage, sick, 0.7), lambda: faults.lose_packets(stage, sick, 30)):
        faults.isolate(stage, one, other, seconds=1)
        time.sleep(2)
        stage.settle(all_in=False)
        in_turn(stage, harm)


def few_seats(stage: Stage) -> None:
    """Two boxes die while another, long since well, waits to be readmitted; and just after a seat was killed twice."""
    suspect, *victims = stage.chance.sample(stage.boxes, 3)
    in_turn(stage, *[lambda: faults.isolate(stage, suspect, seconds=1)] * 4)
    faults.isolate(stage, suspect, seconds=LONG_ENOUGH)
    time.sleep(2)
    stage.settle(all_in=False)
    faults.kill_for_long(stage, *victims)
    stage.settle()
    for gap in (0.1, 0.2, 0.3):
        suspect, *victims = stage.chance.sample(stage.boxes, 3)
        for _ in range(2):
            faults.kill_seat(stage, suspect)
            time.sleep(gap)
        time.sleep(0.5)
        stage.settle()
        faults.kill_for_long(stage, *victims)
        stage.settle()


def steward_links(stage: Stage) -> None:
    """A link of etcd's leader is lossy or cut, or all of them are. As soon as that ends, two boxes die."""
    def drop(leader: Box, peers: list[int], percent: int) -> None:
        stage.note(f"lose {percent}% of the packets between {leader.name} and boxes {peers}")
        with stage.network.dropping(both_ways([leader.index], peers), loss(percent) if percent < 100 else ""):
            time.sleep(LONG_ENOUGH)

    for percent, count in ((50, 1), (50, 1), (70, 1), (100, 1), (100, 1), (20, 4), (30, 4)):
        leader = stage.named(stage.ask("/v1/status")["etcd"]["leader"])
        peers = stage.chance.sample(stage.others(leader), count)
        drop(leader, peers, percent)
        stage.settle(all_in=False)
        faults.kill_for_long(stage, *(stage.boxes[index] for index in
                                      stage.chance.sample(stage.others(stage.boxes[peers[0]]), 2)))
        stage.settle()


def healed_cuts(stage: Stage) -> None:
    """A box is cut off, for just long enough to leave TCP in a long pause. Two others die as soon as it is back."""
    for seconds in (0.7, 1.45, 3.3, 7, 15, 7):
        returner, *victims = stage.chance.sample(stage.boxes, 3)
        faults.isolate(stage, returner, seconds=seconds)
        stage.settle(all_in=False)
        faults.kill_for_long(stage, *victims)
        stage.settle()


def lone_learner(stage: Stage) -> None:
    """At each moment of a seat's replacement, all die but it and the leader, so that etcd must be founded afresh."""
    for step in range(20):
        leader = stage.named(stage.ask("/v1/status")["etcd"]["leader"])
        learner, *victims = stage.chance.sample([box for box in stage.boxes if box is not leader], len(stage.boxes) - 1)
        with stage.excused():
            faults.kill_seat(stage, learner)
            time.sleep(0.015 * step)
            with dead(stage, *victims, silently=False):
                faults.harm_disk(stage, victims[0], disks.empty, is_hurried=True)


def sick_boxes(stage: Stage) -> None:
    """A box cannot hear; then one is starved while another loses packets. Healthy boxes stay in."""
    one, other = stage.chance.sample(stage.boxes, 2)
    with sparing_all_but(stage, one, other):
        in_turn(stage, lambda: faults.deafen(stage, one), lambda: faults.mute(stage, other),
                lambda: together(lambda: faults.starve(stage, one), lambda: faults.lose_packets(stage, other, 5)))


def harm_joiner(stage: Stage, sickness: faults.BoxFault, harm: faults.BoxFault = lambda stage, box: None) -> None:
    """A box that has just returned, and so has room for copies, falls sick as another is harmed."""
    joiner, victim = stage.chance.sample(stage.boxes, 2)
    with dead(stage, joiner, silently=False):
        stage.settle()
    stage.until(f"{joiner.name} to be readmitted", partial(stage.is_up, joiner))
    time.sleep(stage.chance.uniform(0, 0.4))
    together(partial(sickness, stage, joiner), partial(harm, stage, victim))
    stage.settle()


def lossy_joiner(stage: Stage) -> None:
    """A box that has just returned loses up to half of its packets, while another flaps or dies."""
    Pressure(stage).add_ballast()
    for percent in (10, 20, 30, 50):
        harm_joiner(stage, partial(faults.lose_packets, percent=percent), faults.flap)
        harm_joiner(stage, partial(faults.lose_packets, percent=percent), faults.kill_for_long)


def lossy_box(stage: Stage) -> None:
    """A box loses packets for 30 s, and holds up few clients. A little loss everywhere takes no box down."""
    Pressure(stage).add_ballast()
    for percent in (20, 30):
        with hiding(stage, lossy := stage.chance.choice(stage.boxes)):
            faults.lose_packets(stage, lossy, percent, seconds=30)
    stage.note("lose 3% of the packets between all boxes")
    with sparing_all_but(stage), stage.network.dropping(links(stage.others(), stage.others()), loss(3)):
        time.sleep(15)


def lossy_link(stage: Stage) -> None:
    """One link alone loses a fifth to four fifths of its packets, with a box that has just returned at one end."""
    Pressure(stage).add_ballast()
    for percent in (20, 30, 40, 50, 60, 80):
        harm_joiner(stage, lambda stage, joiner: faults.lossy_pair(stage, joiner, percent, seconds=12))


def slow_joiner(stage: Stage) -> None:
    """A box that has just returned has a disk that is slow or stuck, while another dies."""
    Pressure(stage).add_ballast()
    for delay in faults.SYNC_DELAYS:
        harm_joiner(stage, partial(faults.drag_disk, delay=delay), faults.kill_for_long)


def long_sickness(stage: Stage) -> None:
    """For 30 s a box loses packets, or only large ones, or syncs slowly. Half way, another dies."""
    Pressure(stage).add_ballast()
    for sickness in (partial(faults.lose_packets, percent=15), partial(faults.lose_large_packets),
                     partial(faults.drag_disk, delay=0.15)):
        sick, victim = stage.chance.sample(stage.boxes, 2)
        together(partial(sickness, stage, sick, seconds=30),
                 partial(faults.after, 15, partial(faults.kill_for_long, stage, victim)))
        stage.settle()


def two_sick(stage: Stage) -> None:
    """Twenty pairs of the faults that are hardest to see, which a soak draws only now and then."""
    kinds: list[faults.BoxFault] = [
        faults.lose_packets, faults.lose_packets, faults.lose_large_packets, faults.drag_disk, faults.drag_disk,
        faults.starve, faults.starve_node, faults.flap, faults.kill_for_long]
    Pressure(stage).add_ballast()
    in_turn(stage, *[partial(faults.two_faults, stage, kinds)] * 20)


def slow_disks(stage: Stage) -> None:
    """Two of a process's disks stick. Then one is slow for 40 s, and its state is not copied over and over."""
    Pressure(stage).add_ballast()
    one, other, _ = stage.holders("walker/0")
    with faults.slow_disk(stage, one, faults.STUCK), faults.slow_disk(stage, other, faults.STUCK):
        time.sleep(LONG_ENOUGH)
        stage.expect(not stage.is_up(one) and not stage.is_up(other), "a box with a stuck disk was up")
    stage.settle()
    with hiding(stage, slow := stage.boxes[stage.others(one, other)[0]]):
        faults.drag_disk(stage, slow, delay=0.7, seconds=40)


def rolling_restart(stage: Stage) -> None:
    """Every box is drained and restarted in turn."""
    in_turn(stage, *(partial(faults.restart_gently, stage, box) for box in stage.boxes))


def deploys(stage: Stage) -> None:
    """The state's layout changes back and forth, through lost disks, a lost coordinator, a split and blackouts."""
    for fault in faults.BESIDE_A_DEPLOY:
        faults.deploy(stage, fault)


def slow_reader(stage: Stage) -> None:
    """Beside 100 readers, one stops through a failover. Another stops until the clocks have passed what is kept."""
    for _ in range(4):
        stage.load.add_crowd("walker/0")
    soon, late = (stage.load.follow("walker/0", may_stall=True) for _ in range(2))
    for reader in (soon, late):
        reader.reading.set(0)
    in_turn(stage, lambda: faults.pause_box(stage, primary(stage), 3), soon.reading.set)
    stage.until("1,500 more records", lambda: soon.position.get() > late.position.get() + 1500)
    set_clocks(stage, 600)
    time.sleep(3)
    stage.load.follow("walker/0")  # From the first record, which is long gone.
    # The late reader's connection ends, so that it must ask again for what was not yet on its way.
    in_turn(stage, *(partial(faults.kill_host, stage, box) for box in stage.boxes), late.reading.set)


def rebuild(stage: Stage) -> None:
    """With every link capped, a box dies, and returns empty a minute later. No survivor is taken down."""
    before = stage.ask("/v1/status")["failovers"]
    with stage.network.dropping(links(stage.others(), stage.others()), faster_than(5)):
        with dead(stage, box := primary(stage)):
            time.sleep(60)
            faults.harm_disk(stage, box, disks.empty)
        stage.settle()
    stage.expect(stage.ask("/v1/status")["failovers"] == before + 1, "a survivor was taken down")


SHAPES: dict[Scenario, Shape] = {
    shapes.three_boxes: Shape(boxes=3), shapes.four_boxes: Shape(boxes=4), shapes.no_spares: Shape(spares=0),
    shapes.one_spare: Shape(spares=1),
    shapes.one_then_two: Shape(boxes=7), shapes.lost_zone: Shape(boxes=9, zones=shapes.ZONES),
    changes.guild_faults: Shape(guild=True), changes.growing: Shape(backups=True), changes.upgrading: Shape(guild=True),
    changes.growing_zones: Shape(boxes=9, zones=shapes.ZONES, guild=True), changes.erasing: Shape(guild=True),
    changes.interrupted_loading: Shape(guild=True), shapes.three_sites: Shape(boxes=9, zones=shapes.ZONES, shards=18),
    workloads.large_state: Shape(spares=0),
    workloads.long_computation: Shape(journal_mb=128)}  # Frequent snapshots would leave nothing to replay.

SCENARIOS: dict[str, Scenario] = {scenario.__name__: scenario for scenario in [
    clock_glitch,
    crashes, pauses, partitions, bad_disks, blackouts, recover, clocks, first_message, successors, split_brain,
    flapping, probation, three_left, few_seats, steward_links, healed_cuts, lone_learner, sick_boxes, lossy_joiner,
    lossy_box, lossy_link, slow_joiner, long_sickness, two_sick, slow_disks, rolling_restart, deploys, slow_reader,
    rebuild, confirmed_changes, slow_recovery, *SHAPES, shapes.lagging_member,
    surroundings.heal_then_two, surroundings.drain_then_two, surroundings.forgetful_firewall, surroundings.bad_boots,
    surroundings.live_copies, workloads.exits, workloads.overload, workloads.overloaded_rejoin, workloads.bursts,
    workloads.long_idle, workloads.no_wait_for_a_copy, workloads.return_with_disk,
    workloads.throws, workloads.heavy_handlers, changes.interrupted_splits]}
