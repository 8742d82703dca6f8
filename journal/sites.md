# Three sites

**Problem.** A utility must be able to lose a control centre. Zones and five members existed, so the first step was to see what they did not yet do.
The kernel had no `netem`, so the benchmark got a delay of its own: a TUN device for each zone, which costs about a core among nine boxes. The simulator got distances between zones.

**The loss itself was already quick.** Before any change to the product, nine boxes at 20,000 messages a second waited 73 ms when a zone froze, and 155 ms with a round trip of 10 ms, in one run each.
The faults were elsewhere. Each row below was measured by switching that one change off, in the simulator with a round trip of 10 ms unless it says otherwise.

| Change | Without it | With it |
|---|---|---|
| Columns in place of a ring, for 24 boxes and 768 shards | A box executes 40 to 192 shards, and stores 88 to 224 | 96 and 160 on every box |
| A cut between two zones is judged as one fault, among 24 boxes | Waits of 3.9 to 4.7 s in a cut of 4 s | 0.36 to 0.44 s |
| The same among nine | 0.23 to 0.29 s, but the boxes that were taken down were not just one zone's | 0.37 to 0.41 s |
| The same among five, between the two zones of two | 1.1 to 1.2 s | 0.39 and 0.46 s. A zone of one box still takes 1.2 s |
| The council has a box of each zone | With boxes numbered site by site, the lost zone was not down after 0.7 s | It is. The waits are 0.09 to 0.12 s either way, since a take-over needs no map |
| A claimant that gives way to a rival backs off | Two of 1,000 seeds fail. One shard took 9,701 rounds and 80 s to elect a primary | None fails |
| No batches for a spare across zones | With one near member slow, a commit waits for it | It waits for the near spare |

## On real boxes

Nine boxes of one node carried 50,000 messages a second, and each run lasted until the lost zone's spares were copied. **The machine had a load of 70 to 110 on 32 cores,** so the target of 0.5 s is neither shown nor refuted.
No run had a wrong answer, or took down a sound box. The lost zone's shards had new primaries after 51 to 83 ms, or 92 to 133 ms with the delay. Each pair is one run's longest wait with the fault and outside it, in ms.

| Processes | No delay | A round trip of 10 ms |
|---|---|---|
| 5,000 | 194 (110), 137 (111) | 202 (83), **608** (280) |
| The same, with the disks in memory | 213 (43) | **1,501** (353) |
| 10,000 | **626** (206), **623** (668) | **2,331** (1,754), **2,266** (1,423) |
| The national load at its default rate, with 200,000 and a storm | | **1,503** (996) |

