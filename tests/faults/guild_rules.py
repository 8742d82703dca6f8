"""The rules for what guild.py records. Each yields a sentence for every breach, as those of checker.py do."""
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import pairwise, zip_longest
from typing import Callable, Iterator

from history import History
from record import ARCHIVE, Act, Consumed

PERIOD_US = 1_000_000
ASK_TIMEOUT_US = 150_000
LONGEST_PAUSE_US = 5_000_000
# In a consumer's id, as in src/client/rest/stream_id.hpp: the record's place and its consumer, and then the branch.
RECORD_IN_ID = slice(0, 43)
BRANCH_IN_ID = slice(43, 51)

Breaches = Iterator[str]


def acts_of(history: History, *kinds: str) -> Iterator[tuple[str, Act]]:
    """Process by process, each in order."""
    return ((name, act) for name, acts in history.acts.items() for act in acts if act.kind in kinds)


def difference(due: list[object], came: list[object]) -> str | None:
    return next((f"{one} was due, and {other} came" for one, other in zip_longest(due, came) if one != other), None)


def name_one_record(history: History, one: str, other: str, at: float) -> bool:
    """An id also names the branch that gave it out, and a new one begins only once most boxes have died."""
    if one == other:
        return True
    if one[RECORD_IN_ID] != other[RECORD_IN_ID]:
        return False
    return (len(one) == len(other) and one[BRANCH_IN_ID] != other[BRANCH_IN_ID]
            and any(excuse.most_died and excuse.began < at for excuse in history.excuses))


def consumers_miss_nothing(history: History) -> Breaches:
    everything = {(name, number) for name, acts in history.acts.items() for number in range(1, len(acts) + 1)}
    everything |= {(seen.name, seen.number) for seen in history.steps()}
    orders: dict[str, list[Consumed]] = {}
    for (consumer, reader), records in history.consumed.items():
        latest: Counter[str] = Counter()
        for record in records:
            if record.number != latest[record.name] + 1:
                yield f"{record} came after that process's record {latest[record.name]}"
            latest[record.name] = record.number
            seen, acts = history.find(record.name, record.number), history.acts.get(record.name, [])
            if [record.body] != ([seen.step.digest] if seen else acts[record.number - 1:record.number]):
                yield f"{record} is not what others saw"
        if missed := everything - {(record.name, record.number) for record in records}:
            yield f"reader {reader} of {consumer} missed {len(missed)} records, such as {min(missed)}"
        yield from (f"{later} does not sort after {earlier}" for earlier, later in pairwise(records)
                    if later.id <= earlier.id)
        for due, came in zip_longest(orders.setdefault(consumer, records), records):
            if not (due and came and (due.name, due.number) == (came.name, came.number)
                    and name_one_record(history, due.id, came.id, max(due.at, came.at))):
                yield f"for reader {reader} of {consumer}, {due} was due, and {came} came"
                break
    following = {one.id: other.id for (consumer, _), records in history.consumed.items() if consumer != ARCHIVE
                 for one, other in pairwise(records)}
    for reopened in history.reopenings:
        if not name_one_record(history, following.get(reopened.acknowledged, ""), reopened.first, reopened.at):
            yield f"{reopened} should have begun with {following.get(reopened.acknowledged)}"


def cuts_are_consistent(history: History) -> Breaches:
    sends: dict[tuple[str, str], list[int]] = defaultdict(list)  # The sender's steps, by sender and receiver.
    arrivals: dict[tuple[str, str], list[int]] = defaultdict(list)  # The receiver's, in the same order.
    for step in history.steps():
        if step.step.sent_to:
            sends[step.name, step.step.sent_to].append(step.number)
        if step.step.kind == "message":
            arrivals[step.step.origin, step.name].append(step.number)
    for scan in history.scans:
        what = f"{scan.source} that began at {scan.began:.3f}"
        numbers = Counter({name: number for name, number, _ in scan.states})
        if not scan.total == len(numbers) == len(scan.states):
            yield f"{what} counts {scan.total}, and has {len(scan.states)} states of {len(numbers)} processes"
        for name, number, digest in scan.states:
            if (seen := history.find(name, number)) is None or seen.step.digest != digest:
                yield f"{what} has a state {number} of {name} that does not match {seen}"
        for name in history.outputs:
            if numbers[name] < (known := history.known_before(name, scan.began)):
                yield f"{what} has {name} at step {numbers[name]}, when {known} was already known"
        under_way = []
        for (sender, receiver), steps in sends.items():
            sent = bisect_right(steps, numbers[sender])
            handled = bisect_right(arrivals[sender, receiver], numbers[receiver])
            if handled > sent:
                yield f"in {what}, {receiver} has handled {handled} messages of {sender}, which has sent {sent}"
            under_way += [(sender, receiver, number) for number in steps[handled:sent]]
        if sorted(under_way) != sorted((sender, receiver, step) for sender, receiver, step in scan.mail):
            yield f"{what} has the mail {scan.mail}, and should have {under_way}"


def broadcasts_exactly_once(history: History) -> Breaches:
    """Every member enrols before any chair opens, and none exits."""
    members = [name for name in history.acts if name.startswith("member/")]
    for member in members:
        if history.acts[member][0].kind != "enrol":
            yield f"a broadcast started {member}"
    for chair, opening in acts_of(history, "open"):
        motions = [act for act in history.acts[chair] if act.kind == "move"]
        votes: dict[str, list[object]] = defaultdict(list)
        for act in history.acts[chair]:
            if act.kind == "count":
                votes[act.peer].append(act.serial)
        for member in members:
            heard = motions if member.startswith(opening.peer) else []
            due: list[object] = [(kind, motion.serial) for motion in heard for kind in ("hear", "aside")
                                 if kind == "hear" or motion.peer == member]
            if fault := difference(due, [(act.kind, act.serial) for act in history.acts[member] if act.peer == chair]):
                yield f"from {chair} to {member}, {fault}"
            if fault := difference([motion.serial for motion in heard], votes[member]):
                yield f"of the votes of {member} to {chair}, {fault}"


