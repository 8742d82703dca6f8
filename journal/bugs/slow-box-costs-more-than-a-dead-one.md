# Clients waited for a copy that nobody hurried

**Found by** two models, one testing the core and one testing large shards under load.

In each of these four bugs a slow box cost clients more than its death would have. One part of the code made inputs wait for a copy, and the part that could have supplied it judged by a rule of its own that nobody was waiting.

| How it showed | Cause | Fix |
|---|---|---|
| Two boxes were short of processor time. The shards that had both as backups took only a trickle for as long as that lasted, beside sleeping spares | The primary holds inputs while every backup is behind, but took such a backup for a sound one when it came to spares | Once inputs have waited half a second for that reason, it calls a spare (`Duties::replace_slow_backups`) |
| One box was slow, and another died. Inputs waited 7 to 8 s | The spare saw two live copies and woke at leisure. The waiting inputs made its lane pressed, which put it off further | The same call, which also hurries a spare that has begun to wake |
| After a site's loss a joiner's source died, and acknowledgements waited 20 s | Its next source was a spare that was still loading, and that answered "not yet" | A backup that is not ready refuses a copy that clients wait for, and such a copy turns to the primary after each failure |
| While a site was away, each stall of 1 s of one disk cost up to 6.6 s | The box sat out a growing probation while its shards waited for whole copies | A box that passes its trial returns at once if a shard of it has fewer than three copies. The joiner goes on beside it. That holds for a box that paused or restarted too, but not for one with bad links |

In a storm every backup is behind, and a further copy would only add to the work. So a spare that the map has not named is called only if the primary's own node keeps up and the spare's box is no worse off.

**Wrong at first.**

- That guard also covered spares that the map had named. On a busy machine it then held for seconds, and the second bug still cost 10 s. Such a spare wakes anyway, so hurrying it adds no work.
- A spare was called whenever every backup was behind. Two existing tests showed that it then woke though no input was waiting.
- Slowing a simulated node's turns did not show the first bug, since a turn takes any amount of work. Stealing its cores did not either, since the primary sees that and stops waiting. The simulator now has nodes that are slow in secret.

**What it gained.** These are the finders' scripts, once each, on a machine with two to three runnable threads for each core.

| Longest wait | Before | After |
|---|---|---|
| Two slow backups | 29 s of 30 | 2.9 s |
| A slow box and a death | 7 to 8 s | 2.6 s |
| A loading source | 20 s | 1.2 s |
| Four stalls of 1 s | 6.6 s | 2.4 s |

The first two ran twice more on the finished code. Beside a build and seven other clusters they broke the bound, with 5.2 and 8.4 s. Beside the gate alone they took 1.9 and 3.1 s.

**Cost.** A spare that is called executes until the named backups have kept up for a second. A disk that keeps stalling may return between its stalls until its replacement is complete, and each return is a change of the map. The loss of a site was not run again on separate machines.

**Tests.** `SlowBoxes.*`.