Seed 37000692 never handed a shard to its home, which lay 22 ms away while that seed counted 10 ms as late. The rule is meant to keep the lead from a slow member, and it cannot tell slow from far.
At first it was left, and the seeds stopped combining the far zone with that shortened time. That hid a fault which the default timeouts have too. [It is cured](simulator.md#with-sites), and the seeds combine the two again.

## Placement

The planner walked a ring in hashed order, and took the first box of each zone. A box that followed a long run of other zones' boxes was the first for all of them.

| Option | Verdict |
|---|---|
| A ring that alternates the zones, or a position in each zone's own ring | Reasoned. It is balanced, but one new box shifts half of its zone against the others, however large the cluster |
| Rendezvous hashing in each zone | Reasoned. It is balanced and moves little, but a box gets about 30 partners in place of 8 |
| **The nth box of each zone forms a column, and a shard uses its home's column and the next** | Chosen. The last box of a zone takes the place of one that is removed |

At 24 boxes, one more box moves 16% of the copies, three more 30%, and a replacement 20%. The ring moved 16, 31 and 22%. The least possible is 4, 11 and 4%.
Columns apply only with two spares, so `tandem upgrade` alone moves nothing.

## A cut between two sites

The rules for stalls take a trouble that more than two boxes share to be common to all, and wait up to 15 s. The rule for silence counts accusers, and so condemned boxes at both ends.

| Option | Verdict |
|---|---|
| Relay through the third site | Reasoned. No box would be lost, but logs, copies, heartbeats and etcd would each need a second route |
| **Take one of the two zones down as a whole** | Chosen. The cluster is sized to lose a site anyway, and such boxes already stay out until they reach every serving box |

Two coordinators may choose different zones. Only one swap wins, and a zone that is down no longer counts as an accuser of zones.

**Wrong guess: that all watched links could be counted.** Once some of a dead zone's boxes were down, the rings closed, and a new neighbour that has never been heard is never accused.
Up to five of eight dead boxes were still up after 0.7 s. Only the links that do not depend on who serves count now.

## A cut that moves

With one site on probation, a cut between the other two got no verdict on a zone, since too few boxes would have been left. The rules for single links then took the boxes down one by one.
The site on probation now counts as left if it reaches every serving box, and one map makes the exchange.

| Longest wait | Before | Now |
|---|---|---|
| The simulator, with six and nine boxes | 2.5 and 2.4 s | Under 0.8 s |
| Real boxes on a busy machine | 1.3 to 2.6 s, and once 5.6 | 0.3 to 0.5 s in four runs |

A run with splits, deploys and backups then waited 3.2 s, until the cut moved again. In the simulator, five of 150 such runs **stopped a shard for as long as the cut lasted.**
While a site is down a shard has four members, and three paths gave it a fifth in a site that had two already. That site was then taken down.

| Path | Now | Runs that stopped, with this and the earlier cures |
|---|---|---|
| A split's child was exempt from the rule against a third member | Only for a box that may have its half, while no member does | 13 of 600 |
| A move dropped the leaving member first only if the shard had five | Also if it has four, and the joiner's zone is full | None of 600, with waits of up to 1.2 s |
| A former member was taken back into a full zone | It waits for a move | This was found by watching the maps, and had stopped none |

**What is left.** A shard with fewer than three holders still takes back a former member of any zone, since that ends the wait for acknowledgements soonest. Until it has moved, that site cannot be lost.

## etcd's seats during a cut

A new seat takes the list of members from the first seat that answers it, and ends if it is not on that list. In the third site that could be a seat which was cut off from the leader. The steward then tried again every 3 s.
While a seat starts, its host now keeps it from the seats that the steward does not hear, or whose boxes are down as `unreachable`. Nine boxes were healthy again 1.4 s after a cut had moved.

The status also counted a seat as missing on a box that it could reach and the leader could not, or the other way round. A zone that is down for a cut now needs no seat, and those that the leader hears count.
Handing etcd's lead to the third site would keep all five seats at work, but the steward does not know who reaches whom (reasoned).

## What is copied while a site is away

The planner used to restore all five members, three of them in one zone. That stores half as much again on each survivor, and must be undone on the return.
Now a zone takes no third member in place of a box that is down, so a shard has four, and a survivor stores a fifth more. A box whose disk is nearly full takes none.
Copying nothing at all was rejected, since one more death would then make acknowledgements wait for a whole copy (reasoned).

Memory is not part of that rule. Three members still execute, and a box that is short of memory puts cold processes on disk.

When the first box of a zone returned, its shards had five members again, and the map forgot the copies on the second. They are now kept for 10 s after a box of that zone has come up.

## A dead box's primaries

A take-over goes by the members' order, which gives each of four boxes a quarter by number. With uneven traffic one of them can get all the busy shards.

| Option | Verdict |
|---|---|
| Keep the members ordered by load beforehand | Reasoned. It needs no second hand-over, but makes maps whenever the load shifts, and plans only for single deaths |
| **Afterwards, name another executing member as the shard's home for the time being** | Chosen. The hand-over to a home exists, and nothing is sent or planned while no box is down |

In the story, two busy shards that fell to one box are apart within five seconds. With a threshold of a fifth of one shard's rate, one seed moved a shard a second time, so small differences are left alone.
Only the dead box's shards move, and only among the members that execute them. A box that shares no shard with it still gets none.

## Clients

Each client asked one or two other boxes whether the fault was its own link's. All of those can lie in the lost site, and the TypeScript client took the first two of its list.

| Option | Verdict |
|---|---|
| Tell clients each box's zone, and keep the standby in another | Reasoned. It saves a handshake in a third of the moves, but needs a new field in two protocols, and does nothing for boxes that fail together without a name |
| **Ask more boxes at once when the first stay silent** | Chosen. A zone that can be lost has under half of the boxes, so asking half finds one outside it |

**Wrong guess: that a round trip of 30 ms would make a busy lane look dead,** since a ping is given 21 ms. It does not: the claim also takes half a round trip, and by then the voters have had their answers. Nothing was changed.

## etcd's quorum among five boxes

Two of five boxes are silent, and a third restarts. Its seat has forgotten all, so the first two must be a quorum by themselves.
Or the silent two return, and the first two die. Then the other three must be a quorum. These two sets share no box, and until the third fault the cases look the same, so **no rule bears both**.
One test demands the second for cuts of up to 48 s, and the known issue's test demands the first after 5 s.

| Option | Verdict |
|---|---|
| Give the silent seats up after 4 s | It passes one test by failing the other |
| Found a new etcd from the three, trusting the restarted box's disk | Reasoned. If that disk is old, the map can fork |
| **A host that is told to stop first has the silent seats given up** | Chosen, since a planned restart is known beforehand. A crash in the first minute still ends the quorum. Six boxes bear it |
