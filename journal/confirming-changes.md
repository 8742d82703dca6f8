# An operator's change is confirmed from three disks

**Problem.** A seat of etcd never restarts from its disk, so after a blackout the map is the newest that some host has journaled. That is
safe for shards, since no host acts on a map before journaling it. But an operator was answered as soon as the asking box *saw* the
change. For the length of one sync, a confirmed change was on no disk that counts.

Simulator seed 133155644 added a box, heard "added", and lost power everywhere 10 ms later. The box was not in the map afterwards. No
check was looking for that: the test crashed when it next picked that box. The same window would have brought back a revoked token.
Over 700,000 earlier seeds had passed, and the real-fault scenarios leave far more than a sync between a change and a blackout.

| Option | Verdict (reasoned) |
|---|---|
| Answer once the asking box has journaled the map | Survives a blackout, but not with that disk lost. An input survives any two |
| Restart etcd from its own disks | It cannot be trusted to notice an old one |
| Ask three boxes, with a new pair of frames | Needs its own retries, and a choice of boxes when some are dead |
| **Put the journaled version in each heartbeat** | Chosen. The asking box counts itself and its neighbours, of which about six serve |

It costs a few bytes a heartbeat, and a change takes a sync and up to 40 ms longer. Where fewer than three boxes serve, their disks are enough,
or nobody could drain, remove or recover there. If a needed disk is stuck, the answer after 8 s is "unknown".

**A box can no longer remove itself.** The others shut it out as soon as they see that map, so it would never hear that they had saved it.
It answers 503, and the command goes on to the next endpoint.

`ConfirmedChange` in `tests/simulation` cuts the power at the moment of confirmation, and wipes each pair of disks in turn. Before the cure
the revoked token came back for 9 of the 10 pairs.
