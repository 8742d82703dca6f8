"""Numbering against a model of a process, over a network that loses answers and delivers old requests late."""
import json
import random
import time
import unittest
from typing import Any
from unittest import mock

from tandem import TandemError
from tandem._numbering import Answer, Input, Numbering
from tandem._producer import Producer


class Process:
    """A Fickle input is refused the first time that it is next, and then valid, as if a deploy had come between."""

    def __init__(self) -> None:
        self.lines: dict[str, list[Any]] = {}
        self.refused: set[int] = set()
        self.expired: set[str] = set()
        self.applied: list[int] = []

    def take(self, text: bytes) -> Answer:
        line = json.loads(text)
        kind, used = line.get("type"), self.lines.setdefault(line["producer"], [])
        is_repeat = line["seq"] <= len(used)
        if kind == "Invalid":
            return {"status": "refused", "detail": "invalid"}
        if line["producer"] in self.expired and not is_repeat:
            return {"status": "expired", "now": 0, "forgotten": False}
        if line["seq"] > len(used) + 1:
            return {"status": "gap", "expected": len(used) + 1}
        if is_repeat and used[line["seq"] - 1] != line:
            return {"status": "refused", "reused": True, "detail": "reused"}
        if kind == "Fickle" and line["body"] not in self.refused:
            self.refused.add(line["body"])
            return {"status": "refused", "detail": "not yet"}
        used += [line] * (not is_repeat)
        if kind == "Unwelcome":
            return {"status": "refused", "by_handler": True, "detail": "unwelcome"}
        if kind and not is_repeat:
            self.applied.append(line["body"])
        return {"status": "duplicate" if is_repeat else "saved"}


class Outcomes(dict[int, str]):
    wants_reply = False

    def saved(self, item: Input, reply: Any) -> None:
        assert item.place not in self
        self[item.place] = "saved"

    def failed(self, item: Input, error: TandemError) -> None:
        assert item.place not in self
        self[item.place] = error.kind


class Numbers(unittest.TestCase):
    def play(self, seed: int, expires: bool = False) -> None:
        dice = random.Random(seed)
        gives_up = seed % 2 == 0
        process, outcomes, numbering = Process(), Outcomes(), Numbering("a/b", Producer())
        late: list[list[bytes]] = []
        valid, fickle = [], []
        added = 0
        while added < 60 or numbering.queue:
            for _ in range(dice.randrange(4) if added < 60 else 0):
                kind = dice.choices(("Valid", "Invalid", "Unwelcome", "Fickle"), (15, 3, 2, 2))[0]
                valid += [added] * (kind == "Valid")
                fickle += [added] * (kind == "Fickle")
                numbering.add(Input(f'"type":"{kind}","body":{added}}}'.encode(), outcomes, added))
                added += 1
            if late and dice.random() < 0.3:
                for line in late.pop(dice.randrange(len(late))):
                    process.take(line)
            if expires and dice.random() < 0.1:
                process.expired.update(process.lines)
            if not numbering.queue:
                continue
            lines, _ = numbering.take(dice.randint(1, 6), 1000)
            is_late = [dice.random() < 0.25 for _ in lines] if dice.random() < 0.7 else [True] * len(lines)
            late.append([line for line, held in zip(lines, is_late) if held])
            if dice.random() < 0.1:  # A copy that the client knows nothing of.
                late.append(lines)
            numbering.settle([{"status": "unknown"} if held else process.take(line)
                              for line, held in zip(lines, is_late)])
            if gives_up and dice.random() < 0.05:
                numbering.give_up(TandemError("unavailable", "out of patience"))
        for line in sum(late, []):
            process.take(line)

        self.assertEqual(len(outcomes), added)
        self.assertEqual(process.applied, sorted(set(process.applied)))
        certain = [place for place in process.applied if outcomes[place] != "unknown"]
        self.assertEqual(certain, sorted(place for place in outcomes if outcomes[place] == "saved"))
        if not gives_up:
            self.assertEqual([place for place in process.applied if place not in fickle], valid)
            self.assertNotIn("unknown", outcomes.values())
            self.assertLessEqual(len(process.lines.keys() - process.expired), 1)

    def test_each_input_is_applied_once_and_in_order(self) -> None:
        for seed in range(2000):
            with self.subTest(seed=seed):
                self.play(seed)

    def test_expiring_producers_cost_no_input(self) -> None:
        for seed in range(500):
            with self.subTest(seed=seed):
                self.play(seed, expires=True)

    def test_an_input_whose_blank_is_refused_too_ends_with_its_own_refusal(self) -> None:
        outcomes, numbering = Outcomes(), Numbering("a/b", Producer())
        numbering.add(Input(b'"type":"Valid","body":0}', outcomes, 0))
        for _ in range(2):
            numbering.take(1, 1000)
            self.assertTrue(numbering.settle([{"status": "refused", "detail": "out of the token's reach"}]))
        self.assertEqual(outcomes, {0: "refused"})

    def test_what_the_cluster_has_forgotten_is_neither_saved_nor_refused(self) -> None:
        outcomes, numbering = Outcomes(), Numbering("a/b", Producer())
        stories: list[list[Answer]] = [
            [{"status": "duplicate", "forgotten": True, "perhaps_refused": True}],
            [{"status": "refused", "detail": "not yet"}, {"status": "duplicate", "compared": False, "next": 3}],
            [{"status": "unknown"}, {"status": "duplicate", "compared": False, "next": 4}],
            [{"status": "duplicate", "compared": False, "next": 9}],
        ]
        for place, answers in enumerate(stories):
            numbering.add(Input(b'"type":"Valid","body":0}', outcomes, place))
            for answer in answers:
                numbering.take(1, 1000)
                numbering.settle([answer])
        self.assertEqual(list(outcomes.values()), ["unknown", "unknown", "saved", "unknown"])

    def test_an_input_is_in_doubt_only_if_it_left_long_ago_and_its_numbers_are_gone(self) -> None:
        for is_forgotten in (False, True):
            outcomes, numbering = Outcomes(), Numbering("a/b", Producer())
            for place in range(2):
                with mock.patch("time.time", return_value=time.time() - (1 - place) * 86400):
                    numbering.add(Input(b'"type":"Valid","body":0}', outcomes, place))
                    numbering.settle([{"status": "unknown"} for _ in numbering.take(2, 1000)[0]])
            numbering.settle([{"status": "expired", "now": 0, "forgotten": is_forgotten}] * 2)
            self.assertEqual(outcomes, {0: "unknown"} if is_forgotten else {})
            self.assertEqual(numbering.queue[0].seq, 1)
