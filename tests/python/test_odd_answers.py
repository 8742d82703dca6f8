"""The client against a server of the test's own, for answers that a sound cluster seldom gives."""
import json
import math
import random
import threading
import unittest
from collections.abc import Callable
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import tandem
from rig import PATIENCE, eventually, in_background

EVENTS = (b'event: start\ndata: {"reader":0,"after":0}\n\nevent: era\ndata: {"reader":0,"era":7}\n\n'
          b'data: {"reader":0,"number":3,"record":{"type":"A","body":{"text":"\xc3\xbc"}}}\n\n')


def answer(body: bytes, status: int = 200, headers: bytes = b"") -> bytes:
    return b"HTTP/1.1 %d X\r\nConnection: close\r\n%bContent-Length: %d\r\n\r\n%b" % (status, headers, len(body), body)


def problem(status: int) -> bytes:
    return answer(b'{"detail":"no"}', status, b"Content-Type: application/problem+json\r\n")


class OddAnswers(unittest.TestCase):
    def listen(self, serve: Callable[[bytes], bytes]) -> str:
        histories: list[str | None] = []
        self.histories = histories
        accepted: list[str] = []
        self.accepted = accepted
        versions: list[str | None] = []
        self.versions = versions
        bearers: list[str] = []
        self.bearers = bearers

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                histories.append(self.headers["Tandem-History"])
                accepted.append(self.headers["Accept"])
                bearers.append(self.headers["Authorization"])
                versions.append(self.headers["If-Match"])
                self.wfile.write(serve(self.rfile.read(int(self.headers["Content-Length"] or 0))))

            do_GET = do_PUT = do_POST

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def connect(self, serve: Callable[[bytes], bytes], patience: float = 30, heartbeat: float = 60,
                silence: float = 600) -> tandem.Client:
        client = tandem.Client({"endpoints": [self.listen(serve)], "token": "t"},
                               patience=patience, heartbeat=heartbeat, silence=silence)
        self.addCleanup(client.close)
        return client

    def test_asks_for_its_token_before_each_request_and_again_if_that_fails(self) -> None:
        tokens = ["first", None, "second"]

        def renewed() -> str:
            if (token := tokens.pop(0)) is None:
                raise RuntimeError("the provider is away")
            return token

        endpoint = self.listen(lambda _: answer(b'{"status":"saved"}\n'))
        client = tandem.Client({"endpoints": [endpoint]}, token=renewed, heartbeat=60, silence=600)
        self.addCleanup(client.close)
        client.send("a/b", "Add")
        client.send("a/b", "Add")
        self.assertEqual(self.bearers, ["Bearer first", "Bearer second"])

    def test_asks_a_held_cluster_to_save_its_inputs_only_if_it_is_told_to(self) -> None:
        access = {"endpoints": [self.listen(lambda _: answer(b'{"status":"saved"}\n'))], "token": "t"}
        for wish in (False, True):
            with tandem.Client(access, heartbeat=60, silence=600, even_if_held=wish) as client:
                client.send("a/b", "Add")
        self.assertEqual(["held=saved" in each for each in self.accepted], [False, True])

    def test_spends_no_patience_on_its_tokens_rate(self) -> None:
        lines = [b'{"status":"unknown","taken":false,"over_rate":true}\n'] * 4 + [b'{"status":"saved"}\n']
        self.connect(lambda _: answer(lines.pop(0)), patience=1e-9).send("a/b", "Add")
        self.assertEqual(lines, [])

    def test_leaves_a_silent_zone_in_one_move(self) -> None:
        """The first four boxes that are called on are the zone."""
        zone: list[int] = []
        inputs: list[int] = []
        is_over = threading.Event()

        def serve(box: int, body: bytes) -> bytes:
            if body:
                inputs.append(box)
            zone.append(box)
            if box in list(dict.fromkeys(zone))[:4]:
                is_over.wait()
                return b""
            return answer(b'{"status":"saved"}\n' if body else b"")

        client = tandem.Client({"endpoints": [self.listen(partial(serve, box)) for box in range(9)], "token": "t"},
                               silence=5)
        self.addCleanup(client.close)
        self.addCleanup(is_over.set)
        client.send("a/b", "A", {})
        self.assertEqual(len(inputs), 2)

    def test_shrinks_its_batches_for_a_proxy(self) -> None:
        seen: list[int] = []

        def serve(body: bytes) -> bytes:
            if len(body) > 5000:
                return answer(b"<html>", 413)
            seen.extend(json.loads(line)["body"]["place"] for line in body.splitlines())
            return answer(b'{"status":"saved"}\n' * body.count(b"\n"))

        self.assertEqual(self.connect(serve).send_many(("a/b", "A", {"place": place}) for place in range(500)), 500)
        self.assertEqual(seen, list(range(500)))

    def test_keeps_its_batches_within_the_credit_that_a_box_grants(self) -> None:
        sizes: list[int] = []

        def serve(body: bytes) -> bytes:
            sizes.append(body.count(b"\n"))
            credit = b"Tandem-Credit: 50\r\n" if len(sizes) <= 4 else b""
            return answer(b'{"status":"saved"}\n' * sizes[-1], headers=credit)

        self.assertEqual(self.connect(serve).send_many(("a/b", "A", {}) for _ in range(10_000)), 10_000)
        self.assertLessEqual(max(sizes[1:5]), 50)
        self.assertGreater(max(sizes[5:]), 500)

    def test_each_try_at_making_a_consumer_names_a_version(self) -> None:
        answers = iter([answer(b"", 412, b'ETag: "7"\r\n'), answer(b"", 503), answer(b"", 412, b'ETag: "8"\r\n'),
                        problem(403)])
        with self.assertRaises(tandem.TandemError):
            self.connect(lambda _: next(answers)).consume("billing", "a/")
        self.assertEqual(self.versions, ['"unknown"', '"7"', '"7"', '"8"'])

    def test_deferred_replies_hold_up_no_other_process(self) -> None:
        asked: set[str] = set()
        is_sent = threading.Event()

        def serve(body: bytes) -> bytes:
            line = json.loads(body)
            if line["type"] == "Slow":
                asked.add(line["to"])
                is_sent.wait()
            return answer(json.dumps({"status": "saved", "reply": line["to"]}).encode())

        client = self.connect(serve)
        self.addCleanup(is_sent.set)
        asks = {name: in_background(partial(client.ask, name, "Slow")) for name in (f"a/{key}" for key in range(4))}
        eventually(lambda: len(asked) == len(asks))
        client.send("a/other", "Quick")
        is_sent.set()
        self.assertEqual([ask.result() for ask in asks.values()], list(asks))

    def test_only_an_ask_has_the_box_wait_for_a_deferred_reply(self) -> None:
        client = self.connect(lambda _: answer(b'{"status":"saved"}'))
        client.send("a/b", "A")
        client.ask("a/b", "A")
        lines = "application/x-ndjson;outcomes=final"
        self.assertEqual(self.accepted, [lines + ";replies=immediate", lines])

    def test_an_ask_whose_reply_is_out_of_reach_is_unknown(self) -> None:
        for members in (b'"forgotten":true', b'"reply":' + b"[" * 100_000 + b"]" * 100_000):
            client = self.connect(lambda _: answer(b'{"status":"duplicate",%b}' % members), patience=math.inf)
            error = in_background(partial(client.ask, "a/b", "A")).exception(PATIENCE)
            self.assertEqual(getattr(error, "kind", error), "unknown")

    def test_one_read_gives_all_that_has_arrived(self) -> None:
        events = [b"event: alive\ndata: {}\n\n"] * 20 + [EVENTS, b""]
        chunks = b"".join(b"%x\r\n%b\r\n" % (len(event), event) for event in events)
        client = self.connect(lambda _: b"HTTP/1.1 200 X\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks)
        with client.follow("a/b", 2) as stream:
            self.assertEqual([record.number for record in stream.read(0)], [3])

    def test_repeats_the_highest_history(self) -> None:
        numbers = iter((5, 3, 0))
        client = self.connect(lambda _: answer(b"{}", headers=b"Tandem-History: %d\r\n" % next(numbers)))
        for _ in range(3):
            client.inspect("a/b")
        self.assertEqual(self.histories, [None, "5", "5"])

    def test_takes_an_error_that_is_no_boxs_for_a_lost_connection(self) -> None:
        for status in (301, 400, 401, 403, 404, 410, 502, 504):
            answers = iter([answer(b"no route", status), answer(b'{"state":{}}'),
                            answer(b"", status), answer(EVENTS), problem(404)])
            client = self.connect(lambda _: next(answers))
            self.assertEqual(client.inspect("a/b"), {"state": {}})
            self.assertEqual(next(client.follow("a/b", 2)).number, 3)
            self.assertIsNone(client.inspect("a/b"))

    def test_a_stream_that_flows_again_has_its_usual_waits(self) -> None:
        answers = iter([problem(503)] * 5 + [answer(EVENTS)])
        stream = self.connect(lambda _: next(answers), heartbeat=0.5, silence=5).follow("a/b", 2)
        next(stream)
        assert stream._exchange
        self.assertEqual(stream._exchange._pulse.heartbeat, 0.5)
        self.assertLess(stream._exchange._pulse.silence, 6)

    def test_repeats_the_history_that_a_stream_has_told(self) -> None:
        answers = iter([answer(b"history: 9\n" + EVENTS), answer(b"{}")])
        client = self.connect(lambda _: next(answers))
        next(client.follow("a/b", 2))
        client.inspect("a/b")
        self.assertEqual(self.histories, ["0", "9"])

    def test_gives_up_at_once_on_a_cluster_that_went_back(self) -> None:
        client = self.connect(lambda _: problem(410))
        with self.assertRaises(tandem.TandemError) as raised:
            client.send("a/b", "Add", {})
        self.assertEqual((raised.exception.kind, raised.exception.status, len(self.histories)), ("denied", 410, 1))

    def test_resumes_after_the_last_whole_record(self) -> None:
        requests = []

        def serve(body: bytes) -> bytes:
            requests.append(json.loads(body))
            return answer(EVENTS + b'data: {"reader":0,"number":4,') if len(requests) == 1 else problem(403)

        stream = self.connect(serve).follow("a/b")
        self.assertEqual(next(stream), ("a/b", 3, "A", {"text": "ü"}, 2, False, 7))
        self.assertRaises(tandem.TandemError, next, stream)
        self.assertEqual(requests[1], {"process": "a/b", "after": 3, "era": 7})

    def test_a_scan_without_its_end_is_never_whole(self) -> None:
        client = self.connect(lambda _: answer(b'{"process":"a/b","state":{}}\n'))
        self.assertRaisesRegex(tandem.TandemError, "broke off", lambda: list(client.scan()))

    def test_a_query_without_its_end_is_never_whole(self) -> None:
        client = self.connect(lambda _: answer(b'{"n":1}\n{"end":true,"count":2}\n'), patience=1e-6)
        self.assertRaisesRegex(tandem.TandemError, "broke off", lambda: client.query("select 1"))

    def test_damaged_answers_raise_nothing_but_its_own_error(self) -> None:
        dice = random.Random(1)
        sound = b""

        def serve(_: bytes) -> bytes:
            body = bytearray(sound)
            start = dice.randrange(len(body))
            body[start:start + dice.choice((0, 1, 8, 200))] = dice.choice((b"", b"1", b"[]", b'"', b"\n", b"\xff"))
            whole = answer(bytes(body))
            return whole if dice.random() < 0.8 else whole[dice.randrange(9):dice.randrange(len(whole))]

        client = self.connect(serve, patience=1e-6)
        calls: list[tuple[bytes, Callable[[], object]]] = [
            (b'{"status":"saved","reply":{}}\n', lambda: client.ask("a/b", "A")),
            (b'{"status":"gap","expected":1}\n', lambda: client.send("a/b", "A")),
            (b'{"status":"refused","detail":"no"}\n', lambda: client.send("a/b", "A")),
            (b'{"state":{}}', lambda: client.inspect("a/b")),
            (EVENTS, lambda: client.follow("a/b").read(0)),
            (b'{"n":1}\n{"end":true,"count":1}\n', lambda: client.query("select 1")),
            (b'{"process":"a/b","state":{}}\n{"end":true}\n', lambda: list(client.scan())),
        ]
        for sound, call in calls:
            failures = 0
            for _ in range(300):
                try:
                    call()
                except tandem.TandemError:
                    failures += 1
            self.assertGreater(failures, 0)
