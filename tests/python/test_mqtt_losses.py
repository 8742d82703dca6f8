"""examples/mqtt with a broker that loses or refuses messages, and with devices that cannot take them."""
import json
import signal
import subprocess

from mqtt_rig import BROKER, BridgeTest, commands_had_by, confirm, publish, readings
from rig import FIRST_PORT, PATIENCE, SERVER_PORT, Cluster, eventually, new_folder


class Losses(BridgeTest):
    boxes = 3

    def restart_broker(self, settings: str = "", how: signal.Signals = signal.SIGTERM) -> None:
        self.broker.stop(how)
        self.configure(settings)
        self.start_broker()

    def test_a_command_that_the_broker_refuses_waits_and_the_log_says_why(self) -> None:
        self.enrol("a")
        rights = new_folder() / "rights"
        rights.write_text("topic read devices/#\n")
        refusals = {f"acl_file {rights}": "bridge is not authorized", "message_size_limit 20": "too large",
                    "allow_anonymous false": "it refuses the bridge", "max_qos 0": "refused a subscription"}
        for setting, words in refusals.items():
            self.restart_broker(setting)
            self.switch("a", True)
            self.bridge.wait_for(words)
        self.restart_broker()
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True] * len(refusals))

    def test_a_broker_that_hangs_up_on_each_refusal_holds_up_no_other_device(self) -> None:
        self.enrol("a")
        self.bridge.stop()
        rights = new_folder() / "rights"
        rights.write_text("topic devices/a/commands\ntopic devices/a/readings\n")
        self.restart_broker(f"acl_file {rights}\nmax_queued_messages 0")
        self.switch("denied", True)
        self.switch("a", True, False)
        self.start_bridge()
        publish("a", readings(1, 5))
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True, False] and self.state("outbox/a").get("passed") == 2)
        self.has_readings("a", 5)

    def test_commands_wait_for_a_first_subscription_and_hold_up_nobody(self) -> None:
        long_key = "k" * 200
        self.restart_broker("max_packet_size 240")
        self.bridge.stop()
        self.start_bridge("subscribed", "--outbox-after", 0.2)
        for key in ("late", long_key, "a"):
            self.switch(key, True, False)
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True, False] and self.backlog() == 0)

        self.bridge.stop()
        self.restart_broker()
        self.start_bridge()
        for key in ("late", long_key):
            self.switch(key, True)
            device = self.listen(key)
            eventually(lambda: commands_had_by(device) == [True, False, True])
        eventually(lambda: self.state("outbox/late")["waiting"] == [])

    def test_a_logger_at_another_broker_takes_no_command_out_of_an_outbox(self) -> None:
        self.enrol("a")
        self.bridge.stop()
        self.restart_broker("message_size_limit 20")
        self.start_bridge("subscribed", "--outbox-after", 0.2)
        other = self.start_other_broker(port := SERVER_PORT - 1)
        self.start(["mosquitto_sub", "-h", "127.0.0.1", "-p", port, "-q", 1, "-i", "logger", "-t", "devices/#"])
        other.wait_for("Sending SUBACK to logger")
        self.switch("a", True)
        eventually(lambda: not any(each["records"] for each in self.request("GET", "/v1/consumers")["consumers"]))

        self.bridge.stop()
        self.switch("a", False)
        eventually(lambda: self.state("outbox/a")["passed"] == 2)
        self.restart_broker()
        self.start_bridge()
        device = self.listen("a")
        device.wait_for("false")
        eventually(lambda: self.state("outbox/a")["waiting"] == [])
        self.assertEqual(commands_had_by(device), [True, False])

    def test_without_outboxes_a_command_is_kept_until_it_would_stop_all_others(self) -> None:
        self.bridge.stop()
        self.use_token("bridge", "--prefix", "device/")
        self.start_bridge("subscribed", "--no-queues", "--outbox-after", 0.2, "--most-waiting", 3)
        self.switch("late", True)
        self.bridge.wait_for("cannot write to outbox/")
        late = self.listen("late")
        eventually(lambda: commands_had_by(late) == [True])

        self.enrol("a")
        self.switch("elsewhere", True, True, True)
        self.bridge.wait_for("dropped command 1 to 'elsewhere'")
        self.switch("a", False)
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [False])
        publish("a", readings(1, 5))
        self.has_readings("a", 5)

    def test_commands_outlast_a_crash_of_the_broker_and_a_full_queue(self) -> None:
        self.enrol("a")
        self.restart_broker("autosave_interval 0\nlog_type all")
        self.switch("a", True)
        self.broker.wait_for("Sending PUBACK to tandem-commands")
        self.restart_broker("max_queued_messages 2", signal.SIGKILL)
        self.switch("a", False, True, False)
        self.bridge.wait_for("queue at the broker is full")
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True, False, True, False])

    def test_a_device_that_confirms_gets_each_command_until_it_has(self) -> None:
        def is_known_to_confirm() -> object:
            confirm("a", 0)  # One from before the bridge has subscribed comes as retained, and makes no outbox.
            return self.state("outbox/a").get("device_confirms")

        eventually(is_known_to_confirm)
        self.bridge.stop()
        self.start_bridge()
        self.enrol("+")  # So the broker has a subscriber for every command.
        logger = self.listen("+")
        self.switch("a", True, False)
        eventually(lambda: logger.log().count('"number": 1') >= 2)
        device = self.listen("a")
        eventually(lambda: commands_had_by(device) == [True])
        self.assertEqual((commands_had_by(logger), self.backlog()), ([True], 2))
        confirm("a", 1)
        eventually(lambda: commands_had_by(device) == [True, False] and self.backlog() == 1)
        confirm("a", 2)
        eventually(lambda: self.backlog() == 0)

    def test_a_pressed_device_holds_up_no_readings_and_loses_none(self) -> None:
        receipts = ["mosquitto_sub", *BROKER, "-c", "-i", "a", "-t", "devices/a/receipts"]
        subprocess.run([*receipts, "-E"], check=True, timeout=PATIENCE)
        device = self.start(receipts)
        self.request("PUT", "/v1/consumers/unread", {"prefix": "device/a", "quota_bytes": 1})
        publish("a", readings(1, 1))
        self.has_readings("a", 1)
        publish("a", readings(2, 2499))  # More than the broker lets the bridge leave unacknowledged.
        publish("b", readings(1, 5))
        self.has_readings("b", 5)
        device.wait_for(json.dumps({"serial": 2500}))
        self.assertLess(self.state("device/a")["readings"], 1000)

        self.bridge.stop()
        self.request("DELETE", "/v1/consumers/unread")
        publish("a", readings(2501, 10))
        self.start_bridge()
        self.has_readings("a", 2510)
        eventually(lambda: self.state("inbox/a")["waiting"] == [])

    def press(self, key: str) -> None:
        """With its first reading. Deleting the consumer `unread` ends it."""
        self.request("PUT", "/v1/consumers/unread", {"prefix": f"device/{key}", "quota_bytes": 1})
        publish(key, readings(1, 1))
        eventually(lambda: (self.client.inspect(f"device/{key}") or {}).get("pressed"))

    def leave_in_inbox(self, key: str, first: int, last: int, port: int) -> None:
        publish(key, readings(first, last - first + 1), port)
        eventually(lambda: any(json.loads(each["json"])["serial"] == last
                               for each in self.state(f"inbox/{key}").get("waiting", [])))

    def test_a_device_that_changes_its_broker_does_not_overtake_its_inbox(self) -> None:
        self.start_other_broker(other_port := SERVER_PORT - 1)
        self.press("a")
        self.leave_in_inbox("a", 2, 5, SERVER_PORT)
        self.bridge.stop()
        self.request("DELETE", "/v1/consumers/unread")
        publish("a", readings(6, 5), other_port)
        self.has_readings("a", 10)
        eventually(lambda: self.state("inbox/a")["waiting"] == [])

    def test_a_device_that_returns_to_its_broker_does_not_overtake_what_the_other_left(self) -> None:
        self.start_other_broker(other_port := SERVER_PORT - 1)
        self.press("a")
        self.leave_in_inbox("a", 2, 5, SERVER_PORT)
        self.leave_in_inbox("a", 6, 10, other_port)
        self.other_bridge.stop()
        self.leave_in_inbox("a", 11, 15, SERVER_PORT)
        self.request("DELETE", "/v1/consumers/unread")
        self.has_readings("a", 15)
        eventually(lambda: self.state("inbox/a")["waiting"] == [])

    def test_a_device_takes_the_commands_of_each_restored_cluster(self) -> None:
        self.cluster.command("backup", "--to", backup := new_folder())
        device = self.listen("a")
        commands = [True, True]
        self.switch("a", *commands)
        eventually(lambda: commands_had_by(device) == commands)
        for first_port in (FIRST_PORT + 16, FIRST_PORT + 32):
            self.bridge.stop()
            self.cluster.stop()
            self.cluster = Cluster(boxes=3, first_port=first_port)
            self.addCleanup(self.cluster.stop)
            self.cluster.command("restore", "--from", backup)
            self.cluster.command("release")
            self.client = self.connect()
            self.start_bridge()
            self.switch("a", False)
            commands.append(False)
            eventually(lambda: commands_had_by(device) == commands)
