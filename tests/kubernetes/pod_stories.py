"""Stories of a cluster on Kubernetes, under load. They judge what is kept and what waits, and never how fast."""
import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import network
from control_plane import ZONE, until
from kubelet import Pod
from pod_cluster import NAMESPACE, SET, PodCluster

SKIPPED = 77
THREE_ZONES: list[str | None] = ["east", "west", "north"] * 3


def evict(cluster: PodCluster, ordinal: int) -> bool:
    """Whether the disruption budget would let a drain of its node take that pod."""
    name = f"tandem-{ordinal}"
    try:
        cluster.kubernetes.call("POST", f"/api/v1/namespaces/{NAMESPACE}/pods/{name}/eviction?dryRun=All",
                                {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}})
        return True
    except OSError as error:
        assert "429" in str(error), error
        return False


def is_replaced(cluster: PodCluster, pod: Pod) -> bool:
    successor = cluster.kubelet.latest(pod.name)
    return successor is not pod and successor.host is not None


def life(cluster: PodCluster) -> None:
    """The pods start, roll, take turns, grow, shrink by several at once, and grow onto an old volume."""
    first = [cluster.pod(ordinal) for ordinal in range(5)]
    with cluster.step("A roll waits while a node is down"):
        until("the budget allows an eviction", lambda: evict(cluster, 1))
        cluster.kubelet.failed_nodes.add(first[0].node)
        until("the other four are the endpoints", lambda: cluster.endpoints() == {pod.name for pod in first[1:]})
        assert cluster.ask(1, "/v1/ready?safe=true") != 200
        until("the budget allows no eviction", lambda: not evict(cluster, 1))
        cluster.kubectl("rollout", "restart", SET)
        until("the last pod waits", lambda: "Waiting: no box should be restarted now" in first[4].log())
        token = first[4].account_token().read_text()
        first[4].account_token().write_text("refused-for-a-moment")
        time.sleep(3)
        first[4].account_token().write_text(token)
        cluster.load.await_progress()
        until("three are still the endpoints", lambda: cluster.endpoints() == {pod.name for pod in first[1:4]})
        assert not any(pod.was_told_to_stop for pod in first)
    with cluster.step("The node returns, and the roll ends"):
        cluster.kubelet.failed_nodes.clear()
        cluster.await_roll()
        cluster.await_whole(5)
        assert all(pod.is_deleted() for pod in first)
        assert [box["id"] for box in cluster.members().values()] == list(range(5))
    with cluster.step("Three pods that are deleted at once take turns"):
        deleted = [cluster.pod(ordinal) for ordinal in (0, 2, 4)]
        cluster.kubectl("delete", "pod", "--wait=false", *(pod.name for pod in deleted))

        def are_all_replaced() -> bool:
            stopped = [pod.name for pod in deleted if pod.was_told_to_stop]
            away = [pod.name for pod in deleted if pod.name in stopped and not is_replaced(cluster, pod)]
            assert len(away) <= 1, f"{away} have stopped together"
            return len(stopped) == len(deleted) and not away

        until("all three are replaced", are_all_replaced)
        cluster.await_whole(5)
    with cluster.step("Five boxes to seven"):
        cluster.scale(7)
        cluster.await_whole(7)
        until("the new boxes hold shards",
              lambda: all(box["primaries"] + box["backups"] for box in cluster.members().values()))
    with cluster.step("Seven to four"):
        cluster.scale(4)
        cluster.await_whole(4)
    with cluster.step("Four to five, onto a removed box's volume"):
        cluster.scale(5)
        cluster.await_whole(5)
        assert cluster.members()["tandem-4"]["id"] == 7
        assert cluster.pod(4).node == first[4].node
        assert cluster.pod(4).files_on("data") == ["data", "data.removed-4"]
    assert "--wiped" not in str(until("a box gives the status", cluster.status)["alerts"])


def stop_all(cluster: PodCluster) -> None:
    cluster.scale(0)
    until("every pod is gone", lambda: not cluster.pod_names())


