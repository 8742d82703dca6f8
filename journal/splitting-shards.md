# Splitting shards

## The problem

A cluster that was made on five boxes kept its 40 shards for life. A shard runs on one core, so 66 nodes still shared 40 shards, and boxes
of eight nodes held no more than boxes of two. Choosing many shards at the start is no cure, since 2,000 cost 2.5 cores more than 350.

## Where the child's state comes from

| Option | For | Against |
|---|---|---|
| Every copy forks in place, on the parent's four boxes | No state crosses a link during the pause | The child's log would begin at a snapshot that only its parent can make. The empty beginning of a log counts as state, so claims, recovery from disks and joiners would each need a rule for children. Half the state then moves anyway |
| **The parent sends the half as messages** | The child is an ordinary shard from its first entry, on its own boxes and lane. The election, the commit and the model are untouched. The channel already resends until three disks have it | The pause grows with the bytes that move |
| Copy ahead, and send only the last changes in the pause | A short pause for idle state | At the benchmark's load most processes change every second |

I chose the second by reasoning, and did not build the others. Its weakness is bounded by choosing the cut: a shard that passes 64 MiB asks to
give up about 24 MiB at a time, and a round serves those that have asked first.

The seed is a snapshot of the parent in which the processes that stay are only names. So there is no second format, and a table that is added to
a shard later goes to both halves without anyone thinking of splits. Idempotency keys and the numbers of ended processes are known only by hashes
of whole names, and so are kept by both halves. Keys expire within a day.

A process that is not deterministic saves different bytes on different copies. Had the seed's parts been kept in the outbox, a failover could have joined
parts of two seeds and spoilt every neighbour. So each new primary sends the whole seed again, under higher numbers.

## Messages on their way

Forwarding from parent to child breaks the order for a pair as soon as a sender goes straight to the child. A barrier over all shards would
need no forwarding, but would make every split wait for the slowest box. What was built is local:

- A parcel or request bears the *edition* of its receiver's range, and a primary takes only its own. The rest stays with the sender.
- A sender that logs the split divides its unconfirmed parcels, and sends both halves under the old numbers. The child inherits the numbers that its parent had taken.
- The child holds its sends until the parent's earlier ones are confirmed. After half a second it holds only those for the shards that still lag.

The alternative to that last rule is for the child to inherit the outbox and resend under its ancestors' names. It saves about two round trips of
the pause, but every channel would carry an ancestry for good.

## Rounds

The coordinator first adds the children to the map as *standbys*, which own nothing. Only when each has a primary and three complete copies does it give them
ranges, so the pause holds no election and no swap of the map. A round splits six shards at most, or one for every 16 boxes, and the next waits until every child is whole.

**The pause misses its 100 ms under full load.** With the whole benchmark on one machine, `tandem split --to 275` cost clients 6.7 and 2.9 s in two runs that split 25 shards at once, 1.2 s with three at a time, and 2.7 s with six.
We took six so that a cluster that grows much needs fewer rounds, and because a story of the simulator needs that many.
In the second run the lanes' cycles took 200 to 400 ms, and the nodes of all boxes lagged by half a second. Each seed of 10 MB is made by four copies, logged four times and loaded by four more, in memory that is new.
Forking in place would avoid all that, and is the design to try next.

A gateway's call about one process follows that process. Any other call to a shard that splits fails as `Failure::split`, and `ask_shards` then asks both
halves. That is all that a deploy needs, since a child inherits whatever its parent had answered for. A cut that is not sealed yet is undone and taken again. A sealed
one is read on from the parent, which saves each process just before it leaves.

## What went wrong

- The first placement worked out every home again for the new number of shards, so each round moved old shards too: 52 KB were copied in a simulated
  cluster that needed none. A shard's home now depends only on the shards before it.
- A busy shard split in the simulator, and not on a real cluster. It had to be busy in five reviews running, 2 s apart, and entries of half a second made one of them fall short.
  The count was also lost whenever the overloaded primary handed over. Now every copy averages over the whole 10 s.
- I planted three bugs. The random seeds found a child that sends at once at seed 869, and a primary that takes any edition at seed 22. In 2,697 seeds they did not find a
  `Confirmed` that is logged between a split and the release of its outputs, which needs a lagging receiver and a failover within milliseconds. That rule rests on reasoning alone.

## Not done

Shards never merge.

The number of lanes is still the same on every box, and fixed when the cluster is made. Lane `n` of each box holds the shards whose number leaves `n` when divided by it. Three things rest on that:

- A shard's members are all in lanes of the same number, so a lane has one partner on each box for its heartbeats, its entries and its judging of silence.
  With four lanes on one box and three on another, each would have a partner in every lane of the other, and several times the packets in each beat.
- A lane's journal holds its shards' entries in one file. A box that changed its number would have to deal its journals out again before it voted, or return as an empty disk.
- The grid of relays and the placement count lanes alike on all boxes.

None of these can be changed in a small step, and the first touches the detection of failures, so I left it. A larger box gains through its nodes, which it chooses itself.
To change the lanes, restore a backup into a new cluster.

## Since then

The seed was replaced by forking in place: see [Splitting in place](splitting-in-place.md).
