# Opening the data of any release, while speaking only two protocols

**Problem.** With protocol 9, a host refused a stored map of protocol 7, and so every folder of 0.5.0. A review found it by reading. Fifteen branches outside the runtime also served only
protocol 7. One gave a wrong answer: a box that had missed `tandem upgrade` hashed `1e3` in the old way, and refused a true repeat with 422.

A stored map cannot tell a cluster that was stopped as a whole from one of 0.5.1 that never had `tandem upgrade` and is being rolled. Links open in the second case, since the programs are neighbours.

| Option (the first three only reasoned) | Verdict |
|---|---|
| Go on speaking protocol 7 | It keeps the fifteen branches, and more with each release |
| Raise the protocol as the map is decoded, as for 0.4.0 | One line. But in a roll two boxes would read one version of the map differently, and a new primary would log events of protocol 8 that could reach a box of 0.5.0 through one of 0.5.1 |
| Raise it when etcd is founded anew | An operator's own etcd is not founded anew |
| **The coordinator raises it, in the first map that records any box's start** | Chosen. A host acts only on maps that record its start, so no lane or gateway ever sees the old protocol |

The coordinator does so once most boxes have its program, and every box that it hears of can run a protocol that it can too. It picks the newest that all of those share. During a roll it proposes nothing.
An old coordinator then records the new box's start, which tells that box that the cluster is running, and it exits with advice before its lanes have taken a map.

**Checked** on five real boxes that 0.5.0 founded, once each with Tandem's etcd and an outside one. A whole stop led to protocol 9. Under 0.5.1 without an upgrade, a rolled box exited and went back,
both as the coordinator and as another box. Three boxes restarted at once led to protocol 8, and the roll then went on. No input was lost.

The runtime keeps its old rules, since old journals replay by them, and a gateway still sends `former_digest`, since shards have stored such hashes.
