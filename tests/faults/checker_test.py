"""The checker accepts a true story, and rejects each lie that could be told in its place."""
import tempfile
import unittest
from pathlib import Path
from typing import Any, TypeVar

import record
from checker import judge
from history import IDLE_DELAY_US, History, next_digest
from record import (Answered, Audited, Cut, Event, Excuse, Gap, Hidden, Late, Read, Recorder, Reused, Seen,
                    Sent, Step, Trouble)

Kind = TypeVar("Kind")


class Story:
    """Plays the cluster's part. Digests always chain, so a lie told through these methods is a consistent one."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.at = 100.0
        self.now = 0
        self.latest: dict[str, Seen] = {}

    def tick(self) -> float:
        self.at += 0.001
        return self.at

    def step(self, name: str, kind: str, origin: str, cause: int, proof: int, **changes: Any) -> Seen:
        self.now += IDLE_DELAY_US
        before = self.latest.get(name)
        step = Step(kind, origin, cause, proof, self.now, len(self.events), 0, "", 0)._replace(**changes)
        step = step._replace(digest=next_digest(before.step.digest if before else 0, step))
        self.latest[name] = Seen(self.tick(), 0, "reader", name, before.number + 1 if before else 1, step)
        self.events.append(self.latest[name])
        return self.latest[name]

    def apply(self, name: str, seq: int, **changes: Any) -> Seen:
        return self.step(name, "input", "p", seq, 7, **changes)

    def send(self, name: str, seq: int, delay: float = 0, **changes: Any) -> Seen:
        self.events.append(Sent(began := self.tick(), name, "p", seq, 7))
        self.at += delay
        seen = self.apply(name, seq, **changes)
        self.events.append(Answered(self.tick(), began, 0, name, "p", seq, "saved", [seen.number, seen.step.digest]))
        return seen

    def follow(self, kind: str, cause: Seen, **changes: Any) -> Seen:
        name = cause.step.sent_to if kind == "message" else cause.name
        return self.step(name, kind, cause.name, cause.number, cause.step.digest, **changes)

    def read(self, seen: Seen, final: bool = False) -> None:
        began = self.tick()
        self.events.append(Read(self.tick(), began, 0, seen.name, seen.number, seen.step.digest, final))

    def last(self, kind: type[Kind]) -> Kind:
        return next(event for event in reversed(self.events) if isinstance(event, kind))

    def replace(self, old: Event, new: Event) -> None:
        self.events[self.events.index(old)] = new

    def end(self) -> list[Event]:
        for seen in list(self.latest.values()):
            self.read(self.follow("idle", seen), final=True)
        return self.events


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.story = story = Story()
        self.first = story.send("a", 1, sent_to="b")
        story.follow("timer", story.follow("message", self.first, timer_us=1000))
        story.read(story.send("a", 2))

    def breaks(self, *rules: str) -> None:
        self.assertEqual(set(judge(History(self.story.end()))), set(rules))

    def test_a_true_story(self) -> None:
        self.breaks()

    def test_a_story_survives_its_file(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            recorder = Recorder(Path(folder, "story.record"))
            for event in self.story.end():
                recorder.add(event)
            self.assertEqual(list(record.load(Path(folder))), self.story.events)

    def test_an_empty_record(self) -> None:
        self.assertEqual(set(judge(History([]))), {"run_is_complete"})

    def test_a_record_that_is_cut_short(self) -> None:
        self.assertIn("run_is_complete", judge(History(self.story.end()[:-1])))

    def test_the_drivers_trouble(self) -> None:
        self.story.events.append(Trouble(0, "a host crashed"))
        self.breaks("run_is_complete")

    def test_a_contradicted_record(self) -> None:
        self.story.events.append(self.first._replace(reader="other", step=self.first.step._replace(draw=99)))
        self.breaks("one_history")

    def test_an_output_that_goes_on_from_another_past(self) -> None:
        latest = self.story.latest["a"]
        self.story.latest["a"] = latest._replace(step=latest.step._replace(digest=1))
        self.story.send("a", 3)
        self.breaks("one_history")

    def test_a_message_from_a_step_that_was_taken_back(self) -> None:
        self.story.step("b", "message", "a", self.story.send("a", 3, sent_to="b").number, proof=1)
        self.breaks("one_history")

    def test_a_repeated_record(self) -> None:
        self.story.events.append(self.story.latest["a"])
        self.breaks("streams_in_order")

    def test_a_skipped_record(self) -> None:
        self.story.events.append(self.story.latest["a"]._replace(reader="other"))
        self.breaks("streams_in_order")

    def test_a_gap_over_recent_records(self) -> None:
        self.story.events.append(Gap(self.story.at, "other", "a", 1, 1))
        self.breaks("streams_in_order")

    def test_a_gap_over_old_records_is_allowed(self) -> None:
        for seq in range(3, 1300):
            self.story.send("a", seq)
        self.story.events.append(Gap(self.story.at, "other", "a", 1, 2))
        self.breaks()

    def test_an_input_applied_twice(self) -> None:
        self.story.apply("a", 2)
        self.assertIn("inputs_exactly_once", judge(History(self.story.end())))

    def test_inputs_out_of_order(self) -> None:
        self.story.send("a", 4)
        self.story.send("a", 3)
        self.breaks("inputs_exactly_once")

    def test_an_input_that_nobody_sent(self) -> None:
        self.story.apply("a", 3)
        self.breaks("inputs_exactly_once")

    def test_a_lost_input(self) -> None:
        at = self.story.tick()
        self.story.events += [Sent(at, "a", "p", 3, 7), Answered(at, at, 0, "a", "p", 3, "saved", [3, 1])]
        self.breaks("saved_inputs_survive", "answers_are_true")

    def test_false_answers(self) -> None:
        answer = self.story.last(Answered)._replace(began=self.story.tick(), at=self.story.tick())
        events = self.story.end()
        for lie in [answer._replace(mark=[2, 1]), answer._replace(mark=None), answer._replace(status="refused"),
                    answer._replace(status="gap", expected=2), answer._replace(status="gap", expected=4)]:
            with self.subTest(lie):
                self.assertEqual(set(judge(History([*events, lie]))), {"answers_are_true"})

    def test_a_stale_read(self) -> None:
        self.story.read(self.first)
        self.breaks("nothing_stale")

    def test_a_read_of_a_state_that_never_was(self) -> None:
        self.story.replace(read := self.story.last(Read), read._replace(digest=1))
        self.breaks("nothing_stale")

    def test_a_lost_message(self) -> None:
        self.story.send("a", 3, sent_to="b")
        self.breaks("messages_exactly_once")

    def test_a_doubled_message(self) -> None:
        self.story.follow("message", self.first)
        self.breaks("messages_exactly_once")

    def test_messages_out_of_order(self) -> None:
        for cause in reversed([self.story.send("a", seq, sent_to="b") for seq in (3, 4)]):
            self.story.follow("message", cause)
        self.breaks("messages_exactly_once")

    def test_a_sink_that_is_short(self) -> None:
        self.story.events.append(Audited(drops_sent=5, words_sent=0, drops=4, words=0, flaws=0))
        self.breaks("messages_exactly_once")

    def test_a_lost_timer(self) -> None:
        self.story.send("a", 3, timer_us=1000)
        self.breaks("timers_and_clock")

    def test_a_timer_that_fires_twice(self) -> None:
        cause = self.story.send("a", 3, timer_us=1000)
        for _ in range(2):
            self.story.follow("timer", cause)
        self.breaks("timers_and_clock")

    def test_an_early_timer(self) -> None:
        self.story.follow("timer", self.story.send("a", 3, timer_us=IDLE_DELAY_US + 1))
        self.breaks("timers_and_clock")

    def test_a_cancelled_timer_that_fires(self) -> None:
        self.story.follow("idle", self.first)
        self.breaks("timers_and_clock")

    def test_a_clock_that_goes_back(self) -> None:
        self.story.send("a", 3, now=1)
        self.breaks("timers_and_clock")

    def test_a_repeated_draw(self) -> None:
        self.story.send("a", 3, draw=self.first.step.draw)
        self.breaks("draws_are_fresh")

    def test_a_minority_that_serves(self) -> None:
        self.story.events.append(Cut(self.story.tick(), self.story.at + 1, [0, 1]))
        self.story.send("a", 3)
        self.breaks("minority_is_silent")

    def test_a_majority_may_serve(self) -> None:
        self.story.events.append(Cut(self.story.tick(), self.story.at + 1, [3, 4]))
        self.story.send("a", 3)
        self.breaks()

    def test_a_number_that_is_used_for_two_inputs(self) -> None:
        self.story.events += [Reused(self.story.tick(), "a", "p", 2, status) for status in (422, 200)]
        self.breaks("answers_are_true")

    def test_an_input_that_is_never_acknowledged(self) -> None:
        self.story.events.append(Sent(self.story.tick(), "a", "p", 3, 7))
        self.breaks("pauses_are_short")

    def test_a_pause_just_within_the_limit(self) -> None:
        self.story.send("a", 3, delay=4.9)
        self.breaks()

    def test_a_pause_just_beyond_the_limit(self) -> None:
        self.story.send("a", 3, delay=5.1)
        self.breaks("pauses_are_short")

    def test_a_late_client_excuses_no_pause(self) -> None:
        self.story.send("a", 3, delay=5.1)
        self.story.events.append(Late(self.story.at, "walk", 5.0))
        self.breaks("pauses_are_short")

    def test_clients_that_stood_still_with_nothing_under_way(self) -> None:
        self.story.events.append(Late(self.story.at, "walk", 5.1))
        self.breaks("run_is_complete")

    def test_a_slow_box_that_is_not_hidden(self) -> None:
        began = self.story.tick()
        self.story.send("a", 3, delay=0.3)
        self.story.events.append(Hidden(began, self.story.tick()))
        self.breaks("pauses_are_short")

    def test_a_read_that_took_many_tries(self) -> None:
        read = self.story.last(Read)
        self.story.replace(read, read._replace(earlier_tries=5.1))
        self.breaks("pauses_are_short")

    def test_a_late_message(self) -> None:
        cause = self.story.send("a", 3, sent_to="b")
        self.story.at += 5.1
        self.story.follow("message", cause)
        self.breaks("pauses_are_short")

    def test_a_reader_that_is_left_behind(self) -> None:
        second = self.story.latest["a"]
        self.story.events += [self.first._replace(reader="other"), second._replace(reader="other", at=second.at + 5.1)]
        self.breaks("pauses_are_short")

    def test_an_excuse_covers_only_its_own_time(self) -> None:
        self.story.events.append(Excuse(self.story.at + 1, self.story.at + 20))
        self.story.send("a", 3, delay=20)
        self.assertNotIn("acknowledgement", str(judge(History(self.story.events))))
        self.story.events.append(Excuse(self.story.at + 1, self.story.at + 14))
        self.story.send("a", 4, delay=20)
        self.assertIn("acknowledgement", str(judge(History(self.story.events))))


if __name__ == "__main__":
    unittest.main()
