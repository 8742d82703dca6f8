"""A real Mosquitto and the bridge of examples/mqtt, with Mosquitto's own clients as the devices."""
import json
import subprocess
import sys
from pathlib import Path

from rig import PATIENCE, SERVER_PORT, SOURCES, ClusterTest, Program, eventually, new_folder

EXAMPLE = SOURCES / "examples/mqtt"
BROKER = ["-h", "127.0.0.1", "-p", str(SERVER_PORT), "-q", "1"]
KEYS = ["a", "b", "c"]


def publish(key: str, payloads: list[str], port: int = SERVER_PORT) -> None:
    subprocess.run(["mosquitto_pub", *BROKER, "-p", str(port), "-t", f"devices/{key}/readings", "-l"],
                   input="\n".join(payloads) + "\n", text=True, check=True, timeout=PATIENCE)


def confirm(key: str, number: int, port: int = SERVER_PORT) -> None:
    subprocess.run(["mosquitto_pub", *BROKER, "-p", str(port), "-r", "-t", f"devices/{key}/confirmations",
                    "-m", json.dumps({"number": number})], check=True, timeout=PATIENCE)


def readings(first: int, count: int) -> list[str]:
    return [json.dumps({"serial": serial, "watt_hours": serial}) for serial in range(first, first + count)]


def commands_had_by(device: Program) -> list[bool]:
    """As a device does, it drops a command whose number is not above the last."""
    had: list[bool] = []
    last = 0
    for line in device.log().split("\n")[:-1]:
        command = json.loads(line)
        if command["number"] > last:
            last = command["number"]
            had.append(command["body"]["on"])
    return had


class BridgeTest(ClusterTest):
    access: Path | None = None
    trust: tuple[str, ...] = ("--trust-broker",)  # Most devices here are mosquitto_sub, which confirms nothing.

    def setUp(self) -> None:
        super().setUp()
        self.config = new_folder() / "mosquitto.conf"
        self.configure()
        self.start_broker()
        self.start_bridge()

    def configure(self, settings: str = "") -> None:
        # With `user root`, it stays whoever started it, and so can write to the folder.
        self.config.write_text(f"listener {SERVER_PORT} 127.0.0.1\nallow_anonymous true\nuser root\n"
                               f"persistence_location {self.config.parent}/\n"
                               + (EXAMPLE / "mosquitto.conf").read_text() + settings + "\n")

    def start_broker(self) -> None:
        self.broker = self.start(["/usr/sbin/mosquitto", "-c", self.config])
        self.broker.wait_for(" running")

    def start_bridge(self, until: str = "subscribed", *options: object) -> None:
        self.bridge = self.start([sys.executable, EXAMPLE / "bridge.py", self.access or self.cluster.file,
                                  "--port", SERVER_PORT, *self.trust, *options])
        self.bridge.wait_for(until)

    def start_other_broker(self, port: int) -> Program:
        """With a bridge of its own."""
        config = new_folder() / "other.conf"
        config.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\nuser root\nlog_type all\nsys_interval 1\n")
        other = self.start(["/usr/sbin/mosquitto", "-c", config])
        self.other_bridge = self.start([sys.executable, EXAMPLE / "bridge.py", self.cluster.file, "--port", port,
                                        *self.trust, "--outbox-after", 0.2])
        self.other_bridge.wait_for("subscribed")
        return other

    def use_token(self, name: str, *limits: str) -> None:
        """For the bridges that start from now on."""
        access = json.loads(self.cluster.file.read_text())
        access["token"] = self.cluster.command("token", "create", name, "--role", "send", *limits).split()[0]
        self.access = new_folder() / "cluster.json"
        self.access.write_text(json.dumps(access))

    def switch(self, key: str, *commands: bool) -> None:
        self.client.send_many((f"device/{key}", "Switch", {"on": on}) for on in commands)

    def listen(self, key: str, *more: str) -> Program:
        return self.start(["mosquitto_sub", *BROKER, "-c", "-i", key, "-t", f"devices/{key}/commands", *more])

    def enrol(self, key: str) -> None:
        self.assertEqual(self.listen(key, "-E").process.wait(PATIENCE), 0)

    def has_readings(self, key: str, count: int) -> None:
        eventually(lambda: self.state(f"device/{key}").get("serial") == count)
        self.assertEqual(self.state(f"device/{key}"),
                         {"serial": count, "readings": count, "total": count * (count + 1) // 2})
