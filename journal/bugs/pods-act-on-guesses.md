# A pod deleted files, and removed or stopped boxes, on a guess

- **Found by** a model that played public reports of StatefulSets on the real servers of Kubernetes.

| How it showed | Cause | Fix |
|---|---|---|
| All volumes went back to snapshots. One pod deleted its restored files, and the cluster waited for that very box | The register of boxes does not go back with the volumes, and it said that the box was retired | `choose_box` gives a folder up only on the word of a running box's map. A serving cluster's map now also takes facts out of the register. Folders are renamed, and never deleted |
| With `ordinals.start: 1`, a restart of the last pod removed its box | The hook read only the number of replicas | It reads the StatefulSet |
| A restart of the API server ended a pod's wait beside a dead node | A refusal was taken for a deletion. Waiting 30 s first had only made that rarer | A refusal counts only once the other boxes' names have gone too. A 404 counts only if it names the set |
| After a stop, pods landed in other zones, and the status called the loss of a zone safe | A box's zone was fixed, and a box could be replaced only while the cluster served | The host has the map follow `present_zone`, and placement spreads the shards again. That also replaces removing the box and adding another |

- **Not chosen.** A pod in doubt could simply start as the box that its volume has. But three boxes that `tandem recover` had named could then form a majority of their old map. So it waits for a running box to speak.
- **Cost.** `change::MoveBox` waits behind protocol 12. A retired box's folder stays on its volume until somebody deletes it. The Role needs `get` on the StatefulSet; with the older Role, the hook still takes the ordinals to begin at 0. Deleting the manifests takes 10 s longer than a refusal that was believed at once.
- **Still open.** A StatefulSet that is deleted with `--cascade=orphan` looks deleted, so a pod that is deleted meanwhile does not wait.

**Tests.** `BoxChoices.*`, in which the volume, the register and the answering box are each of any age, and the story `no_guesses`.
