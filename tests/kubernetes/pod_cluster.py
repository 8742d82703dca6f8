"""A cluster that `tandem init --kubernetes` and `kubectl apply` have made, and clients that keep count."""
import http.client
import json
import os
import random
import secrets
import ssl
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from threading import Event, Thread

import tandem
from control_plane import PATIENCE, ZONE, ControlPlane, Json, until
from kubelet import Kubelet, Pod
from name_server import NameServer

NAMESPACE = "grid"
SET = "statefulset/tandem"


class Load:
    """Each sender owns its tallies, so it knows what every reply must be. A few tallies get most of the inputs."""

    def __init__(self, cluster_file: Path) -> None:
        self.longest_wait = 0.0
        self._cluster_file = cluster_file
        self._sent: list[Counter[str]] = [Counter() for _ in range(2)]
        self._stopping = Event()
        self._senders: list[Thread] = []
        with tandem.Client(cluster_file, patience=PATIENCE) as client:
            client.send_many((f"tally/{sender}-{key}", "Note", {"text": secrets.token_hex(500)})
                             for sender in range(len(self._sent)) for key in range(2000))
        self.reconnect()

    def reconnect(self) -> None:
        """With what cluster.json now says."""
        self._stop()
        self._stopping.clear()
        self._senders = [Thread(target=self._send, args=(sender,), daemon=True) for sender in range(len(self._sent))]
        for sender in self._senders:
            sender.start()

    def _stop(self) -> None:
        self._stopping.set()
        for sender in self._senders:
            sender.join()

    def _send(self, sender: int) -> None:
        chance, sent = random.Random(sender), self._sent[sender]
        with tandem.Client(self._cluster_file, patience=PATIENCE) as client:
            while not self._stopping.wait(0.02):
                names = [f"tally/{sender}-{int(2000 * chance.random() ** 3)}" for _ in range(20)]
                began = time.monotonic()
                client.send_many((name, "Add", {"amount": 1}) for name in names[1:])
                reply = client.ask(names[0], "Add", {"amount": 1})
                self.longest_wait = max(self.longest_wait, time.monotonic() - began)
                sent.update(names)
                assert reply == {"total": sent[names[0]]}, f"{names[0]} replied {reply} after {sent[names[0]]} inputs"

    def await_progress(self) -> None:
        before = [sum(list(sent.values())) for sent in self._sent]
        until("each client is answered",
              lambda: all(sum(list(sent.values())) > then for sent, then in zip(self._sent, before)))

    def stop_and_check(self) -> None:
        self._stop()
        with tandem.Client(self._cluster_file, patience=PATIENCE) as client:
            states = dict(client.scan("tally/"))
        assert len(states) == 2000 * len(self._sent) and all(len(state["note"]) == 1000 for state in states.values())
        sent: Counter[str] = sum(self._sent, Counter())
        assert +Counter({name: state["total"] for name, state in states.items()}) == sent
        print(f"All {sent.total()} inputs were applied once.")


class PodCluster:
    def __init__(self, build: Path, programs: Path, folder: Path, zones: list[str | None], boxes: int) -> None:
        self.folder = folder / "cluster"
        self._program = build / "bin/tandem"
        self.kubernetes = ControlPlane(programs, folder / "kubernetes")
        for node, zone in enumerate(zones):
            self.kubernetes.add_node(f"node-{node}", zone)
        self.names = NameServer(self.kubernetes, folder, NAMESPACE)
        self.kubelet = Kubelet(self.kubernetes, build, folder / "pods")
        self.kubectl("create", "namespace", NAMESPACE)
        self.kubectl("label", "namespace", NAMESPACE, "pod-security.kubernetes.io/enforce=restricted")
        self.tandem("init", "--dir", self.folder, "--kubernetes", "--boxes", boxes, "--image", "example.com/tandem:1",
                    "--namespace", NAMESPACE, "--shards", 8, "--lanes", 1, "--nodes", 1)
        self.apply()
        self.await_whole(boxes)
        assert "meter" in self.tandem("schema"), "the image's module is not the first"
        self.tandem("deploy", build / "tests/cluster/tally.so")
        self.load = Load(self.folder / "cluster.json")
        self.load.await_progress()

    def apply(self) -> None:
        self.kubectl("apply", "--validate=strict", "--warnings-as-errors", "-f", self.folder / "tandem.yaml")

    def kubectl(self, *words: object) -> str:
        done = self.kubernetes.kubectl("--namespace", NAMESPACE, *words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def try_tandem(self, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self._program, *map(str, words)], text=True, capture_output=True,
                              env=os.environ | {"TANDEM_CLUSTER": str(self.folder / "cluster.json")})

    def tandem(self, *words: object) -> str:
        done = self.try_tandem(*words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def status(self) -> Json:
        """None if no box answers."""
        return json.loads(self.try_tandem("status", "--json", "--timeout", 2).stdout or "null")

    def members(self) -> dict[str, Json]:
        status = until("a box gives the status", self.status)
        return {box["name"]: box for box in status["boxes"] if box["state"] != "removed"}

    def pod(self, ordinal: int) -> Pod:
        return self.kubelet.latest(f"tandem-{ordinal}")

    def ask(self, ordinal: int, target: str) -> int | None:
        """The status of that box's answer to a request without a token."""
        tls = ssl.create_default_context(cadata=json.loads((self.folder / "cluster.json").read_text())["ca"])
        name = f"tandem-{ordinal}.tandem-boxes.{NAMESPACE}.svc"
        try:
            with closing(http.client.HTTPSConnection(name, 7400, timeout=2, context=tls)) as connection:
                connection.request("GET", target)
                return connection.getresponse().status
        except (OSError, http.client.HTTPException):
            return None

    def endpoints(self) -> set[str]:
        """The pods to which the clients' service leads."""
        slices = self.kubernetes.call("GET", f"/apis/discovery.k8s.io/v1/namespaces/{NAMESPACE}/endpointslices"
                                             "?labelSelector=kubernetes.io/service-name=tandem")["items"]
        return {endpoint["targetRef"]["name"] for part in slices for endpoint in part.get("endpoints") or []
                if endpoint["conditions"]["ready"]}

    def pod_names(self) -> set[str]:
        return {pod["metadata"]["name"] for pod in self.kubernetes.call("GET", "/api/v1/pods")["items"]}

    def await_whole(self, count: int) -> None:
        names = {f"tandem-{ordinal}" for ordinal in range(count)}
        until(f"there are {count} pods, all ready", lambda: self.pod_names() == names == self.endpoints())
        until("a restart is safe", lambda: self.ask(0, "/v1/ready?safe=true") == 200)
        members = self.members()
        assert members.keys() == names, members.keys()
        for name, box in members.items():
            node = self.kubernetes.call("GET", f"/api/v1/nodes/{self.kubelet.latest(name).node}")
            assert box["zone"] == node["metadata"]["labels"].get(ZONE)

    def scale(self, count: int) -> None:
        self.kubectl("scale", SET, f"--replicas={count}")

    def await_roll(self) -> None:
        self.kubectl("rollout", "status", SET, f"--timeout={2 * PATIENCE}s")

    @contextmanager
    def step(self, what: str) -> Iterator[None]:
        print(what, end=": ", flush=True)
        began, self.load.longest_wait = time.monotonic(), 0
        yield
        self.load.await_progress()
        print(f"{time.monotonic() - began:.1f} s. The longest wait was {self.load.longest_wait:.2f} s.", flush=True)
        assert not self.kubelet.crashes, self.kubelet.crashes
