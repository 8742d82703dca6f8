"""The client against real clusters that run the tally module."""
import itertools
import json
import math
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any
from unittest import mock

import tandem
from rig import FIRST_PORT, PATIENCE, SOURCES, Cluster, ClusterTest, eventually, in_background, new_folder, take
from tandem._text import input_to_json

ONE = {"amount": 1}


@dataclass
class Add:
    amount: int


def totals(records: list[tandem.Record], process: str) -> list[int]:
    return [record.body["total"] for record in records if record.process == process]


class Calls(ClusterTest):
    def test_sends_asks_and_inspects(self) -> None:
        self.assertIsNone(self.client.inspect("tally/a"))
        self.client.send("tally/a", "Add", {"amount": 2 ** 62 + 1})
        self.assertEqual(self.client.ask("tally/a", "Add", Add(2)), {"total": 2 ** 62 + 3})
        for key in ("a/b", "..", "ü ?#%\n\N{LINE SEPARATOR}"):
            self.assertIsNone(self.client.ask(f"tally/{key}", "Note", {"text": key}))
            self.assertEqual(self.state(f"tally/{key}")["note"], key)
            self.assertEqual(next(self.client.follow(f"tally/{key}", 0)).body, {"text": key})
        self.assert_fails("unknown", "parked", lambda: self.client.ask("tally/a", "Add", Add(-1)))
        self.assertEqual(self.client.status()["answered_by"], self.own_box())

    def test_a_clock_that_is_years_behind_costs_no_input(self) -> None:
        with mock.patch("time.time", return_value=1000.0):
            self.client._start()
        expired = self.client.producer
        self.assertEqual(self.client.ask("tally/late", "Add", ONE), {"total": 1})
        self.assertNotEqual(self.client.producer, expired)

    def test_an_integer_field_refuses_a_float_that_prints_as_another_number(self) -> None:
        for amount in (2.0 ** 60, -(2.0 ** 60), 1799395870123 * 1e6):
            self.assert_fails("refused", "send an int", lambda: self.client.send("tally/a", "Add", {"amount": amount}))
        self.assertEqual(self.client.ask("tally/a", "Add", {"amount": 1.5e18}), {"total": 15 * 10 ** 17})

    def test_a_floating_point_field_gets_such_a_float_unchanged_and_text_stays_text(self) -> None:
        like_one = repr(2.0 ** 60)
        body = {like_one: ["\\", like_one, f'"{like_one}', *((-2.0) ** power for power in range(-70, 700))]}
        self.assertEqual(json.loads(input_to_json(body)), body)

    def test_refuses_mistakes_and_carries_on(self) -> None:
        client = self.client
        self.assert_fails("refused", "amount", lambda: client.send("tally/a", "Add", {"amount": "x"}))
        self.assert_fails("refused", "Ad", lambda: client.send("tally/a", "Ad", ONE))
        self.assert_fails("refused", "TYPE/KEY", lambda: client.send("tally", "Add", ONE))
        for value in (math.nan, {1}, b"x", "\ud800"):
            self.assert_fails("refused", "JSON", lambda: client.send("tally/a", "Note", {"text": value}))
        for size in (2_000_000, 20_000_000):
            self.assert_fails("refused", "", lambda: client.send("tally/a", "Note", {"text": "x" * size}))
        self.assert_fails("refused", "whole numbers", lambda: client.follow("tally/a", -1))
        self.assertEqual(client.ask("tally/a", "Add", ONE), {"total": 1})

        self.assert_fails("denied", "", lambda: self.connect(token="wrong").send("tally/a", "Add", ONE))
        reader = self.connect(token=self.cluster.token("b", "--prefix", "tally/b"))
        self.assert_fails("denied", "", lambda: reader.send("tally/b", "Note", {"text": "x" * 900_000}))
        sender = self.connect(token=self.cluster.token("c", "--role", "send", "--prefix", "tally/c"))
        self.assert_fails("denied", "tally/c", lambda: sender.send_many([("tally/a", "Add", ONE)], print))
        self.assert_fails("denied", "tally/a", lambda: reader.follow("tally/a"))
        self.assert_fails("denied", "tally/a", lambda: next(reader.follow("tally/a", 0)))
        self.assert_fails("refused", "cluster.json", lambda: tandem.Client(new_folder() / "missing"))
        self.assert_fails("refused", "http://", lambda: tandem.Client({"endpoints": ["b0:1"], "token": "t"}))

    def test_send_many_says_which_inputs_failed(self) -> None:
        inputs = [("tally/a", "Add", {"amount": "x" if place % 100 == 7 else 1}) for place in range(1000)]
        refused: list[int] = []
        self.assertEqual(self.client.send_many(inputs, lambda place, _: refused.append(place)), 990)
        self.assertEqual(sorted(refused), list(range(7, 1000, 100)))

        with self.assertRaises(tandem.SendManyError) as caught:
            self.connect(window=50).send_many(inputs)
        error = pickle.loads(pickle.dumps(caught.exception))
        self.assertEqual((error.kind, list(error.failures)), ("refused", [7]))
        self.assertLess(error.taken, 100)
        total = 990 + error.taken - 1
        self.assertEqual(self.state("tally/a")["total"], total)

        def breaking() -> Iterator[tuple[str, str, Any]]:
            yield "tally/a", "Add", ONE
            eventually(lambda: self.state("tally/a")["total"] == total + 1)  # It does not wait for a full batch.
            yield "tally/a", "Add", ONE
            raise KeyError

        self.assertRaises(KeyError, self.client.send_many, breaking())
        self.assertEqual(self.state("tally/a")["total"], total + 2)

    def test_threads_each_get_their_own_reply(self) -> None:
        askers = [in_background(lambda: [self.client.ask("tally/a", "Add", ONE)["total"] for _ in range(50)])
                  for _ in range(8)]
        self.assertEqual(sorted(sum((asker.result(PATIENCE) for asker in askers), [])), list(range(1, 401)))

    def test_children_of_a_fork_start_afresh(self) -> None:
        stream = self.client.follow("tally/a")
        is_done = threading.Event()
        inputs = itertools.takewhile(lambda _: not is_done.is_set(), itertools.repeat(("tally/b", "Add", ONE)))
        busy = in_background(lambda: self.client.send_many(inputs))
        self.client.send("tally/a", "Add", ONE)
        producer = self.client.producer

        def child() -> None:
            self.assert_fails("refused", "fork", lambda: next(stream))
            stream.close()
            self.assertNotEqual(self.client.producer, producer)
            self.client.send_many([("tally/a", "Add", ONE)] * 100)
            self.client.close()

        children = [multiprocessing.get_context("fork").Process(target=child, daemon=True) for _ in range(8)]
        for process in children:
            process.start()
        for process in children:
            process.join(PATIENCE)
            self.assertEqual(process.exitcode, 0)
        is_done.set()
        self.assertEqual(busy.result(PATIENCE), self.state("tally/b")["total"])
        self.assertEqual(self.client.ask("tally/a", "Add", ONE), {"total": 802})
        self.assertEqual(totals(take(stream, 802), "tally/a"), list(range(1, 803)))

    def test_a_stream_starts_now_times_out_and_closes(self) -> None:
        self.client.send("tally/a", "Add", ONE)
        stream, other = self.client.follow("tally/a"), self.client.follow("tally/b")
        self.assertEqual(stream.read(timeout=0.05), [])
        self.client.send("tally/a", "Add", ONE)
        self.assertEqual(next(stream)[:6], ("tally/a", 2, "Total", {"total": 2}, 0, False))
        for reading, end in ((stream, stream.close), (other, self.client.close)):
            rest = in_background(lambda: list(reading))
            time.sleep(0.05)
            end()
            self.assertEqual(rest.result(PATIENCE), [])
        self.assert_fails("unavailable", "closed", lambda: self.client.send("tally/a", "Add", ONE))

    def test_goes_on_after_the_cluster_forgets_its_numbers(self) -> None:
        self.client.send_many([("tally/a", "Add", ONE)] * 3)
        token = json.loads(self.cluster.file.read_text())["token"]
        subprocess.run(["curl", "-sf", "-X", "DELETE", "-H", f"Authorization: Bearer {token}",
                        f"{self.client.endpoint}/v1/producers/{self.client.producer}"], check=True, capture_output=True)
        self.assertEqual(self.client.ask("tally/a", "Add", ONE), {"total": 4})