def replace_volume(cluster: PodCluster, ordinal: int) -> None:
    cluster.kubectl("delete", "pvc", f"data-tandem-{ordinal}", "--wait=false")
    cluster.kubectl("delete", "pod", f"tandem-{ordinal}", "--ignore-not-found", "--wait=false")


def no_guesses(cluster: PodCluster) -> None:
    """The volumes go back in time, nodes change zones in a stop, the account is refused, and the first pod retires."""
    cluster.load.stop_and_check()
    volumes = [cluster.pod(ordinal).volume("data") for ordinal in range(5)]
    stop_all(cluster)
    for volume in volumes:
        shutil.copytree(volume, f"{volume}.snapshot")
    for count in (5, 4, 5):
        cluster.scale(count)
        cluster.await_whole(count)
    stop_all(cluster)
    for volume in volumes:
        shutil.rmtree(volume)
        shutil.move(f"{volume}.snapshot", volume)
    cluster.kubectl("label", "node", cluster.pod(2).node, "--overwrite", f"{ZONE}=south")
    cluster.scale(5)
    until("the moved box has its new zone", lambda: cluster.members()["tandem-2"]["zone"] == "south")
    cluster.await_whole(5)
    assert [box["id"] for box in cluster.members().values()] == list(range(5))
    assert cluster.pod(4).files_on("data") == ["data"]
    cluster.load.stop_and_check()
    cluster.load.reconnect()

    with cluster.step("A pod whose account is refused waits for as long as that lasts"):
        former = cluster.pod(3)
        token = former.account_token().read_text()
        former.account_token().write_text("refused")
        cluster.kubectl("delete", "pod", former.name, "--wait=false")
        until("the hook is refused", lambda: "Kubernetes answers 401" in former.log())
        time.sleep(12)  # Longer than any refusal that passes by itself.
        assert not former.was_told_to_stop
        former.account_token().write_text(token)
        until("the pod is replaced", lambda: is_replaced(cluster, former))
        cluster.await_whole(5)
    with cluster.step("The ordinals begin at 1, and the last pod restarts"):
        cluster.kubectl("patch", SET, "--type=merge", "--patch", '{"spec": {"ordinals": {"start": 1}}}')
        names = {f"tandem-{ordinal}" for ordinal in range(1, 6)}
        until("the boxes are those of the pods", lambda: set(cluster.members()) == names == cluster.endpoints())
        former = cluster.pod(5)
        cluster.kubectl("delete", "pod", former.name, "--wait=false")
        until("the pod is replaced", lambda: is_replaced(cluster, former))
        assert cluster.members()[former.name]["id"] == 5


def rash_scaling(cluster: PodCluster) -> None:
    """Most boxes go at once, minds change half way, a dead pod is scaled away, and the set goes to zero and to two."""
    with cluster.step("Five boxes to nine"):
        cluster.scale(9)
        cluster.await_whole(9)
    with cluster.step("Nine to three"):
        cluster.scale(3)
        cluster.await_whole(3)
    with cluster.step("A roll of three"):
        cluster.kubectl("rollout", "restart", SET)
        cluster.await_roll()
    with cluster.step("Three to seven"):
        cluster.scale(7)
        cluster.await_whole(7)
    with cluster.step("To four, and straight back"):
        cluster.scale(4)
        until("a pod is being deleted", cluster.pod(6).is_deleted)
        cluster.scale(7)
        cluster.await_whole(7)
    with cluster.step("A dead pod is scaled away, and the next restart removes its box"):
        cluster.kubelet.failed_nodes.add(cluster.pod(6).node)
        until("its box is down", lambda: cluster.members()["tandem-6"]["state"] == "down")
        cluster.scale(6)
        cluster.kubectl("delete", "pod", "tandem-1")
        cluster.await_whole(6)
        cluster.kubelet.failed_nodes.clear()
    with cluster.step("To zero and back"):
        stop_all(cluster)
        cluster.scale(6)
        cluster.await_whole(6)
    with cluster.step("To two and back"):
        cluster.scale(2)
        until("two pods are left", lambda: len(cluster.pod_names()) == 2)
        cluster.scale(6)
        cluster.await_whole(6)
    with cluster.step("A scaling down whose pods are killed before they can drain, and back"):
        cluster.kubelet.failed_nodes.update(cluster.pod(ordinal).node for ordinal in (3, 4, 5))
        cluster.scale(3)
        until("three pods are left", lambda: len(cluster.pod_names()) == 3)
        cluster.kubelet.failed_nodes.clear()
        cluster.scale(6)
        cluster.await_whole(6)


