"""Durable consumers, against real clusters that run the tally module."""
import collections

import tandem
from rig import FIRST_PORT, Cluster, ClusterTest, new_folder, take

NAMES = [f"tally/{key}" for key in range(50)]


class Consuming(ClusterTest):
    def add(self, rounds: int) -> None:
        self.client.send_many((name, "Add", {"amount": 1}) for _ in range(rounds) for name in NAMES)

    def assert_complete(self, records: list[tandem.ConsumedRecord], count: int) -> None:
        found = collections.defaultdict(list)
        for record in records:
            self.assertEqual(record, (record.process, record.number, record.type, record.body, record.id, record.reset))
            found[record.process].append((record.number, record.body["total"]))
        self.assertEqual(found, {name: [(number, number) for number in range(1, count + 1)] for name in NAMES})

    def test_each_record_comes_once_through_kills_and_restarts(self) -> None:
        consumer = self.client.consume("all", "tally/")
        self.add(400)
        records = take(consumer, 1000)
        self.cluster.kill(self.own_box())
        self.add(100)
        records += take(consumer, 25_000 - len(records))
        self.cluster.freeze(frozen := self.own_box())
        self.add(100)
        records += take(consumer, 5000)
        self.assert_complete(records, 600)

        consumer.ack(records[9999].id)
        self.cluster.kill(frozen)
        self.cluster.revive()
        self.cluster.black_out()
        self.cluster.start()
        self.assert_complete(records[:10_000] + take(self.connect().consume("all", "tally/"), 20_000), 600)
        self.assert_complete(records[:20_000] + take(self.client.consume("all", after=records[19_999].id), 10_000), 600)

    def test_keeps_only_its_types_and_refuses_mistakes(self) -> None:
        notes = self.client.consume("notes", "tally/", types=["Note"])
        self.client.send_many([("tally/a", "Add", {"amount": 1}), ("tally/a", "Note", {"text": "a"})])
        self.assertEqual(next(notes)[:4], ("tally/a", 2, "Note", {"text": "a"}))
        self.assert_fails("refused", "no such consumer", lambda: next(self.client.consume("missing")))
        self.assert_fails("refused", "prefix", lambda: self.client.consume("other", "taly/"))
        self.assert_fails("refused", "", lambda: self.client.consume("notes", "tally/a"))
        self.assert_fails("refused", "id", lambda: notes.ack("7"))
        self.assert_fails("refused", "id", lambda: next(self.client.consume("notes", after="7")))

    def test_tells_a_reader_that_resumes_behind_the_acknowledgement(self) -> None:
        consumer = self.client.consume("all", "tally/")
        self.client.send_many([("tally/a", "Add", {"amount": 1})] * 4)
        first, second, *_ = take(consumer, 4)
        consumer.ack(second.id)
        for after in (first.id, second.id, None):
            records = take(self.client.consume("all", after=after), 2)
            self.assertEqual([(record.number, record.missed) for record in records],
                             [(3, after == first.id), (4, False)])

    def test_tells_of_a_reset(self) -> None:
        consumer = self.client.consume("all", "tally/")
        self.client.send("tally/a", "Add", {"amount": 1})
        self.cluster.command("backup", "--to", backup := new_folder())
        self.client.send("tally/a", "Add", {"amount": 1})
        last = take(consumer, 2)[-1]

        restored = Cluster(boxes=3, first_port=FIRST_PORT + 32)
        self.addCleanup(restored.stop)
        restored.command("restore", "--from", backup)
        restored.command("release")
        with tandem.Client(restored.file) as client:
            client.send_many([("tally/a", "Add", {"amount": 10})] * 2)
            records = take(client.consume("all", after=last.id), 2)
        self.assertEqual([(record.number, record.reset, record.body["total"]) for record in records],
                         [(2, True, 11), (3, False, 21)])
