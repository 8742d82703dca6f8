"""Stands for the cluster's DNS: it names the pods that Kubernetes' controller lists as a service's endpoints."""
import socket
import struct
import time
from pathlib import Path
from threading import Thread

import network
from control_plane import ROUTER, ControlPlane

HEADER_BYTES = 12
TYPE_A = 1


class NameServer:
    def __init__(self, kubernetes: ControlPlane, folder: Path, namespace: str) -> None:
        self.is_frozen = False  # It then gives old answers, as a cache does for up to half a minute.
        self._kubernetes = kubernetes
        self._namespace = namespace
        self._addresses: dict[str, str] = {}
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((ROUTER, 53))
        settings = folder / "resolv.conf"
        settings.write_text(f"nameserver {ROUTER}\noptions ndots:5\n"
                            f"search {namespace}.svc.cluster.local svc.cluster.local cluster.local\n")
        network.run("mount", "--bind", settings, "/etc/resolv.conf")  # Only the sandbox sees this.
        Thread(target=self._follow_endpoints, daemon=True).start()
        Thread(target=self._answer, daemon=True).start()

    def _follow_endpoints(self) -> None:
        while True:
            slices = self._kubernetes.call("GET", "/apis/discovery.k8s.io/v1/endpointslices")["items"]
            addresses = {}
            for part in slices:
                service = part["metadata"]["labels"]["kubernetes.io/service-name"]
                for endpoint in part.get("endpoints") or []:
                    if "hostname" in endpoint and endpoint["conditions"]["ready"]:
                        name = f"{endpoint['hostname']}.{service}.{self._namespace}.svc.cluster.local"
                        addresses[name] = endpoint["addresses"][0]
            if not self.is_frozen:
                self._addresses = addresses
            time.sleep(0.2)

    def _answer(self) -> None:
        while True:
            query, asker = self._socket.recvfrom(512)
            labels, at = [], HEADER_BYTES
            while length := query[at]:
                labels.append(query[at + 1:at + 1 + length].decode())
                at += 1 + length
            address = self._addresses.get(".".join(labels))
            record = b""
            if address and struct.unpack_from("!H", query, at + 1) == (TYPE_A,):
                record = struct.pack("!HHHIH", 0xC000 + HEADER_BYTES, TYPE_A, 1, 5, 4) + socket.inet_aton(address)
            flags = 0x8580 if address else 0x8583  # The second says that there is no such name.
            header = query[:2] + struct.pack("!5H", flags, 1, bool(record), 0, 0)
            self._socket.sendto(header + query[HEADER_BYTES:at + 5] + record, asker)