def losses(cluster: PodCluster) -> None:
    """Names go stale, volumes and boxes go, a host hangs, every node loses power, and the manifests are deleted."""
    with cluster.step("A pod moves while the name server gives its old address"):
        former = cluster.pod(3)
        cluster.names.is_frozen = True
        cluster.kubectl("delete", "pod", former.name)
        until("there is a new pod", lambda: cluster.pod(3) is not former)
        until("the others have taken it back", lambda: cluster.ask(0, "/v1/ready?safe=true") == 200)
        cluster.names.is_frozen = False
        cluster.await_whole(5)
    with cluster.step("A pod gets an empty volume in another zone"):
        former = cluster.pod(2)
        zone = cluster.members()[former.name]["zone"]
        cluster.kubectl("cordon", "--selector", f"topology.kubernetes.io/zone={zone}")
        replace_volume(cluster, 2)
        until("the box has another zone", lambda: cluster.members()[former.name]["zone"] != zone)
        cluster.await_whole(5)
        cluster.kubectl("uncordon", "--selector", f"topology.kubernetes.io/zone={zone}")
    with cluster.step("A box is removed by hand, and its node returns"):
        cluster.kubelet.failed_nodes.add(cluster.pod(1).node)
        until("the box is removed", lambda: cluster.try_tandem("box", "remove", "tandem-1").returncode == 0)
        cluster.kubelet.failed_nodes.clear()
        until("there is a new box", lambda: "tandem-1" in cluster.members())
        cluster.await_whole(5)
        assert cluster.pod(1).files_on("data") == ["data", "data.removed-1"]
    with cluster.step("A host hangs, and its liveness probe has it killed"):
        hung = cluster.pod(4).host
        assert hung
        hung.send_signal(signal.SIGSTOP)
        until("it is started again", lambda: cluster.pod(4).host is not hung)
        assert cluster.kubelet.crashes.pop() == "tandem of tandem-4 ended with -9"
        cluster.await_whole(5)
    with cluster.step("Every node loses power"):
        cluster.kubelet.failed_nodes.update(cluster.pod(ordinal).node for ordinal in range(5))
        until("there is no endpoint", lambda: not cluster.endpoints())
        cluster.kubelet.failed_nodes.clear()
        cluster.await_whole(5)
    with cluster.step("The manifests are deleted and applied again"):
        cluster.kubectl("delete", "-f", cluster.folder / "tandem.yaml")
        until("every pod is gone", lambda: not cluster.pod_names())
        cluster.apply()
        cluster.await_whole(5)
    with cluster.step("The register is lost while the cluster is stopped"):
        stop_all(cluster)
        cluster.kubectl("delete", "configmap", "--field-selector=metadata.name!=kube-root-ca.crt")
        cluster.scale(5)
        cluster.await_whole(5)


def no_volumes(cluster: PodCluster) -> None:
    """On nodes without zones, every volume is replaced. The cluster must not begin again with nothing."""
    cluster.load.stop_and_check()
    stop_all(cluster)
    for ordinal in range(5):
        cluster.kubernetes.add_disk(cluster.pod(ordinal).node)
        replace_volume(cluster, ordinal)
    until("the claims are gone", lambda: not cluster.kubectl("get", "pvc", "--output=name"))
    cluster.scale(5)
    until("every box waits for one with data",
          lambda: all("waits for a box that has data" in cluster.pod(ordinal).log() for ordinal in range(5)))
    until("the status says so", lambda: "never starts empty" in str(cluster.status()))
    assert not cluster.endpoints()
    until("the box passes its liveness probe", lambda: cluster.ask(0, "/") == 200)


