# Healthy needs fresh proof

## The problem

Asked within a second after three of five boxes died, the status said healthy, and that two more could fail. A shard that was stuck while nobody asked it
counted as safe for ever. Both took the absence of bad news for good news. The cure must not call a sound cluster unhealthy on a busy machine, and the status
must still come within a third of a second.

## Boxes

| Option | Result |
|---|---|
| Want figures from every serving box | Cures the first case. But figures come from a thread of ordinary priority, over a link that also carries modules, so a busy box would look dead. Rejected by reasoning |
| Wait longer for a box that is still heard of | A dead box is heard of for a second, so the status would be late just when it is wanted |
| Ping a box whose figures are 30 ms late | Chosen. Its control thread runs ahead of other work. One that is silent for the 250 ms of a round is being accused by its neighbours anyway |

Reading the code showed a second hole: requests that overlapped shared one round of questions, so one that came after a death could be given an answer from before it.
Making it wait for the open round would take up to 500 ms. Rounds now overlap, and start at most every 30 ms. A round also allows once for its own thread having been late.

At most 16 boxes are pinged, since each ping may cost the control thread a handshake. So the first status on hundreds of boxes, with no links open yet, may say unhealthy. That was not measured.
On 60 and on 100 idle boxes of one busy machine, each box was asked three times in turn after `tandem up`. All 480 answers said healthy, and the slowest took 100 ms.

**What failed.** `waiting_for` at first named a box as soon as it missed one answer. A test then ran `tandem recover` on those boxes, which refused, since they had been heard within the second.
The list again names only boxes that are unheard.

## Idle shards

| Option | Result |
|---|---|
| Each box commits a probe before it answers the status | A commit can take longer than a round on a busy disk. A late one would either make the status flicker, or prove nothing |
| Judge from what the lane knows, and log nothing | Shows a missing primary or silent backups, but not a stuck disk or node, since nothing waits for those |
| Probe in the background, and use the rule of 3 s that requests have | Chosen: every 5 s, and every second while the status is being asked for |

Probes fall on multiples of the cluster's clock, because any entry quickens a lane's heartbeats for a second. They count as no event and no client's wait, or an idle cluster would chart 40 events a second.
A probe that is lost in a fault is sent again at the next turn, since the gateway's own retry can take 4 s.

Five idle boxes used 0.26, 0.28 and 0.27 cores, where 0.5.1 used 0.24, 0.24 and 0.25 (`tandem bench --load idle --processes 1000 --seconds 20`, run alternately on a busy machine).
That build had other changes too, so not all of the difference need be the probes'.
