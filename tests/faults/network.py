"""A network namespace for each box, joined by a router where the clients live, with nftables rules for faults.

All of it lives inside the namespaces that `enter_sandbox` makes, so it needs no root and vanishes with this program.
"""
import os
import subprocess
import sys
import threading
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from typing import Iterable, Iterator

CLIENTS = 250  # The clients' place on the network, as if they were a box.
Link = tuple[int, int]  # From, to.
# A new namespace inherits the machine's setting, and a strict one ignores requests for point-to-point addresses.
ANSWER_ARP = ["sh", "-c", "echo 0 > /proc/sys/net/ipv4/conf/all/arp_ignore"]


def run(*words: object, text: str | None = None) -> None:
    subprocess.run([str(word) for word in words], input=text, text=True, check=True)


def enter_sandbox() -> None:
    """Starts this program again as the first process of new namespaces, whose end kills all the others."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if os.getpid() != 1:
        os.execvp("setpriv", ["setpriv", "--pdeathsig", "KILL", "unshare", "--map-root-user", "--net", "--pid",
                              "--mount-proc", "--kill-child", sys.executable, *sys.orig_argv[1:]])
    run("mount", "-t", "tmpfs", "tmpfs", "/run")  # Where `ip netns` keeps its names.


def address(box: int) -> str:
    return f"192.0.2.{box + 1}"


def inside(box: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/b{box}"]


def bytes_sent_to(box: int) -> int:
    """As the router counts them, so the box's own word is not needed."""
    ports = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return int(ports[f"port{box}"].split()[8])


def links(senders: Iterable[int], receivers: Iterable[int]) -> list[Link]:
    return [(sender, receiver) for receiver in receivers for sender in senders if sender != receiver]


def both_ways(one_side: list[int], other_side: list[int]) -> list[Link]:
    return links(one_side, other_side) + links(other_side, one_side)


class Network:
    def __init__(self) -> None:
        self._rules: list[str] = []
        self._lock = threading.Lock()

    def connect(self, boxes: int) -> None:
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run(*ANSWER_ARP)
        for box in range(boxes):
            self.attach(box)

    def attach(self, box: int) -> None:
        run("ip", "-batch", "-", text=f"""netns add b{box}
            link add port{box} type veth peer name eth0 netns b{box}
            addr add {address(CLIENTS)} peer {address(box)} dev port{box}
            link set port{box} up""")
        run(*inside(box), *ANSWER_ARP)
        run(*inside(box), "ip", "-batch", "-", text=f"""link set lo up
            addr add {address(box)} peer {address(CLIENTS)} dev eth0
            link set eth0 up
            route add default via {address(CLIENTS)}""")

    @contextmanager
    def dropping(self, affected: list[Link], condition: str = "") -> Iterator[None]:
        """Drops packets at the router, on all those links at once. Their senders get no error."""
        rules = [f"ip saddr {address(sender)} ip daddr {address(receiver)} {condition} drop\n"
                 for sender, receiver in affected]
        with self._lock:
            self._install(self._rules + rules)
        yield
        with self._lock:
            self._install(list((Counter(self._rules) - Counter(rules)).elements()))

    def _install(self, rules: list[str]) -> None:
        if rules != self._rules:
            run("nft", "-f", "-", text=f"""add table ip faults
                add chain ip faults arriving {{ type filter hook prerouting priority 0; }}
                flush chain ip faults arriving
                {"".join(f"add rule ip faults arriving {rule}" for rule in rules)}""")
        self._rules = rules


def loss(percent: int) -> str:
    return f"numgen random mod 100 < {percent}"


def larger_than(size: int) -> str:
    return f"meta length > {size}"


def faster_than(megabytes_a_second: int) -> str:
    return f"limit rate over {megabytes_a_second} mbytes/second"
