# Finding a dead box in 180 ms without condemning a slow one

**Problem.** A silent death must be hidden in 0.5 s, also when the victim is the coordinator or etcd's leader, on a
machine whose threads are descheduled for tens of milliseconds, at a cost for each box that does not grow with the cluster.

## How long to wait

Simulated, 25 boxes, a heartbeat every 40 ms. The wait is the longest that any client saw, over 20 silent kills among
which are the coordinator and the store's leader. Then each box's control thread was stalled once a second for a minute,
for a random time up to the one given.

| Silence | Wait, best to worst kill | Needless failovers: stalls to 90 ms | 130 ms | 170 ms | 220 ms |
|---|---|---|---|---|---|
| 120 ms | 91 to 333 ms | 11 | 135 | 163 | 210 |
| **180 ms** | 150 to 394 ms | 0 | 0 | 60 | 137 |
| 250 ms | 204 to 464 ms | 0 | 0 | 0 | 4 |

The simulator's code takes no time, so 250 ms would leave nothing for promotion and backlog. A link on which gaps have
ended by themselves earns a third more than its longest recent gap. An observer that was itself stalled discounts that time.

## Who decides (reasoned)

| Option | Verdict |
|---|---|
| One coordinator, elected by a lease | Its own death costs the lease and then the detection, one after the other |
| The victim's observers swap the map themselves | Quick, but they cannot see that many boxes are slow at once |
| Flood every opinion to every box | A stall of all disks makes every box talk to every other |
| **Every box reports to the first three in line** | The second holds the very reports that condemn the first |

Three accusers of about six observers condemn, so two deaf boxes cannot. Before it takes a box down, the coordinator
calls the roll and needs a majority within 90 ms. That costs a round trip. Without it, the minority side of a fresh
partition could fail over in the second before it notices that it is one.

Knowledge of who is in touch travels as one byte for each box in every heartbeat. So a box sends the same number of
frames at any size, but not the same bytes: 9, 20 and 65 kB/s at 25, 100 and 400 boxes. At 4,000 that would need bitmaps
or a slower second round. The three boxes of the council each take four small reports a second from every box.

## Slowness

Stalls form a graph of who waits for whom, and the fewest boxes that explain it are blamed: after 600 ms with several
partners, 1.5 s with one. If more than two boxes look slow, the cause is probably shared, such as one disk under them all,
and nothing happens for 3 s. A box taken down as unreachable has no traffic and so looks well. It must reach every other
box before it returns, and each recent failure doubles its probation, up to 30 s.

## Wrong guesses

- Replication's own stalls were expected to reveal any cut. Two boxes can share no shard and still carry each other's
  messages, so lanes now ping the peers that they send to.
- A fixed ring of observers looked simpler. With 19 of 45 real boxes down, one detection took 1,047 ms, and the
  simulator showed why: too few observers were left. The rings now close over boxes that are down.
- A box that restarted within milliseconds was readmitted on its dead predecessor's last report, and taken down again.
- On one stalled link the accused was blamed. Under 5% loss that can be the sound end; recent stalls now break the tie.

## Left open

The cluster's clock is the median of a box's and its neighbours'. If most clocks step back together, logged time stands
still until they catch up, and no timer fires meanwhile.
