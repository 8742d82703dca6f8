"""Judges a run by its record alone. Each rule yields a sentence for every breach of one promise in docs/promises.md."""
from collections import Counter, defaultdict
from itertools import islice, zip_longest
from statistics import median
from typing import Callable, Iterator, NamedTuple

from guild_rules import GUILD_RULES, Breaches
from history import IDLE_DELAY_US, History, input_id, is_saved, next_digest
from record import DRIVER, STALLING, Seen

LONGEST_PAUSE = 5.0
USUAL_WAIT = 0.2  # Less than TCP takes to resend a lost packet, or a slow disk to sync.
CUT_OFF_GRACE = 2.0  # A second to notice, and one for records that are already on their way to the client.
KEPT_RECORDS = 1000
KEPT_US = 300_000_000
EXAMPLES = 5


class Wait(NamedTuple):
    seconds: float
    ended: float
    what: str


def one_history(history: History) -> Breaches:
    for first, second in history.contradictions:
        yield f"{first} is contradicted by {second}"
    for seen in history.steps():
        before = history.find(seen.name, seen.number - 1)
        if seen.number > 1 and before is None:
            yield f"nobody saw the record before {seen}"
        elif next_digest(before.step.digest if before else 0, seen.step) != seen.step.digest:
            yield f"{seen} does not follow from {before}"
        cause = history.find(seen.step.origin, seen.step.cause)
        if seen.step.kind != "input" and (cause is None or cause.step.digest != seen.step.proof):
            yield f"{seen} was caused by a step that was taken back; in its place is {cause}"


def streams_in_order(history: History) -> Breaches:
    for event, due in history.jumps:
        yield f"record {due} was due, but the reader got {event}"
    for gap in history.gaps:
        dropped = history.find(gap.name, gap.last)
        newest = history.find(gap.name, history.known_before(gap.name, gap.at + LONGEST_PAUSE))
        if not (dropped and newest and newest.number - dropped.number >= KEPT_RECORDS
                and newest.step.now - dropped.step.now >= KEPT_US):
            yield f"{gap} covers records that should have been kept"


def inputs_exactly_once(history: History) -> Breaches:
    latest: Counter[tuple[str, str]] = Counter()
    for seen in history.steps():
        if seen.step.kind != "input":
            continue
        sent = history.sent.get((seen.name, seen.step.origin, seen.step.cause))
        if sent is None or sent.nonce != seen.step.proof:
            yield f"no client sent {seen}"
        if seen.step.cause != latest[seen.name, seen.step.origin] + 1:
            yield f"{seen} came after that producer's input {latest[seen.name, seen.step.origin]}"
        latest[seen.name, seen.step.origin] = seen.step.cause


def saved_inputs_survive(history: History) -> Breaches:
    for key in history.saved_at.keys() - history.applied.keys():
        yield f"{history.sent.get(key)} was acknowledged at {history.saved_at[key]:.3f} and is lost"


def answers_are_true(history: History) -> Breaches:
    for answer in history.answers:
        seen = history.applied.get(input_id(answer))
        if answer.status == "refused":
            yield f"a valid input was refused: {answer}"
        if answer.mark and (seen is None or answer.mark != [seen.number, seen.step.digest]):
            yield f"the reply in {answer} does not match {seen}"
        successor = history.sent.get((answer.name, answer.producer, answer.seq + 1))
        if is_saved(answer) and not answer.mark and (successor is None or successor.at > answer.at):
            yield f"{answer} is its producer's latest input, and has no reply"
        if answer.expected is not None:
            if history.saved_at.get((answer.name, answer.producer, answer.expected), answer.at) < answer.began:
                yield f"{answer} asks for an input that had been acknowledged"
            if answer.expected > 1 and (answer.name, answer.producer, answer.expected - 1) not in history.applied:
                yield f"{answer} skips an input that was never applied"
    for reuse in history.reuses:
        if reuse.status == 200:
            yield f"an input was acknowledged under the number of another: {reuse}"


def nothing_stale(history: History) -> Breaches:
    for read in history.reads:
        seen = history.find(read.name, read.number)
        if read.number and (seen is None or seen.step.digest != read.digest):
            yield f"{read} does not match {seen}"
        if read.number < (known := history.known_before(read.name, read.began)):
            yield f"{read} began when step {known} was already known"
    for key in history.sent.keys() & history.applied.keys():
        if history.applied[key].number <= history.known_before(key[0], history.sent[key].at):
            yield f"{history.applied[key]} is placed before a step that was known when it was sent"


def messages_exactly_once(history: History) -> Breaches:
    sent: dict[tuple[str, str], list[int]] = defaultdict(list)
    received: dict[tuple[str, str], list[int]] = defaultdict(list)
    for seen in history.steps():
        if seen.step.sent_to:
            sent[seen.name, seen.step.sent_to].append(seen.number)
        if seen.step.kind == "message":
            received[seen.step.origin, seen.name].append(seen.step.cause)
    for pair in sent.keys() | received.keys():
        for due, came in zip_longest(sent[pair], received[pair]):
            if due != came:
                yield f"from {pair[0]} to {pair[1]}, the message of step {due} was due, and that of {came} came"
                break
    for audit in history.audits:
        if (audit.drops, audit.words, audit.flaws) != (audit.drops_sent, audit.words_sent, 0):
            yield f"the sink's account is wrong: {audit}"


