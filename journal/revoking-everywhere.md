# When a revocation is confirmed

**The problem.** A revocation was confirmed once three disks had it, while other boxes went on serving with the token. Three tests of real clusters showed it: a box that was
[cut off for a moment](bugs/revoked-during-a-short-cut.md), and boxes that [lacked a module or had a stuck disk](bugs/revoked-at-a-box-that-lags.md).

| Option | Verdict |
|---|---|
| Ask the coordinator about every request | A round trip for each, and no input may wait for the control plane |
| Have the coordinator judge the token of each change | Stops new admin tokens, but not inputs or reads |
| Stop serving at each newer map that is heard of | A large cluster makes four maps a second during a repair, so clients would be sent away all the time |
| Wait for every box | One dead box would block every revocation |
| **Wait for every box, or until its right to serve has lapsed** | Chosen |

**How it works** (`cluster/map/map_spread.hpp`). A box already served only for a second after it last found itself in touch, which means that it had heard most boxes within the second before.
Now it also renews that right only while no box that it hears has a later map. Once most boxes have the revocation, a box that lacks it either hears one of them or is out of touch within a second.
So its right ends within two. The box that took the command waits 2.1 s from then, unless every box that may serve has shown the map in a heartbeat. No frame is new.

**What nearly went wrong.**

- A box that has made a swap can die before anybody has fetched that map. If etcd is away too, "every map that it has heard of" would never come, and the whole cluster would stop serving. So a version counts only while its box is heard.
- In a run of maps a slow box may always be one behind. So it need only reach the first version that it heard of, since a fetch brings the other box's newest.

**Cost.** A change of tokens takes about 2.2 s if a box has fallen silent within the last three seconds, or is drained and silent. It takes no longer otherwise. The box that takes it sends a heartbeat to every other, also in a large cluster.

**What it rests on.** The boxes' steady clocks run at rates within 5% of each other. Beyond nine boxes, news of the majority can also reach a box through neighbours that all lack the map.
That keeps it serving only if those neighbours hear of the map and cannot fetch it for two seconds. The status, the history, the metrics and signing in are still judged by the last map that a box knows, since a stopped cluster must be watched.
