"""Stands for every node's kubelet. It knows nothing of Tandem: commands, volumes, probes and hooks come from the pods.

A pod gets a network namespace with a new address, and a container a read-only root and no capabilities. The image is
the build folder. There is no limit on memory, no filter of system calls and no change of user.
"""
import base64
import contextlib
import http.client
import itertools
import os
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from threading import Thread

import network
from control_plane import API_PORT, ROUTER, ControlPlane, Json, until

POWERLESS = ["setpriv", "--no-new-privs", "--bounding-set=-all", "--inh-caps=-all"]
Process = subprocess.Popen[bytes]


class Killed(Exception):
    """The pod's node has failed, or its time to stop has run out."""


def passes(probe: Json, container: Json, address: str) -> bool:
    get = probe["httpGet"]
    assert get["scheme"] == "HTTPS"
    port = next(port["containerPort"] for port in container["ports"] if port["name"] == get["port"])
    trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    try:
        with contextlib.closing(http.client.HTTPSConnection(address, port, timeout=probe["timeoutSeconds"],
                                                            context=trusting)) as connection:
            connection.request("GET", get["path"])
            return 200 <= connection.getresponse().status < 400
    except (OSError, http.client.HTTPException):
        return False


class Prober:
    def __init__(self, container: Json, kind: str, address: str, is_passing: bool) -> None:
        self.is_passing = is_passing
        self.has_failed = False
        self.grace: float = container[kind].get("terminationGracePeriodSeconds", float("inf"))
        self._container, self._probe, self._address = container, container[kind], address
        self._failures = 0
        self._due = 0.0

    def look(self) -> None:
        if time.monotonic() < self._due:
            return
        self._due = time.monotonic() + self._probe["periodSeconds"]
        self._failures = 0 if passes(self._probe, self._container, self._address) else self._failures + 1
        self.has_failed = self._failures >= self._probe["failureThreshold"]
        self.is_passing = self._failures == 0 or (self.is_passing and not self.has_failed)