def deadlines_wait_for_mail(history: History) -> Breaches:
    for chair, _ in acts_of(history, "open"):
        acts = history.acts[chair]
        cast = {(name, act.serial): act.now for name, act in acts_of(history, "hear") if act.peer == chair}
        closings = Counter(act.serial for act in acts if act.kind == "close")
        if closings != Counter(act.serial for act in acts if act.kind == "move"):
            yield f"{chair} did not close each motion once: {closings}"
        closed_until = 0
        for act in acts:
            if act.kind == "close":
                closed_until = max(closed_until, act.value)
                if act.now < act.value:
                    yield f"a deadline of {chair} fired early: {act}"
            if act.kind == "count" and (sent := cast.get((act.peer, act.serial), closed_until)) < closed_until:
                yield f"{chair} got {act}, which was sent at {sent}, after its deadline for {closed_until}"


def periods_are_kept(history: History) -> Breaches:
    for chair, opening in acts_of(history, "open"):
        acts = [act for act in history.acts[chair] if act.kind in ("open", "move", "adjourn")]
        for before, act in pairwise(acts):
            if act.kind == "move" and before.kind == "adjourn":
                yield f"a cancelled timer of {chair} fired: {act}"
            if act.kind == "move" and (act.now - opening.now) // PERIOD_US <= (before.now - opening.now) // PERIOD_US:
                yield f"the timer of {chair} fired early, or twice in a period: {act} after {before}"
            if act.kind == "adjourn" and before.kind != "adjourn" and not history.is_restored:
                if act.now - before.now > PERIOD_US + LONGEST_PAUSE_US:
                    yield f"the timer of {chair} stopped after {before}"


def asks_end_once(history: History) -> Breaches:
    stories: dict[int, list[Act]] = defaultdict(list)
    for _, act in acts_of(history, "ask", "answer", "timeout", "late"):
        stories[act.serial].append(act)
    for serial, story in stories.items():
        errand = history.acts.get(f"clerk/{serial}", [])
        if ([act.kind for act in story] not in (["ask", "answer"], ["ask", "timeout", "late"])
                or [act.kind for act in errand] != ["leave", "return"] or story[-1].value != errand[-1].value):
            yield f"an ask went {story}, and its errand {errand}"
        elif story[1].kind == "timeout" and story[1].now < story[0].now + ASK_TIMEOUT_US:
            yield f"an ask timed out early: {story}"
    for query in history.queries:
        if [query.reply] != [[act.serial, act.value] for act in stories[query.serial][1:2]]:
            yield f"{query} does not match {stories[query.serial]}"


def tables_never_go_back(history: History) -> Breaches:
    """An edition that was not confirmed has no known place in the order, so it may only never come back."""
    confirmed = [each for each in history.editions if each.version is not None]
    versions = {0: 0} | {each.edition: each.version or 0 for each in confirmed}
    tried = {0} | {each.edition for each in history.editions}
    for earlier, later in pairwise(confirmed):
        if versions[later.edition] <= versions[earlier.edition]:
            yield f"{later} came after {earlier}"
    for name, acts in history.acts.items():
        newest, left = 0, set()
        for before, act in zip([acts[0], *acts], acts):
            if before.edition != act.edition:
                left.add(before.edition)
            if act.edition not in tried:
                yield f"nobody set the table that {name} had in {act}"
            newest = max(newest, versions.get(act.senders_edition, 0))
            if act.edition in left or versions.get(act.edition, newest) < newest:
                yield f"{name} had an older table than it or a sender had had: {act}"
            newest = max(newest, versions.get(act.edition, 0))
    asks = {act.serial: act for _, act in acts_of(history, "ask")}
    times = [each.at for each in confirmed]
    for query in history.queries:
        if (count := bisect_left(times, query.began)) and (ask := asks.get(query.serial)):
            due = versions[confirmed[count - 1].edition]
            if versions.get(ask.edition, due) < due:
                yield f"{query} began after version {due} of the table was set, and met {ask}"


def erased_is_gone(history: History) -> Breaches:
    for erased in history.erasures:
        if not erased.found_before:
            yield f"the search cannot show anything, since it found nothing beforehand: {erased}"
        if erased.found_after:
            yield f"{erased.name} was erased, and at {erased.at:.3f} was still in {erased.found_after}"


def guild_is_complete(history: History) -> Breaches:
    """Without this, clients that never got through would pass."""
    if history.consumed and not history.is_restored:
        done = {"query": history.queries, "scan": history.scans, "acknowledgement": history.reopenings,
                "change of the table": [each for each in history.editions if each.version],
                "deadline": list(acts_of(history, "close"))}
        yield from (f"no {what} succeeded" for what, found in done.items() if not found)


GUILD_RULES: list[Callable[[History], Breaches]] = [
    guild_is_complete, consumers_miss_nothing, cuts_are_consistent, broadcasts_exactly_once, deadlines_wait_for_mail,
    periods_are_kept, asks_end_once, tables_never_go_back, erased_is_gone]