def new_keys(cluster: PodCluster) -> None:
    """With every node in one zone, the keys are replaced in three rolls. The commands work inside a pod."""
    first_keys = shutil.copy(cluster.folder / "cluster.json", cluster.folder.parent)
    for step in (1, 2, 3):
        with cluster.step(f"Step {step}"):
            assert f"Step {step} of 3" in cluster.tandem("rotate")
            assert "no step was taken" in cluster.try_tandem("rotate").stderr
            cluster.load.reconnect()
            cluster.apply()
            cluster.kubectl("rollout", "restart", SET)
            cluster.await_roll()
            cluster.await_whole(5)
    assert "certificate" in cluster.try_tandem("status", "--cluster", first_keys).stderr
    with cluster.step("Five boxes to four, and to five"):
        for count in (4, 5):
            cluster.scale(count)
            cluster.await_whole(count)
    assert cluster.pod(0).execute("tandem", "status", "--wait").wait() == 0


STORIES: dict[Callable[[PodCluster], None], list[str | None]] = {
    life: THREE_ZONES, no_guesses: THREE_ZONES, rash_scaling: THREE_ZONES, losses: THREE_ZONES,
    no_volumes: [None] * 5, new_keys: ["east"] * 5}


def play_in_sandbox(story: Callable[[PodCluster], None], build: Path, programs: Path, folder: Path) -> NoReturn:
    network.enter_sandbox()
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]  # Nothing outside the sandbox can be reached.

    def end(failure: BaseException | None) -> NoReturn:
        """From any thread. This is the sandbox's first process, so all the others end with it."""
        if failure:
            traceback.print_exception(failure)
        sys.stdout.flush()
        os._exit(1 if failure else 0)

    threading.excepthook = lambda raised: end(raised.exc_value)
    try:
        cluster = PodCluster(build, programs, folder, STORIES[story], boxes=5)
        story(cluster)
        if story is not no_volumes:
            cluster.load.stop_and_check()
    except BaseException as failure:
        end(failure)
    end(None)


def play(name: str, build: Path, programs: Path) -> bool:
    folder = tempfile.mkdtemp(prefix="tandem-kubernetes-")
    if subprocess.call([sys.executable, __file__, name, f"--build={build}", f"--kubernetes={programs}",
                        f"--folder={folder}"]) != 0:
        print(f"{name} failed. The logs of the pods and of Kubernetes are in {folder}")
        return False
    shutil.rmtree(folder)
    return True


def main() -> int:
    by_name = {story.__name__: story for story in STORIES}
    parser = argparse.ArgumentParser(formatter_class=argparse.RawDescriptionHelpFormatter, description=__doc__,
                                     epilog="\n".join(f"{name:14}{story.__doc__}" for name, story in by_name.items()))
    parser.add_argument("story", choices=[*by_name, "all"])
    parser.add_argument("--build", type=Path, required=True, help="It must have the targets tandem and tally")
    parser.add_argument("--kubernetes", type=Path, default=Path(__file__).parents[2] / "downloads/kubernetes/bin")
    parser.add_argument("--folder", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not (options.kubernetes / "kube-apiserver").exists():
        print("Kubernetes is not installed. Run scripts/fetch-kubernetes.")
        return SKIPPED
    if options.folder:
        play_in_sandbox(by_name[options.story], options.build.resolve(), options.kubernetes.resolve(), options.folder)
    names = list(by_name) if options.story == "all" else [options.story]
    return 0 if all([play(name, options.build, options.kubernetes) for name in names]) else 1


if __name__ == "__main__":
    sys.exit(main())
