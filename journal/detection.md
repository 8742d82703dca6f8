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

At full size, in a run that was seconds behind, heartbeats came up to 124 ms apart, and in most seconds under 80. A shorter
silence would gain 30 ms of a wait of 300 and halve that margin, so it stays. An idle cluster of 1,000 nodes uses 0.51
cores: 0.22 for etcd, 0.20 for control threads and 0.08 for lanes.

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

## Who is in touch

Every box must know within a second whether it hears a majority. At first each heartbeat carried an age for every box.

| Option | Verdict |
|---|---|
| Send the ages less often (reasoned) | Still linear, and news must cross up to seven hops in that second |
| Flood only broken links, and search the graph (reasoned) | Flat, but silence would count as good news |
| **An age for each number of hops, and all ages only on request** | Flat while all is well. A box asks once any age passes 400 ms |

| Simulated payload from each box, kB/s | 25 boxes | 100 | 400 |
|---|---|---|---|
| An age for every box | 9 | 20 | 65 |
| An age for each number of hops | 7.7 | 8.1 | 8.2 |
| The same, over the 2 s after a death, maps included | 7.8 | 13 | 30 |

The worry was that one stalled box, which ages all that lie as far away, would make sound ones seem absent. With every control
thread stalled for up to 170 ms three times a second, none ever did, at 25 or 100 boxes. At 300 ms some did.
The three boxes of the council are the exception to flat cost: each takes four small reports a second from every box.

## Slowness

Stalls form a graph of who waits for whom, and the fewest boxes that explain it are blamed: after 600 ms with several
partners, 1.5 s with one, and [later when boxes are overworked](patience.md).
A box taken down as unreachable has no traffic and so looks well. It must reach every other
box before it returns, and each recent failure doubles its probation, up to 30 s.

A box's word on its own disk or lane counts after 450 ms. Lowering that for the disk alone changed nothing on real boxes, because
a frozen file system blocks the lane's thread. Five real boxes of two nodes, one with its file system frozen:

| Limit | Longest wait in three runs | Longest acknowledgement |
|---|---|---|
| 600 ms for a lane | 844, 934 and 1,004 ms | 882 to 1,109 ms |
| **450 ms** | 596, 598 and 703 ms | 817 to 1,021 ms |

The victim also led etcd, and in the run whose log was read the swap took 114 ms. One try at full size, on a busy machine, fell behind
in its first seconds, with many boxes taken down as silent, and so says nothing of the disk.

## Wrong guesses

- Replication's own stalls were expected to reveal any cut. Two boxes can share no shard and still carry each other's
  messages, so lanes now ping the peers that they send to.
- A fixed ring of observers looked simpler. With 19 of 45 real boxes down, one detection took 1,047 ms, and the
  simulator showed why: too few observers were left. The rings now close over boxes that are down. In 40 simulated runs that
  kill 21 of 45 boxes in random order, singly or in pairs, the slowest detection takes 200 ms.
- A box that restarted within milliseconds was readmitted on its dead predecessor's last report, and taken down again.
  Distrusting that report was half the cure. With delays of up to 20 ms, 253 of 1,500 quick restarts still cost two failovers:
  the new host came up, and late accusations of the old one took it down. Those now count for nothing in the 180 ms after a
  return, and it is 0 of 1,500.
- After any box came or went, no stall counted for 600 ms, so the second of two stuck disks waited twice. A box that was
  stuck well before the change now counts at once.
- On one stalled link the accused was blamed. Under 5% loss that can be the sound end; recent stalls now break the tie.

## What holds a host up as it starts

Boxes were sometimes taken out in a cluster's first seconds. We sampled the kernel stacks of the hosts' threads, on three
boxes of 33 nodes and a machine at load 60 to 100.

| Found | Measured | Now |
|---|---|---|
| A lane launched all its nodes in one turn, and each launch waits for the scheduler | Longest turn in 33 starts of a box: median 195 ms, worst 655 ms | One launch a cycle. Longest turn or launch in 24: median 75 ms, worst 381 ms |
| Each doubling of the descriptor table waits out an RCU grace period, and stops every thread that opens one | Up to 132 ms, in lanes, gateways and the listener | The table is grown before there are threads |
| A thread waits for the address space's lock | Up to 112 ms, also in a control thread | Unchanged |

The first two can make a lane look stuck at the start, but not a box silent: a control thread launches nothing, and was not
seen waiting for a descriptor. It was seen runnable for up to 176 ms, by a sampler that was itself delayed. So the silent
boxes, and one needless "stuck lane" later in a test on an overloaded machine, are put down to the machine without proof.

## Work that looks like a stall

These exceptions were not enough, and [one rule](patience.md) has replaced them.

The first full run of CI, on a machine at a load of 80, took sound boxes down in two situations. Within 1.4 s of a
cluster's first map, while links, nodes and etcd were all starting, a box counted as unreachable. And under
AddressSanitizer a lane that copied a 100 MB snapshot counted as stuck, so the next box began the same copy: a client
waited 10.3 s. Both now get the 3 s that a widely slow cluster gets: any stall while a shard is unborn, and a lagging lane
while a shard lacks a copy. With eight clusters starting at once, 10 of 40 had a needless failover before and 1 of 40
after, though the load was 100 for the first figure and 65 for the second. 5,610 new seeds passed, with a longest wait of
3.55 s.

A box that rejoins takes as many copies at once as a repair does, while every shard still has three. A series of kills at
full size showed about three needless "stuck lane" failovers in seven minutes, so a move now counts as such work too. That
they happened during moves is a guess.