class Faults(ClusterTest):
    def test_each_input_and_record_counts_once_through_kills(self) -> None:
        names = [f"tally/{key}" for key in range(40)]
        stream = self.client.follow_many(names)
        is_done = threading.Event()
        sent = dict.fromkeys(names, 0)

        def inputs() -> Iterator[tuple[str, str, Any]]:
            for turn, name in enumerate(itertools.cycle(names)):
                if is_done.is_set():
                    return
                if turn % 997 == 0:
                    yield name, "Add", {"amount": "invalid"}
                if turn % 100 == 0:
                    time.sleep(0.005)
                sent[name] += 1
                yield name, "Add", {"amount": sent[name]}

        def ask() -> list[int]:
            replies = []
            while not is_done.is_set():
                replies.append(self.client.ask("tally/asked", "Add", ONE)["total"])
            return replies

        sending = in_background(lambda: self.client.send_many(inputs(), lambda *_: None))
        asking = in_background(ask)
        records = take(stream, 2000)
        for _ in range(2):
            self.cluster.kill(killed := self.own_box())
            records += take(stream, 2000)
            eventually(lambda: self.own_box() != killed)
            self.cluster.freeze(frozen := self.own_box())
            before = sum(sent.values())
            records += take(stream, before + 2000 - len(records))
            self.cluster.kill(frozen)
            self.cluster.revive()
        is_done.set()
        self.assertEqual(sending.result(PATIENCE), sum(sent.values()))
        records += take(stream, sum(sent.values()) - len(records))
        for name in names:
            self.assertEqual(totals(records, name), list(itertools.accumulate(range(1, sent[name] + 1))))
        replies = asking.result(PATIENCE)
        self.assertEqual(replies, list(range(1, self.state("tally/asked")["total"] + 1)))

    def test_leaves_a_silent_box_without_waiting_for_a_deadline(self) -> None:
        self.client = self.connect(silence=math.inf)
        stream = self.client.follow("tally/a")
        self.cluster.freeze(first := self.own_box())
        in_background(lambda: self.client.send("tally/a", "Add", ONE)).result(PATIENCE)
        self.assertEqual(in_background(lambda: next(stream)).result(PATIENCE).number, 1)
        self.assertNotEqual(self.own_box(), first)

    def test_says_what_may_have_been_applied_in_an_outage(self) -> None:
        hasty = self.connect(patience=0.5, silence=0.2)
        stream = self.client.follow("tally/a")
        hasty.send("tally/a", "Add", ONE)
        self.assertEqual(next(stream).number, 1)
        for box in range(5):
            self.cluster.freeze(f"b{box}")
        self.assert_fails("unknown", "may or may not", lambda: hasty.send("tally/a", "Add", {"amount": 10}))
        self.assert_fails("unavailable", "silent", lambda: hasty.inspect("tally/a"))
        self.cluster.black_out()
        self.assert_fails("unavailable", "refused", lambda: hasty.send("tally/a", "Add", {"amount": 100}))
        self.assertEqual(stream.read(0.5), [])
        patient = in_background(lambda: dict(self.connect(patience=math.inf).ask("tally/a", "Add", {"amount": 1000})))
        self.cluster.start()
        self.assertEqual(patient.result(PATIENCE), {"total": 1001})
        self.assertEqual(hasty.ask("tally/a", "Add", ONE), {"total": 1002})
        self.assertEqual(totals(take(stream, 2), "tally/a"), [1001, 1002])

    def test_an_interrupt_upsets_no_numbers(self) -> None:
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGALRM)).start()
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        counter = itertools.count(1)
        with self.assertRaises(KeyboardInterrupt):
            self.client.send_many(("tally/a", "Add", ONE) for _ in counter)
        self.assertIn(next(counter) - self.client.ask("tally/a", "Add", ONE)["total"], (0, 1))

    def test_tells_a_reader_of_a_reset(self) -> None:
        self.client.send_many([("tally/a", "Add", ONE)] * 2)
        self.cluster.command("backup", "--to", backup := new_folder())
        self.client.send_many([("tally/a", "Add", ONE)] * 2)
        _, backed_up, _, last = take(self.client.follow("tally/a", 0), 4)
        # If the shard has had a new primary since the backup, that cannot tell where the reader's era began.
        kept = 2 if last.era == backed_up.era else 0

        restored = Cluster(boxes=3, first_port=FIRST_PORT + 32)
        self.addCleanup(restored.stop)
        restored.command("restore", "--from", backup)
        restored.command("release")
        with tandem.Client(restored.file) as client:
            client.send_many([("tally/a", "Add", {"amount": 10})] * 3)
            records = take(client.follow("tally/a", last.number, last.era), 5 - kept)
            self.assertEqual([(record.number, record.reset, record.missed, record.body["total"]) for record in records],
                             [(number, number == kept + 1, 0, total)
                              for number, total in enumerate([1, 2, 12, 22, 32], 1) if number > kept])
            self.assertFalse(next(client.follow("tally/a", records[0].number, records[0].era)).reset)