def timer_delay_us(fired: Seen, cause: Seen) -> int:
    return {"timer": cause.step.timer_us, "idle": IDLE_DELAY_US}.get(fired.step.kind, 0)


def timers_and_clock(history: History) -> Breaches:
    firings = Counter((seen.name, seen.step.cause) for seen in history.steps() if seen.step.kind == "timer")
    for seen in history.steps():
        step = seen.step
        if firings[seen.name, seen.number] != (1 if step.timer_us else 0):
            yield f"the timer of {seen} fired {firings[seen.name, seen.number]} times"
        if step.kind != "idle" and history.find(seen.name, seen.number + 1) is None:
            yield f"the idle timer of {seen} never fired"
        if step.kind == "idle" and step.cause != seen.number - 1:
            yield f"a cancelled timer fired: {seen}"
        cause = history.find(seen.name, step.cause) if step.kind in ("timer", "idle") else None
        if cause and step.now < cause.step.now + timer_delay_us(seen, cause):
            yield f"a timer fired early: {seen}, set by {cause}"
        if (before := history.find(seen.name, seen.number - 1)) and step.now < before.step.now:
            yield f"the clock went back at {seen}"


def draws_are_fresh(history: History) -> Breaches:
    for draw, count in Counter(seen.step.draw for seen in history.steps()).items():
        if count > 1:
            yield f"{draw} was drawn {count} times"


def minority_is_silent(history: History) -> Breaches:
    for cut in history.cuts:
        for answer in filter(is_saved, history.answers):
            if answer.box in cut.boxes and cut.began < answer.began and answer.at < cut.at:
                yield f"{answer} came during {cut}"
        for read in history.reads:
            if read.box in cut.boxes and cut.began < read.began and read.at < cut.at:
                yield f"{read} came during {cut}"
    for seen in history.steps():
        if any(seen.box in cut.boxes and cut.began + CUT_OFF_GRACE < seen.at < cut.at for cut in history.cuts):
            yield f"{seen} came from a box that was cut off"


def waits(history: History) -> Iterator[Wait]:
    """From an input's or a read's first try to its answer, from each cause to the first sight of its step, and from
    that to every other reader's."""
    for read in history.reads:
        yield Wait(history.wait(read.began - read.earlier_tries, read.at), read.at, f"a read of {read.name}")
    for query in history.queries:
        yield Wait(history.wait(query.began, query.at), query.at, f"the deferred reply to query {query.serial}")
    for (reader, name), sights in history.sights.items():
        for number, at in [] if reader.startswith(STALLING) else sights:
            if (began := max(sights[0][1], history.outputs[name][number].at)) < at:
                yield Wait(history.wait(began, at), at, f"record {number} of {name} at reader {reader}")
    for key in history.sent.keys() & history.saved_at.keys():
        ended = history.saved_at[key]
        yield Wait(history.wait(history.sent[key].at, ended), ended, f"the acknowledgement of {key}")
    for seen in history.steps():
        if sent := history.sent.get((seen.name, seen.step.origin, seen.step.cause)):
            began = sent.at
        elif cause := history.find(seen.step.origin, seen.step.cause):
            began = cause.at + timer_delay_us(seen, cause) / 1e6
        else:
            continue
        yield Wait(history.wait(began, seen.at), seen.at, f"step {seen.number} of {seen.name} ({seen.step.kind})")


def pauses_are_short(history: History) -> Breaches:
    for wait in sorted((wait for wait in waits(history) if wait.seconds > LONGEST_PAUSE), reverse=True):
        yield f"{wait.what} took {wait.seconds:.2f} s, until {wait.ended:.3f}"
    for key in history.sent.keys() - history.saved_at.keys():
        yield f"{history.sent[key]} was never acknowledged"
    for hidden in history.hidden:
        delays = [history.saved_at[key] - sent.at for key, sent in history.sent.items()
                  if hidden.began < sent.at < hidden.at and key in history.saved_at]
        if (usual := median(delays or [LONGEST_PAUSE])) > USUAL_WAIT:
            yield f"the median acknowledgement took {usual:.2f} s during {hidden}"


def run_is_complete(history: History) -> Breaches:
    """Without this, a record that is empty or cut short would pass."""
    for trouble in history.troubles:
        yield f"at {trouble.at:.3f}: {trouble.text}"
    for late in history.lateness.values():
        if late.process != DRIVER and late.seconds > LONGEST_PAUSE:
            yield f"the clients' process {late.process} stood still for {late.seconds:.2f} s, which could hide a pause"
    if not history.saved_at:
        yield "no input was acknowledged"
    finals = {read.name: read.number for read in history.reads if read.final}
    for name in finals.keys() | history.outputs.keys():
        if finals.get(name) != (last := max(history.outputs.get(name, {}), default=0)):
            yield f"the output of {name} ends at {last}, and its final state at {finals.get(name)}"


RULES: list[Callable[[History], Breaches]] = [
    run_is_complete, one_history, streams_in_order, inputs_exactly_once, saved_inputs_survive, answers_are_true,
    nothing_stale, messages_exactly_once, timers_and_clock, draws_are_fresh, minority_is_silent, pauses_are_short,
    *GUILD_RULES]


def judge(history: History, rules: list[Callable[[History], Breaches]] = RULES) -> dict[str, list[str]]:
    """The first few breaches of each rule that was broken."""
    found = {rule.__name__: list(islice(rule(history), EXAMPLES)) for rule in rules}
    return {rule: breaches for rule, breaches in found.items() if breaches}