class Pod:
    def __init__(self, kubelet: "Kubelet", found: Json) -> None:
        self.object = found
        self.name: str = found["metadata"]["name"]
        self.node: str = found["spec"]["nodeName"]
        self.address = ""
        self.host: Process | None = None  # Its main container's.
        self.was_told_to_stop = False
        self.is_forgotten = False  # By the API server.
        self._kubelet = kubelet
        self._kubernetes = kubelet.kubernetes
        self._space = f"/api/v1/namespaces/{found['metadata']['namespace']}"
        self._folder = kubelet.folder / f"{len(kubelet.pods)}-{self.name}"
        (self._folder / "root").mkdir(parents=True)
        self._log = self._folder / "log"
        self._log.touch()
        self._place = 0
        self._deleted_at = float("inf")
        self._volumes: dict[str, Path] = {}
        self._processes: list[Process] = []

    def volume(self, name: str) -> Path:
        return self._volumes[name]

    def files_on(self, volume: str) -> list[str]:
        return sorted(os.listdir(self._volumes[volume]))

    def account_token(self) -> Path:
        return next(folder / "token" for name, folder in self._volumes.items() if name.startswith("kube-api-access"))

    def log(self) -> str:
        return self._log.read_text(errors="replace")

    def is_deleted(self) -> bool:
        return self.is_forgotten or "deletionTimestamp" in self.object["metadata"]

    def live(self) -> None:
        while not self.is_deleted():
            if self.node in self._kubelet.failed_nodes:
                time.sleep(0.1)
                continue
            with contextlib.suppress(Killed), self._sandbox():
                for container in self.object["spec"]["initContainers"]:
                    self._run_to_success(container)
                while not self.is_deleted():
                    self._serve(*self.object["spec"]["containers"])
            self._report("Running", is_ready=False)
        self._call_if_current("DELETE", "", {"gracePeriodSeconds": 0,
                                             "preconditions": {"uid": self.object["metadata"]["uid"]}})

    @contextlib.contextmanager
    def _sandbox(self) -> Iterator[None]:
        self._place = next(self._kubelet.places)
        self.address = network.address(self._place)
        self._kubelet.network.attach(self._place)
        self._volumes = {volume["name"]: self._fill(volume) for volume in self.object["spec"]["volumes"]}
        self._report("Pending", is_ready=False)
        try:
            yield
        finally:
            if self.node in self._kubelet.failed_nodes:  # A machine without power resets no connection.
                network.run("ip", "link", "set", f"port{self._place}", "down")
            self._kill_all()
            network.run("ip", "-batch", "-", text=f"link del port{self._place}\nnetns del b{self._place}")
            shutil.rmtree(self._folder / "volumes")

    def _kill_all(self) -> None:
        while self._processes:
            process = self._processes.pop()
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def _get(self, path: str) -> Json:
        return until(f"{path} exists", lambda: self._kubernetes.call("GET", f"{self._space}/{path}"))

    def _fill(self, volume: Json) -> Path:
        if claim := volume.get("persistentVolumeClaim"):
            name = self._get(f"persistentvolumeclaims/{claim['claimName']}")["spec"]["volumeName"]
            return Path(self._kubernetes.call("GET", f"/api/v1/persistentvolumes/{name}")["spec"]["local"]["path"])
        files: dict[str, str] = {}
        if secret := volume.get("secret"):
            stored = self._get(f"secrets/{secret['secretName']}")["data"]
            files = {name: base64.b64decode(text).decode() for name, text in stored.items()}
        elif "projected" in volume:  # The API server adds this one, for the service account.
            own = {"apiVersion": "v1", "kind": "Pod", "name": self.name, "uid": self.object["metadata"]["uid"]}
            account = f"{self._space}/serviceaccounts/{self.object['spec']['serviceAccountName']}"
            request = self._kubernetes.call("POST", f"{account}/token", {"spec": {"boundObjectRef": own}})
            files = {"token": request["status"]["token"], "namespace": self.object["metadata"]["namespace"],
                     **self._get("configmaps/kube-root-ca.crt")["data"]}
        else:
            assert "emptyDir" in volume
        folder: Path = self._folder / "volumes" / volume["name"]
        folder.mkdir(parents=True)
        for name, text in files.items():
            (folder / name).write_text(text)
        return folder

    def _environment(self, container: Json) -> dict[str, str]:
        fields = {"metadata.name": self.name, "spec.nodeName": self.node, "status.podIP": self.address}
        given = {each["name"]: each.get("value") or fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
                 for each in container["env"]}
        of_the_gate = {name: os.environ[name] for name in ("LD_PRELOAD", "ROOMY_DISK") if name in os.environ}
        return {"PATH": f"{self._kubelet.image}/bin:/usr/local/bin:/usr/bin:/usr/sbin", **given, **of_the_gate,
                "KUBERNETES_SERVICE_HOST": ROUTER, "KUBERNETES_SERVICE_PORT": str(API_PORT)}

    def _spawn(self, container: Json, words: list[object]) -> Process:
        with self._log.open("a") as log:
            process = subprocess.Popen(list(map(str, words)), env=self._environment(container), stdout=log, stderr=log,
                                       stdin=subprocess.DEVNULL, start_new_session=True)
        self._processes.append(process)
        return process

    def _start(self, container: Json) -> Process:
        mounts: list[object] = []
        for mount in container["volumeMounts"]:
            mounts += [self._volumes[mount["name"]], mount["mountPath"], "ro" if mount.get("readOnly") else "rw"]
        return self._spawn(container, [
            *network.inside(self._place), "unshare", "--mount", Path(__file__).with_name("container"),
            self._folder / "root", *mounts, self._kubelet.image, self._kubelet.image, "ro", "--",
            *POWERLESS, *container["command"]])

    def execute(self, *command: str) -> Process:
        """In its main container, as `kubectl exec` does."""
        assert self.host
        return self._spawn(self.object["spec"]["containers"][0], [
            "nsenter", f"--target={self.host.pid}", "--mount", "--net", "--root", "--wd", *POWERLESS, *command])

    def _pause(self) -> None:
        time.sleep(0.05)
        if self.is_deleted():
            self._deleted_at = min(self._deleted_at, time.monotonic())
        grace = self.object["metadata"].get("deletionGracePeriodSeconds", 0)
        if self.node in self._kubelet.failed_nodes or self.is_forgotten or time.monotonic() > self._deleted_at + grace:
            raise Killed

    def _run_to_success(self, container: Json) -> None:
        while True:
            process = self._start(container)
            while process.poll() is None:
                self._pause()
                if self.is_deleted():
                    process.terminate()
            if process.returncode == 0 or self.is_deleted():
                return
            self._note_crash(container, process)

    def _note_crash(self, container: Json, process: Process) -> None:
        self._kubelet.crashes.append(f"{container['name']} of {self.name} ended with {process.returncode}")
        time.sleep(1)

    def _serve(self, container: Json) -> None:
        self.host = host = self._start(container)
        self.was_told_to_stop = False
        startup = Prober(container, "startupProbe", self.address, is_passing=False)
        readiness = Prober(container, "readinessProbe", self.address, is_passing=False)
        liveness = Prober(container, "livenessProbe", self.address, is_passing=True)
        hook, reported, kill_at = None, None, float("inf")
        while host.poll() is None and time.monotonic() < kill_at:
            for prober in (readiness, liveness) if startup.is_passing else (startup,):
                prober.look()
            if reported != readiness.is_passing:
                self._report("Running", reported := readiness.is_passing)
            self._pause()
            failed = [prober for prober in (startup, liveness) if prober.has_failed]
            if not hook and (self.is_deleted() or failed):
                kill_at = time.monotonic() + failed[0].grace if failed else kill_at
                hook = self.execute(*container["lifecycle"]["preStop"]["exec"]["command"])
            if hook and hook.poll() is not None and not self.was_told_to_stop:
                self.was_told_to_stop = True
                host.terminate()
                if hook.returncode != 0:
                    self._note_crash({"name": "the hook"}, hook)
        self._kill_all()
        if host.returncode != 0 or not self.is_deleted():
            self._note_crash(container, host)

    def _report(self, phase: str, is_ready: bool) -> None:
        ready = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime())}
        self._call_if_current("PATCH", "/status", {
            "metadata": {"uid": self.object["metadata"]["uid"]},
            "status": {"phase": phase, "podIP": self.address, "podIPs": [{"ip": self.address}], "conditions": [ready]}})

    def _call_if_current(self, method: str, part: str, body: Json) -> None:
        """The server refuses a call that names this pod's uid, once another pod has its name."""
        path = f"{self._space}/pods/{self.name}"
        try:
            self._kubernetes.call(method, path + part, body)
        except OSError:
            current = self._kubernetes.call("GET", path)
            if current and current["metadata"]["uid"] == self.object["metadata"]["uid"]:
                raise