class Https(ClusterTest):
    address = "127.2"  # Loopback to the resolver, but a host name to Tandem, which therefore serves over TLS.

    def test_checks_the_certificate_and_leaves_a_silent_box(self) -> None:
        self.assertTrue(self.client.endpoint.startswith("https:"))
        stream = self.client.follow("tally/a")
        text = "x" * 900_000
        self.client.send("tally/a", "Note", {"text": text})
        self.cluster.freeze(self.own_box())
        self.assertEqual(self.client.send_many([("tally/a", "Add", ONE)] * 5000), 5000)
        records = take(stream, 5001)
        self.assertEqual((records[0].body, records[-1].body), ({"text": text}, {"total": 5000}))

        untrusting = tandem.Client(json.loads(self.cluster.file.read_text()) | {"ca": None}, patience=0.1)
        with self.assertRaisesRegex(tandem.TandemError, "certificate verify failed|silent"):
            untrusting.send("tally/a", "Add", ONE)
        self.assertEqual(self.state("tally/a")["total"], 5000)


class Manual(ClusterTest):
    def test_its_program_runs_on_the_grid(self) -> None:
        program = (SOURCES / "docs/python.md").read_text().split("```python\n")[1].split("```")[0]
        printed = subprocess.check_output([sys.executable, "-c", program, self.cluster.file], text=True,
                                          timeout=PATIENCE)
        self.assertRegex(printed, r"^30000 Wh\n\d+ kW\nmeter/17 30000\n$")


