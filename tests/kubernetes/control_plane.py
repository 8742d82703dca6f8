"""Kubernetes' own API server, controllers and scheduler, inside the sandbox, with nodes that exist only on paper."""
import json
import secrets
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import network

Json = Any

ROUTER = network.address(network.CLIENTS)
API_PORT = 6443
PATIENCE = 180
ZONE = "topology.kubernetes.io/zone"
# All but those that would miss the kubelets' heartbeats, or that nothing here needs.
CONTROLLERS = ("statefulset,endpointslice,disruption,serviceaccount,root-ca-cert-publisher,persistentvolume-binder,"
               "pvc-protection,pv-protection,garbagecollector")


def until(what: str, look: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE
    while not (found := look()):
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.1)
    return found


class ControlPlane:
    def __init__(self, programs: Path, folder: Path) -> None:
        self._programs = programs
        self._folder = folder
        self._token = secrets.token_hex()
        self._kubeconfig = folder / "kubeconfig"
        folder.mkdir()
        network.run("ip", "-batch", "-", text=f"link set lo up\naddr add {ROUTER}/32 dev lo")
        key, certificate = folder / "server.key", folder / "server.crt"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=kubernetes",
                        "-addext", f"subjectAltName=IP:{ROUTER}", "-keyout", key, "-out", certificate],
                       check=True, capture_output=True)
        self._tls = ssl.create_default_context(cafile=certificate)
        (folder / "tokens").write_text(f"{self._token},admin,admin,system:masters\n")
        self._kubeconfig.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {"server": f"https://{ROUTER}:{API_PORT}",
                                                      "certificate-authority": str(certificate)}}],
            "users": [{"name": "admin", "user": {"token": self._token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}]}))

        self._start("etcd", f"--data-dir={folder}/etcd")
        self._start(programs / "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--bind-address={ROUTER}",
                    f"--advertise-address={ROUTER}", f"--secure-port={API_PORT}", f"--tls-cert-file={certificate}",
                    f"--tls-private-key-file={key}", f"--token-auth-file={folder}/tokens", "--authorization-mode=RBAC",
                    f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}",
                    f"--service-account-issuer=https://{ROUTER}", "--service-cluster-ip-range=198.51.100.0/24",
                    "--disable-admission-plugins=TaintNodesByCondition",
                    "--watch-cache=false")  # That needs a later etcd than Debian 12's.
        until("the API server is ready", self._is_ready)
        common = [f"--kubeconfig={self._kubeconfig}", "--leader-elect=false", "--secure-port=0"]
        self._start(programs / "kube-controller-manager", *common, f"--controllers={CONTROLLERS}",
                    f"--root-ca-file={certificate}", f"--flex-volume-plugin-dir={folder}/plugins")
        self._start(programs / "kube-scheduler", *common)
        self.call("POST", "/apis/storage.k8s.io/v1/storageclasses", {
            "metadata": {"name": "local", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}},
            "provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"})

    def _start(self, program: Path | str, *arguments: str) -> None:
        """It ends with the sandbox."""
        with (self._folder / f"{Path(program).name}.log").open("w") as log:
            subprocess.Popen([program, *arguments], stdout=log, stderr=log)

    def _is_ready(self) -> bool:
        try:
            return bool(self._request("GET", "/readyz", None))
        except OSError:
            return False

    def _request(self, method: str, path: str, body: Json) -> bytes:
        kind = "merge-patch+json" if method == "PATCH" else "json"
        request = urllib.request.Request(
            f"https://{ROUTER}:{API_PORT}{path}", None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self._token}", "Content-Type": f"application/{kind}"}, method=method)
        with urllib.request.urlopen(request, timeout=PATIENCE, context=self._tls) as response:
            return bytes(response.read())

    def call(self, method: str, path: str, body: Json = None) -> Json:
        """None if there is no such object."""
        try:
            return json.loads(self._request(method, path, body))
        except urllib.error.HTTPError as error:
            if error.code == 404:
                return None
            error.add_note(error.read().decode())
            raise

    def kubectl(self, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self._programs / "kubectl", f"--kubeconfig={self._kubeconfig}",
                               f"--cache-dir={self._folder}/cache", *map(str, words)], text=True, capture_output=True)

    def add_node(self, name: str, zone: str | None) -> None:
        room = {"cpu": "8", "memory": "32Gi", "pods": "10"}
        self.call("POST", "/api/v1/nodes", {
            "metadata": {"name": name, "labels": {"kubernetes.io/hostname": name} | ({ZONE: zone} if zone else {})},
            "status": {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}})
        self.add_disk(name)

    def add_disk(self, node: str) -> None:
        name = f"{node}-{secrets.token_hex(4)}"
        (self._folder / name).mkdir()
        there = {"key": "kubernetes.io/hostname", "operator": "In", "values": [node]}
        self.call("POST", "/api/v1/persistentvolumes", {
            "metadata": {"name": name},
            "spec": {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "storageClassName": "local",
                     "local": {"path": str(self._folder / name)},
                     "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [there]}]}}}})
