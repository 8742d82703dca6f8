# Kubernetes

## Problem

A trial by a model found that the host coped with names and new addresses, and that nothing else fitted. A StatefulSet has one template, and each box needs a number, a zone and keys of its own.
`/v1/ready` gave 200 while the cluster was unhealthy in 3 of 5 restarts, so a roll went on too soon. Each new box needed `box add` by hand, and a host exited if its name was not yet known.

The figures below are single runs of `tests/kubernetes`, on a machine whose 32 cores had a load of 40 to 70. Two clients sent about 1,000 inputs a second in all, and checked each reply and the final totals.

## Where a roll waits

Kubernetes has one signal, readiness, for two questions: may clients come here, and may the next pod go?

| Option | Result |
|---|---|
| The readiness probe asks `?safe=true` | With one node of five down, **the service had no endpoint**, while the cluster served |
| Plain readiness, and nothing else | With one node down, **the roll restarted all four others**. The longest wait was 0.11 s, but there was no copy to spare |
| The startup probe asks `?safe=true` | Not built. It holds the roll only after a second box has been stopped. And each pod that crashes while a box is down stays out of the service, so a blackout beside a dead node would leave no endpoint |
| **The `preStop` hook waits for `?safe=true`** | Chosen. With one node down no host was stopped, and three endpoints stayed. It covers evictions and deletions too |

*A wrong guess* was that a StatefulSet stops rolling while any pod is unready. With `podManagementPolicy: Parallel` it looks only at the pods that it has already replaced. And that policy is needed, since the first box is not ready without the others.

The hook's price is that its wait ends with the grace period, so that is an hour. A probe that kills a hung host would then wait an hour too, and so the probes have a grace of their own, 30 s.
The first hook let a box go as soon as it did not serve. A box that a slow machine has put out for a moment is about to count again, so it must now have been out for 10 s.

A safe cluster is more than a healthy one, which may have a box down. A drained box counts as missing, because a restart by SIGTERM passes through that state. The answer is made from a fresh status, so it changes as soon as a box dies.
With a new TLS connection from Python, it took a median of 20 ms, and the plain answer 15 ms.

## Scaling down

SIGTERM already drains a box, so the first idea was to leave it at that, with no call to Kubernetes at all. Nine boxes went to three that way with nothing lost. But the six stayed in the map as drained, and **after the next full stop the cluster waited for them**.
So the boxes must be removed, and something must tell a scaling down from a restart. The hook reads the number of replicas, again at each step, so a change of mind half way only restarts the pod.

Several pods may drain at once, since the coordinator already refuses a drain that leaves fewer than three boxes and a removal while a shard needs the disk. The hook adds no rule of safety of its own. Under three replicas it removes nothing, since that is how people stop a set.

| With 300 MB of state | Until the shards had settled | Longest wait |
|---|---|---|
| Five boxes to eight | 17 s | 0.19 s |
| Eight to three | 15 s | 0.22 s |
| Three to five, onto old volumes | 21 s | 0.09 s |
| A roll of five | 88 s | 0.15 s |

With 4 MB of state a roll took 16 to 20 s. A restart drains its box, so a roll copies everything. A roll of three boxes kept clients waiting for 1.7 s, since nothing commits with two.

## Who gives a pod its identity

| Option | Verdict |
|---|---|
| Files for spare boxes, made in advance | A box's number is in its certificate and depends on the order of additions. Its zone is not known until it is scheduled |
| An operator that writes a Secret for each box | One template cannot mount a Secret by its pod's name, so every pod would see every key. It is also one more thing that must run |
| A StatefulSet for each zone | Zones would be known in advance, but the sets would roll at the same time, and there would be no one number of replicas |
| **An init container with the authority's key** | Chosen. The host's container never sees that key, and a box's own keys lie only in memory, so an old volume has none |

The init container must work while no box answers: at the founding, and after a blackout. So the pods keep a register in a ConfigMap, in which each fact has its own key and is never taken back. Founders wait there for each other's zones.
It also replaces the mark that a cluster has run, which would vanish with the pod or with the very volume that it guards. The register has each box's first volume, and a pod that finds another leaves the mark for its host.

*What failed:* a story deleted the register of a stopped cluster in which one box had been replaced in another zone. That pod registered its new zone under the old box's number, and the cluster did not start again. Each pod now first copies the map on its own volume into the register.

The cost is that the hook needs the admin token in the host's container. A box's own key already lets it ask for changes to the map.

## Addresses

*A wrong guess* was that a moved pod would stay out until the name server's cache had expired, and that boxes should learn addresses from incoming calls. With the name server frozen on the old address, a deleted pod was back and the cluster safe in 3.4 to 4.3 s, as in any restart.
The new pod calls the others, and a link serves both ways. So the address book was left alone.

A host outside Kubernetes now waits until its name leads to its own machine. Pods do not need that, since they listen on every address, which `kubectl port-forward` requires.

## Not done

No container could run on the machine, so the image was never built and the kubelet is an imitation. [The manual](../docs/kubernetes.md#what-has-been-tested) lists what that leaves untried.
A box whose pod was already dead when it was scaled away stays in the map until the next pod restarts. A waiting hook's reason shows in `tandem status`, and not among the pod's events.
