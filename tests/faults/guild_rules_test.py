"""The guild's rules accept a true story, and reject each lie that could be told in its place."""
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from typing import Any

import record
from checker import judge
from checker_test import Story
from guild_rules import ASK_TIMEOUT_US, PERIOD_US
from history import History
from record import (ARCHIVE, LIVE, Act, Consumed, Erased, Event, Excuse, Published, Queried, Recorder, Reopened,
                    Scanned, Seen)

CHAIR, INSIDER, OUTSIDER, DESK = "chair/0", "member/in", "member/out", "desk/0"
UNTIL = PERIOD_US + 500


def act(kind: str, peer: str = "", serial: int = 0, value: int = 0, now: int = 0, edition: int = 0) -> Act:
    return Act(kind, peer, serial, value, now, edition, 0)


def id_at(place: int, branch: int = 1, checksum: int = 0) -> str:
    return f"{place:024x}{0:019x}{branch:08x}{checksum:024x}"


class GuildRulesTest(unittest.TestCase):
    def setUp(self) -> None:
        story = Story()
        self.sent = story.send("a", 1, sent_to="b")
        self.handled = story.follow("message", self.sent)
        self.walk = story.end()
        self.acts = {
            CHAIR: [act("open", INSIDER), act("move", INSIDER, 1, UNTIL, PERIOD_US), act("count", INSIDER, 1),
                    act("close", "", 1, UNTIL, UNTIL), act("adjourn", now=UNTIL)],
            INSIDER: [act("enrol"), act("hear", CHAIR, 1, now=UNTIL - 1), act("aside", CHAIR, 1)],
            OUTSIDER: [act("enrol")],
            DESK: [act("ask", "", 1), act("answer", "", 1, 77), act("ask", "", 2, edition=5),
                   act("timeout", "", 2, now=ASK_TIMEOUT_US, edition=5), act("late", "", 2, 88, edition=5)],
            "clerk/1": [act("leave"), act("return", "", 1, 77)],
            "clerk/2": [act("leave"), act("return", "", 2, 88)]}
        self.scan = Scanned(99, 98, "a scan", 1, [("a", 1, self.sent.step.digest)], [("a", "b", 1)])
        self.others: dict[str, Event] = {
            "answered": Queried(2, 1, 1, [1, 77]), "table": Published(3, 5, 1), "timed out": Queried(5, 4, 2, [2, 0]),
            "reopened": Reopened(6, id_at(0), id_at(1)), "erased": Erased(7, "vault/0", ["a journal"], [])}

    def readings(self) -> list[list[Consumed]]:
        bodies: list[tuple[str, Act | int]] = [(name, each) for name, acts in self.acts.items() for each in acts]
        bodies += [(seen.name, seen.step.digest) for seen in self.walk if isinstance(seen, Seen)]
        numbers: Counter[str] = Counter()
        first = []
        for place, (name, body) in enumerate(bodies):
            numbers[name] += 1
            first.append(Consumed(0, LIVE, "first", id_at(place), name, numbers[name], body))
        return [first, [each._replace(reader="second") for each in first],
                [each._replace(consumer=ARCHIVE, id=f"x{each.id}") for each in first]]

    def events(self, readings: list[list[Consumed]] | None = None) -> list[Event]:
        consumed = [each for reading in readings or self.readings() for each in reading]
        return [*self.walk, *consumed, self.scan, *self.others.values()]

    def breaks(self, *rules: str, readings: list[list[Consumed]] | None = None) -> None:
        self.assertEqual(set(judge(History(self.events(readings)))), set(rules))

    def change(self, name: str, place: int, **changes: Any) -> None:
        self.acts[name][place] = self.acts[name][place]._replace(**changes)

    def swap(self, name: str, place: int) -> None:
        self.acts[name].insert(place, self.acts[name].pop(place + 1))

    def test_a_true_story(self) -> None:
        self.breaks()

    def test_a_story_survives_its_file(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            recorder = Recorder(Path(folder, "story.record"))
            for event in self.events():
                recorder.add(event)
            self.assertEqual(judge(History(record.load(Path(folder)))), {})

    def test_a_client_that_never_got_through(self) -> None:
        del self.others["reopened"]
        self.breaks("guild_is_complete")

    def test_a_consumer_that_loses_repeats_or_alters_any_record(self) -> None:
        for place in range(len(self.readings()[2])):
            lost, repeated, altered = self.readings(), self.readings(), self.readings()
            del lost[2][place]
            repeated[2].insert(place, repeated[2][place])
            altered[2][place] = altered[2][place]._replace(body=1)
            for readings in (lost, repeated, altered):
                self.breaks("consumers_miss_nothing", readings=readings)

    def test_readers_that_disagree_about_the_order(self) -> None:
        readings = self.readings()
        readings[1].sort(key=lambda each: each.number)
        self.assertIn("consumers_miss_nothing", judge(History(self.events(readings))))

    def test_an_acknowledgement_that_is_forgotten_or_takes_too_much(self) -> None:
        self.others["blackout"] = Excuse(4, 5, most_died=True)
        for first in (id_at(0), id_at(2), id_at(0, branch=2), id_at(2, branch=2)):
            self.others["reopened"] = Reopened(6, id_at(0), first)
            self.breaks("consumers_miss_nothing")

    def test_a_record_has_another_id_only_in_another_branch_after_an_outage(self) -> None:
        readings = self.readings()
        last, place = readings[1][-1]._replace(at=6), len(readings[1]) - 1
        readings[1][-1] = last._replace(id=id_at(place, branch=2))
        self.breaks("consumers_miss_nothing", readings=readings)
        self.others["slow disk"] = Excuse(2, 3)
        self.breaks("consumers_miss_nothing", readings=readings)
        self.others["blackout"] = Excuse(4, 5, most_died=True)
        self.others["reopened"] = Reopened(6, id_at(0), id_at(1, branch=2))
        self.breaks(readings=readings)
        for wrong in (id_at(place, checksum=1), id_at(place + 1, branch=2), id_at(place, branch=2)[:52]):
            readings[1][-1] = last._replace(id=wrong)
            self.breaks("consumers_miss_nothing", readings=readings)

    def test_ids_that_do_not_rise(self) -> None:
        readings = self.readings()
        readings[2][1] = readings[2][1]._replace(id=readings[2][0].id)
        self.breaks("consumers_miss_nothing", readings=readings)

    def test_false_cuts(self) -> None:
        true, handled = self.scan, ("b", 1, self.handled.step.digest)
        lies: list[dict[str, Any]] = [
            {"total": 2}, {"total": 2, "states": true.states * 2}, {"states": [("a", 1, 0)]}, {"mail": []},
            {"mail": true.mail * 2}, {"states": [handled], "mail": []}, {"total": 2, "states": [*true.states, handled]},
            {"began": 200}]
        for lie in lies:
            self.scan = true._replace(**lie)
            self.breaks("cuts_are_consistent")

    def test_a_lost_broadcast(self) -> None:
        del self.acts[INSIDER][1]
        self.breaks("broadcasts_exactly_once")

    def test_a_repeated_broadcast(self) -> None:
        self.acts[INSIDER].insert(1, self.acts[INSIDER][1])
        self.breaks("broadcasts_exactly_once")

    def test_a_broadcast_that_is_overtaken(self) -> None:
        self.swap(INSIDER, 1)
        self.breaks("broadcasts_exactly_once")

    def test_a_broadcast_beyond_its_prefix(self) -> None:
        self.acts[OUTSIDER].append(self.acts[INSIDER][1])
        self.breaks("broadcasts_exactly_once")

    def test_a_broadcast_that_starts_a_process(self) -> None:
        self.change(OUTSIDER, 0, kind="hear")
        self.breaks("broadcasts_exactly_once")

    def test_a_lost_reply_to_a_broadcast(self) -> None:
        del self.acts[CHAIR][2]
        self.breaks("broadcasts_exactly_once")

    def test_a_deadline_that_overtakes_a_message(self) -> None:
        self.swap(CHAIR, 2)
        self.breaks("deadlines_wait_for_mail")
        self.change(INSIDER, 1, now=UNTIL)  # It was not sent in time after all.
        self.breaks()

    def test_an_early_deadline(self) -> None:
        self.change(CHAIR, 3, now=UNTIL - 1)
        self.breaks("deadlines_wait_for_mail")

    def test_a_deadline_that_fires_twice(self) -> None:
        self.acts[CHAIR].append(self.acts[CHAIR][3])
        self.breaks("deadlines_wait_for_mail")

    def test_an_early_period(self) -> None:
        self.change(CHAIR, 1, now=PERIOD_US - 1)
        self.breaks("periods_are_kept")

    def test_a_period_after_its_cancellation(self) -> None:
        self.acts[CHAIR].insert(1, self.acts[CHAIR].pop())
        self.breaks("periods_are_kept")

    def test_periods_that_stop(self) -> None:
        self.change(CHAIR, 4, now=20 * PERIOD_US)
        self.breaks("periods_are_kept")

    def test_an_ask_that_ends_twice(self) -> None:
        self.change(DESK, 4, kind="answer")
        self.breaks("asks_end_once")

    def test_a_lost_late_reply(self) -> None:
        del self.acts[DESK][4]
        self.breaks("asks_end_once")

    def test_an_early_timeout(self) -> None:
        self.change(DESK, 3, now=ASK_TIMEOUT_US - 1)
        self.breaks("asks_end_once")

    def test_a_reply_from_an_errand_that_was_taken_back(self) -> None:
        self.change("clerk/1", 1, value=78)
        self.breaks("asks_end_once")

    def test_a_false_or_missing_deferred_reply(self) -> None:
        for reply in ([1, 0], [2, 77], None):
            self.others["answered"] = Queried(2, 1, 1, reply)
            self.breaks("asks_end_once")

    def test_a_slow_deferred_reply(self) -> None:
        self.others["timed out"] = Queried(10, 4, 2, [2, 0])
        self.breaks("pauses_are_short")

    def test_a_table_that_goes_back(self) -> None:
        self.change(DESK, 4, edition=0)
        self.breaks("tables_never_go_back")

    def test_a_message_from_the_new_table_to_the_old(self) -> None:
        self.change("clerk/2", 0, senders_edition=5)
        self.breaks("tables_never_go_back")

    def test_an_old_table_after_the_new_was_confirmed(self) -> None:
        self.change(DESK, 2, edition=0)
        self.breaks("tables_never_go_back")

    def test_a_table_that_nobody_set(self) -> None:
        self.change(DESK, 4, edition=6)
        self.breaks("tables_never_go_back")
        self.others["unconfirmed"] = Published(9, 6, None)
        self.breaks()

    def test_a_version_that_is_given_twice(self) -> None:
        self.others["again"] = Published(9, 6, 1)
        self.breaks("tables_never_go_back")

    def test_a_trace_of_what_was_erased_or_a_blind_search(self) -> None:
        for lie in (Erased(7, "vault/0", ["a journal"], ["a snapshot"]), Erased(7, "vault/0", [], [])):
            self.others["erased"] = lie
            self.breaks("erased_is_gone")


if __name__ == "__main__":
    unittest.main()
