"""examples/mqtt through kills, outages and bad messages."""
import signal
import threading
import time
from functools import partial

from mqtt_rig import KEYS, BridgeTest, commands_had_by, publish, readings
from rig import PATIENCE, SERVER_PORT, eventually, in_background


class Bridge(BridgeTest):
    def test_nothing_is_lost_or_repeated_when_a_box_and_the_bridge_are_killed(self) -> None:
        for key in KEYS:
            self.enrol(key)
        devices = {key: self.listen(key) for key in KEYS[1:]}  # The first is offline until the end.
        is_done = threading.Event()
        commands: list[bool] = []

        def report(key: str) -> int:
            count = 0
            while not is_done.is_set():
                publish(key, readings(count + 1, 100))
                count += 100
            return count

        def operate() -> None:
            while not is_done.is_set() or len(commands) < 1500:
                commands.append(len(commands) % 3 == 0)
                self.client.send_many((f"device/{key}", "Switch", {"on": commands[-1]}) for key in KEYS)

        def make_progress() -> None:
            read, switched = self.state("device/b").get("readings", 0), len(commands_had_by(devices["b"]))
            eventually(lambda: self.state("device/b").get("readings", 0) > read + 100)
            eventually(lambda: len(commands_had_by(devices["b"])) > switched + 10)

        reporting = {key: in_background(partial(report, key)) for key in KEYS}
        operating = in_background(operate)
        for box in range(5):  # One of them serves the bridge.
            make_progress()
            self.cluster.kill(f"b{box}")
            make_progress()
            self.bridge.stop()
            self.start_bridge()
            self.cluster.revive()
        is_done.set()
        operating.result(4 * PATIENCE)

        devices["a"] = self.listen("a")
        for key in KEYS:
            self.has_readings(key, reporting[key].result(PATIENCE))
            eventually(lambda: len(commands_had_by(devices[key])) >= len(commands))
            self.assertEqual(commands_had_by(devices[key]), commands)

    def test_a_reading_is_not_acknowledged_before_it_is_saved(self) -> None:
        self.cluster.black_out()
        publish("a", readings(1, 50))
        time.sleep(0.5)  # For the bridge to read them.
        self.bridge.stop()
        self.cluster.start()
        self.start_bridge()
        self.has_readings("a", 50)

    def test_commands_wait_for_a_broker_that_is_away(self) -> None:
        self.enrol("a")
        self.broker.stop(signal.SIGTERM)
        for is_bridge_killed in (True, False):
            self.client.send("device/a", "Switch", {"on": is_bridge_killed})
            self.bridge.wait_for("no broker")
            if is_bridge_killed:
                self.bridge.stop()
                self.start_bridge("no broker")
        self.start_broker()
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True, False])
        publish("a", readings(1, 5))
        self.has_readings("a", 5)

    def test_bad_messages_hold_up_no_others(self) -> None:
        self.enrol("a")
        publish("a", ["{", '{"serial":"x"}', '{"serial":1,"watt_hours":NaN}', "[" * 5000, "null", '{"watt_hours":9}',
                      '{"serial":1,"watt_hours":8,"watt_hours":9}', '{"serial":1,"watt_hours":1e-400}',
                      *readings(1, 3)])
        self.has_readings("a", 3)
        self.client.send("device/#", "Switch", {"on": False})
        self.client.send("device/a", "Switch", {"on": True})
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True])
        eventually(lambda: self.bridge.log().count("dropped") == 8)
        device = self.listen("%/%23")
        eventually(lambda: commands_had_by(device) == [False])
        publish("%/%23", ['{"serial":1,"watt_hours":9007199254740993.0}'])
        eventually(lambda: self.state("device/#").get("total") == 9007199254740993)

        key = "pump\N{NO-BREAK SPACE}7"  # It is not printable, but a topic can hold it.
        self.enrol(key)
        self.client.send(f"device/{key}", "Switch", {"on": True})
        device = self.listen(key)
        eventually(lambda: commands_had_by(device) == [True])

    def test_the_bridge_of_another_broker_takes_no_command_away(self) -> None:
        self.enrol("a")
        self.bridge.stop()
        other = self.start_other_broker(SERVER_PORT - 1)
        for key in ("a", "b"):
            self.client.send(f"device/{key}", "Switch", {"on": True})
            other.wait_for(f"devices/{key}/commands")
        eventually(lambda: self.backlog() == 0)  # That of the other bridge.
        self.start_bridge()
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True])
        eventually(lambda: self.state("outbox/a")["waiting"] == [])