class Keys(ClusterTest):
    def test_a_program_that_restarts_is_exact_and_gets_its_first_outcomes(self) -> None:
        for _run in range(2):
            with self.connect() as client:
                client.send("tally/a", "Add", {"amount": 5}, key="one")
                self.assertEqual(client.ask("tally/a", "Add", {"amount": 2}, key='"two" é\n'), {"total": 7})
                self.assertEqual(client.send_many(("tally/b", "Add", ONE, f"row {row}") for row in range(5000)), 5000)
        self.assertEqual([self.state(name)["total"] for name in ("tally/a", "tally/b")], [7, 5000])

    def test_a_refusal_leaves_the_key_free_and_a_used_key_takes_no_other_input(self) -> None:
        self.assert_fails("refused", "amount", lambda: self.client.send("tally/a", "Add", {"amount": "x"}, key="k"))
        self.assert_fails("refused", "key", lambda: self.client.send("tally/a", "Add", ONE, key=""))
        self.client.send("tally/a", "Add", ONE, key="k")
        self.assert_fails("refused", "already used", lambda: self.client.send("tally/a", "Add", Add(2), key="k"))
        self.cluster.command("send", "tally/a", "Add", '{"amount":1}', "--key", "k")
        self.assertEqual(self.client.ask("tally/a", "Add", ONE), {"total": 2})

    def test_inputs_with_and_without_keys_keep_their_order_while_the_box_dies(self) -> None:
        records = self.connect().follow("tally/a", 0)

        def notes() -> Iterator[tuple[str, str, Any, str | None]]:
            for number in range(900):
                if number == 600:
                    self.cluster.kill(self.own_box())
                yield "tally/a", "Note", {"text": str(number)}, str(number) if number % 30 < 20 else None

        self.assertEqual(self.connect(window=100).send_many(itertools.islice(notes(), 1)), 1)
        self.client = self.connect(window=100)
        self.assertEqual(self.client.send_many(notes()), 900)
        self.assertEqual([int(record.body["text"]) for record in take(records, 900)], list(range(900)))
