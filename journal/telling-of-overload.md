# Telling of overload and outages

## The problem

A session in a browser showed five false things. Under overload the page flipped between Safe and "look for a slow or failing handler", and the machine's processor figure did not move.
An overload of 65 s was later told as "Clients waited up to 10.2 s". Three frozen boxes were told as one or two stuck disks. A state of 8 MB was listed with 5 to 11 bytes.
A process with 2 events a second was listed as busier than one with 129.

## Overload

A gateway sees refusals only while clients send, and cannot tell an overloaded shard from a stuck one. So the lane looks at its primaries ten times a second: a shard that pushes back *and makes progress* is overloaded.
The verdict lingers for 3 s, because such a primary catches up in bursts and hands over. With three hot shards on five boxes, the page said Overloaded from 4.6 s until the backlog had gone, over 130 s, with no flip.
It also named five idle shards that shared nodes with the hot ones. Those would turn inputs away too, so they stay in the list, after the busier ones.

`load_percent` uses the time in which a thread ran *or waited for a core*, since a box that shares its cores is at its limit well below 100% of processor time. For the disk, the share of time spent writing
was rejected: syncs are batched, so that nears 100% at a modest load. The length of syncs, against the length at which the box is taken down, is used instead.

## Incidents

No box can follow an input through its client's retries, so the history records *when* inputs were turned away, and gives the incident's length as the bound. In the run above, the client's longest wait was 133.4 s, and the text said 134.1 s.

| Where to keep that, and who was unheard | Result |
|---|---|
| New fields in the history | It is part of two frames, which cannot gain fields |
| As milestones | Needs no new format, but a process that is pressed once a minute would push every failover out of the last 1,000 within a day |
| A second small value that merges in the same way | Chosen |

The "stuck disk" was a write that was under way when the box froze, and so was 12 s old when it woke. The first try counted a disk's stall only from the box's last long pause. A box which pauses often would then never report a disk that really is stuck,
so only the pause's own length is taken off.
In three freezes of three boxes with each rule, none was taken out afterwards.

The story `EveryBoxBeingSlowCondemnsNoneButAStuckDiskAmongThemIsFound` led to that thought. It seemed to fail with the excuse switched off too, so the first try was wrongly cleared.
Fresh builds did not bear that out: the failing tree passes with the excuse off. One seed proves little here, since the first try also passes in a later tree. Many seeds settle it:

| Rule | Seeds on which the stuck disk is missed, without a spare |
|---|---|
| Count from the last pause | 12 of 60 |
| Take off the pause's length | 0 of 360 (and 0 of 30 with a spare) |

Another wrong guess was the rule that makes a coordinator which has slept watch a stall anew. Both rows have that rule.

## A process's figures

The size came from the last audit, and audits are rationed by events. Auditing more often would change every replay. A listing now saves the states that have run since they were last saved, on the primary alone and within a budget:
1 MiB for the rows shown, and 16 MiB to sort by memory. Using the larger budget always was rejected, since the dashboard lists every 5 s.

Processor time is sampled every 10 ms, so among thousands of quick processes some always get a sample. Ignoring small counts would hide a rare slow handler, so a sample now also notes how much longer its step ran.
Fewer than four samples count only if one ran on for 0.2 ms. Ties go by events a second.