class Kubelet:
    def __init__(self, kubernetes: ControlPlane, image: Path, folder: Path) -> None:
        self.kubernetes = kubernetes
        self.image = image
        self.folder = folder
        self.network = network.Network()
        self.places = itertools.count()
        self.pods: dict[str, Pod] = {}  # By uid, the former ones too.
        self.failed_nodes: set[str] = set()
        self.crashes: list[str] = []
        self.network.connect(0)
        # What is sent to a former pod's address is lost without a word.
        network.run("ip", "route", "add", "blackhole", "192.0.2.0/24")
        Thread(target=self._follow_pods, daemon=True).start()

    def latest(self, name: str) -> Pod:
        return [pod for pod in list(self.pods.values()) if pod.name == name][-1]

    def _follow_pods(self) -> None:
        while True:
            listed = {found["metadata"]["uid"]: found for found in self.kubernetes.call("GET", "/api/v1/pods")["items"]}
            for uid, pod in self.pods.items():
                pod.object, pod.is_forgotten = listed.get(uid, pod.object), uid not in listed
            for uid, found in listed.items():
                if uid not in self.pods and found["spec"].get("nodeName"):
                    self.pods[uid] = Pod(self, found)
                    Thread(target=self.pods[uid].live, daemon=True).start()
            time.sleep(0.2)
