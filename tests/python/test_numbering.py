"""Numbering against a model of a process, over a network that loses answers and delivers old requests late."""
import json
import random
import unittest
from typing import Any

from tandem import TandemError
from tandem._numbering import Answer, Input, Numbering


class Process:
    def __init__(self) -> None:
        self.next: dict[str, int] = {}
        self.applied: list[int] = []

    def take(self, text: bytes) -> Answer:
        line = json.loads(text)
        expected = self.next.get(line["producer"], 1)
        if line["type"] == "Invalid":
            return {"status": "refused", "detail": "invalid"}
        if line["seq"] > expected:
            return {"status": "gap", "expected": expected}
        self.next[line["producer"]] = max(expected, line["seq"] + 1)
        if line["type"] == "Unwelcome":
            return {"status": "refused", "by_handler": True, "detail": "unwelcome"}
        if line["seq"] < expected:
            return {"status": "duplicate"}
        self.applied.append(line["body"])
        return {"status": "saved"}


class Outcomes(dict[int, str]):
    wants_reply = False

    def saved(self, item: Input, reply: Any) -> None:
        assert item.place not in self
        self[item.place] = "saved"

    def failed(self, item: Input, error: TandemError) -> None:
        assert item.place not in self
        self[item.place] = error.kind


class Numbers(unittest.TestCase):
    def play(self, seed: int) -> None:
        dice = random.Random(seed)
        gives_up = seed % 2 == 0
        process, outcomes, numbering = Process(), Outcomes(), Numbering("a/b", "first")
        late: list[list[bytes]] = []
        valid = []
        added = 0
        while added < 60 or numbering.queue:
            for _ in range(dice.randrange(4) if added < 60 else 0):
                kind = dice.choices(("Valid", "Invalid", "Unwelcome"), (15, 3, 2))[0]
                valid += [added] * (kind == "Valid")
                numbering.add(Input(f'"type":"{kind}","body":{added}}}'.encode(), outcomes, added))
                added += 1
            if late and dice.random() < 0.3:
                for line in late.pop(dice.randrange(len(late))):
                    process.take(line)
            if not numbering.queue:
                continue
            lines, _ = numbering.take(dice.randint(1, 6), 1000)
            is_late = [dice.random() < 0.25 for _ in lines] if dice.random() < 0.7 else [True] * len(lines)
            late.append([line for line, held in zip(lines, is_late) if held])
            numbering.settle([{"status": "unknown"} if held else process.take(line)
                              for line, held in zip(lines, is_late)])
            if gives_up and dice.random() < 0.05:
                numbering.give_up(TandemError("unavailable", "out of patience"))
        for line in sum(late, []):
            process.take(line)

        self.assertEqual(len(outcomes), added)
        self.assertEqual(len(set(process.applied)), len(process.applied))
        certain = [place for place in process.applied if outcomes[place] != "unknown"]
        self.assertEqual(certain, sorted(place for place in outcomes if outcomes[place] == "saved"))
        if not gives_up:
            self.assertEqual(process.applied, valid)

    def test_each_input_is_applied_once_and_in_order(self) -> None:
        for seed in range(2000):
            with self.subTest(seed=seed):
                self.play(seed)
