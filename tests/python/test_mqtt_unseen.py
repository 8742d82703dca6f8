"""examples/mqtt when an earlier command or reading lies where the bridge does not usually look, or may not."""
import json
import subprocess

from mqtt_rig import BROKER, BridgeTest, commands_had_by, confirm, publish, readings
from rig import PATIENCE, SERVER_PORT, eventually


class Unseen(BridgeTest):
    boxes = 3

    def test_a_command_that_a_logger_took_comes_again_when_the_device_first_confirms(self) -> None:
        self.enrol("+")
        self.switch("a", True)
        eventually(lambda: self.state("outbox/a").get("passed") == 1 and self.backlog() == 0)
        self.bridge.stop()
        self.enrol("a")
        confirm("a", 0)
        self.switch("a", False)
        self.start_bridge()
        device = self.listen("a")
        eventually(lambda: commands_had_by(device))
        self.assertEqual(commands_had_by(device), [True])
        confirm("a", 1)
        eventually(lambda: commands_had_by(device) == [True, False])

    def test_a_new_bridge_begins_with_what_a_dead_one_has_not_delivered(self) -> None:
        self.bridge.stop()
        self.switch("a", True)
        self.start_other_broker(port := SERVER_PORT - 1)
        self.switch("a", False)
        device = self.listen("a", "-p", str(port))
        device.wait_for("false")
        self.assertEqual(commands_had_by(device), [True, False])

    def test_a_bridge_that_may_not_read_an_outbox_does_not_overtake_it(self) -> None:
        self.bridge.stop()
        self.start_bridge("subscribed", "--outbox-after", 0.2)
        self.switch("a", True)
        eventually(lambda: self.state("outbox/a").get("waiting") and self.backlog() == 0)
        self.bridge.stop()
        self.enrol("a")
        self.switch("a", False)
        self.use_token("narrow", "--prefix", "device/")
        self.start_bridge("the token that the bridge needs")
        self.use_token("wide")
        self.start_bridge()
        device = self.listen("a")
        device.wait_for("false")
        self.assertEqual(commands_had_by(device), [True, False])

    def test_readings_that_the_token_may_not_send_stay_at_the_broker(self) -> None:
        self.bridge.stop()
        publish("a", readings(1, 5))
        self.use_token("narrow", "--consumer", "narrow", "--messages", "Switch,ExpectEmpty")
        self.start_bridge("the token that the bridge needs", "--name", "narrow")
        self.use_token("wide")
        self.start_bridge()
        self.has_readings("a", 5)

    def fill_inbox_of_a(self) -> None:
        self.request("PUT", "/v1/consumers/unread", {"prefix": "device/a", "quota_bytes": 1})
        publish("a", readings(1, 1))
        eventually(lambda: (self.client.inspect("device/a") or {}).get("pressed"))
        publish("a", readings(2, 1))
        eventually(lambda: self.state("inbox/a").get("waiting"))

    def test_an_invalid_reading_in_an_inbox_takes_no_other_with_it(self) -> None:
        def serials() -> list[int]:
            return [each["number"] for each in self.state("inbox/a")["waiting"]]
        self.fill_inbox_of_a()
        publish("a", ['{"serial":9,"note":' + "[" * depth + "]" * depth + "}" for depth in range(975, 1000)])
        publish("a", [json.dumps({"serial": 999, "note": 1})])
        eventually(lambda: 999 in serials())
        # It is no part of what the bridge is sending, like one that arrives meanwhile.
        self.client.send("inbox/a", "Keep", {"number": 3, "json": readings(3, 1)[0]})
        self.request("PUT", "/v1/consumers/unread", {"prefix": "device/a", "quota_bytes": 1_000_000})
        eventually(lambda: not {2, 999} & {*serials()})
        publish("a", readings(4, 1))
        self.has_readings("a", 4)

    def test_a_reading_that_fits_no_inbox_holds_up_no_other_device(self) -> None:
        self.fill_inbox_of_a()
        publish("a", [json.dumps({"serial": 3, "note": "x" * 1_100_000})])
        publish("b", readings(1, 5))
        self.bridge.wait_for("too large to wait in an inbox")
        publish("b", readings(6, 5))
        self.has_readings("b", 10)

    def test_a_retained_reading_does_not_bring_back_an_erased_device(self) -> None:
        subprocess.run(["mosquitto_pub", *BROKER, "-r", "-t", "devices/a/readings", "-m", *readings(1, 1)],
                       check=True, timeout=PATIENCE)
        publish("b", readings(1, 1))
        self.has_readings("a", 1)
        self.has_readings("b", 1)
        publish("b", readings(2, 1))  # The bridge acknowledges each turn's readings before it reads on.
        self.has_readings("b", 2)
        self.bridge.stop()
        self.cluster.command("erase", "device/a")
        self.start_bridge()
        publish("b", readings(3, 1))
        self.has_readings("b", 3)
        self.assertIsNone(self.client.inspect("device/a"))


class ByDefault(BridgeTest):
    boxes = 3
    trust = ()

    def test_a_command_that_only_a_logger_has_had_waits_for_its_device_and_is_not_overtaken(self) -> None:
        logger = self.listen("+")
        self.switch("a", True, False)
        self.bridge.wait_for("has never confirmed")
        self.assertEqual(commands_had_by(logger), [True])
        self.assertEqual(self.backlog(), 2)
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True])
        confirm("a", 1)
        eventually(lambda: commands_had_by(device) == [True, False])
        confirm("a", 2)
        eventually(lambda: self.backlog() == 0)
