# Boxes named as gone that are only cut off

## The problem

`tandem recover` goes on without the boxes that an operator names. If they are alive beyond a cut, and a majority, they serve
on, and what they acknowledge is lost when the two sides meet.

## What cannot be closed

To three boxes of five, two silent ones look dead, and they must serve: that is the main promise. To the two, the three look
dead, and if they are, `recover` is the only way on. No message crosses a complete cut, so neither side can know.

| Option (all reasoned) | Verdict |
|---|---|
| Refuse to name a majority | Leaves no way out after three of five machines are destroyed |
| Leases that the majority must renew with the others | It would stop whenever two boxes die |
| An arbiter, or switching the boxes off | Sound, but outside Tandem. The command tells the operator to do the second |
| Merge the two histories | Both have given outputs under the same numbers |

## What is closed

The command says when the named boxes are a majority. It calls each from the operator's machine. The box that takes the
request has every other box try each named one for two seconds, and goes on asking until the change is made. Any answer ends
the recovery. A named minority stops serving within that time.

We first trusted the heartbeats, which pass on who has been heard. They do find a lone box, which looks for any that answers.
But large sides have neighbours enough and do not look. With 15 boxes cut into 7 and 8, and one link across the cut at a time,
the first box heard nothing of the eight behind 31 of 48 links. The search found them through each of the three such links that
we tried again.

That trial also showed that the command never got so far. It asked the boxes for their status in turn, each time waiting
longer, and eight silent ones used up 40 s. It now asks all at once.

A box that returns learns from the map that it was removed, and its lanes' packets are dropped: it may have opened epochs above
ours, so the check on epochs alone would not fence it. Its lanes never get that map, since they would erase their shards, and
with them the only copy of what the box acknowledged while it was cut off.

## A client must not see both

Nothing can stop the majority, but a client that reaches both sides need not mix them. The map's `history` is the version of the last
recovery. Each answer carries it, a client repeats the highest that it has seen, and a box with a lower one answers 503.

| Option (reasoned) | Verdict |
|---|---|
| Revoke every token in a recovery | Needs no change to clients, and parts them completely. But after three real deaths every client would be locked out just when it is needed |
| A new identity in `cluster.json` | Protects only those clients that are given the new file |
| **A number that only rises, which clients learn** | Chosen. A client that never reaches the recovered side is not helped, and cannot be |

When the two sides meet, nothing that a removed box says is believed. Before, its map was taken if its version was higher, as it is once that side
has founded etcd twice, and the recovery would have been undone (read in the code). The removed box sees from its own map whether it went on without
the others, and since when, and both statuses say so. They give a time, and the command that lists the inputs from then on. The list itself can be as long as a journal, so it is not in the status.
`tandem inputs` reads the entries without running them, which reaches back past the snapshots, but cannot tell which inputs were refused.

## A new cluster, from protocol 9 on

Shutting the majority out made its acknowledgements false. Nothing can stop it, so now nothing tries to: the rest become a new cluster, and the majority is never shown the map that removed it.

| Question | Choice, and why |
|---|---|
| Change `Map::origin`? | No. Boxes drop frames of another origin, so a survivor that had missed the founding could never fetch the map. A second origin serves backups and readers' ids, and one test on maps keeps the sides apart, even through a box that was absent and belongs to both |
| Which shards fork? | All. The majority may go on with a shard that is whole here, so its readers' ids mean nothing here either |
| New tokens? | No, for the reason above. A running client of the former cluster gets 410 by its [mark](clients-as-witnesses.md), and needs only a restart |
| Always held until `tandem release`? | Only if three or more boxes are left. Fewer commit nothing until the operator adds one, which is a deliberate step too. The released procedure for five boxes, `recover` and then `box add`, thus still works |
| An operator's etcd? | The new cluster founds under keys that name its origin, and leaves the former keys to the majority. See below |

A fresh client that is given the endpoints of both clusters may still reach either.

## Two clusters in one etcd

At first an operator's etcd kept one map, so the majority was still shut out there, and lost what it had acknowledged.

| Option (reasoned) | Verdict |
|---|---|
| Refuse the recovery while the majority still writes to that etcd | It catches only a majority that can reach etcd. One that cannot goes on serving, and meets the overwritten map later |
| Let the majority found again when it finds a foreign map | The two would overwrite each other for ever |
| **Keys for each origin** | Chosen. The key follows from the map that is offered, so no path can store a parted map under the majority's key, not even a coordinator's swap |

The origin used to be a hash of the named boxes. Two sets of boxes that part from the same majority in turn would then have shared their keys, so it now
covers all boxes and the founding. That also lets a founding demand empty keys: an attempt whose answer was lost leaves two unused keys, and the next takes others.
