# One list of branches

**Problem.** Nine known issues came from one question: is this position part of this cluster's history? Consumers' ids, producers' timelines and clients' marks each had their own answer, made of
origins, counts of forks, foundings, folder stamps, partings and pauses. Each of those detected one way of going back, and the bugs were the ways that none detected, or that one detected by mistake.

| Row | What went wrong |
|---|---|
| [A recovered tail](bugs/recovered-tail-is-skipped.md), and [its plain ids](bugs/recovered-tail-keeps-its-plain-ids.md) | Records that only a cut-off primary had lay below the reader's id |
| [Twins](bugs/twin-id-skips-a-backlog.md) | An id of old folders passed for an ancestor's |
| [Bookmarks](bugs/stored-id-after-parting.md), [the folder stamp](bugs/chmod-resets-readers.md) | A reader lost its place, or was reset, for nothing |
| [Positions](bugs/position-raised-without-a-timeline.md) | A monitor's reading passed for the producer's |
| [Clocks that went back](bugs/witness-after-many-pauses.md) | A mark had only a time |
| [A kept majority](bugs/ids-fall-in-a-kept-majority.md), [a second restore](bugs/second-restore-with-an-earlier-clock.md) | No rising number can order two histories that never met |

## The mechanism

The cluster no longer tries to notice that it has gone back. It draws a random *branch* whenever it could have: at every cold start and every accepted loss. The map lists the last 64, and each shard logs the list with its first entry in a new one.
For each branch that it leaves, the shard keeps two stamps: how far it shares that branch's records, and where its own begin. A backup has the list, and a restored cluster has a random branch of its own already.

| Who asks | The rule |
|---|---|
| A consumer's reader | Its id names the branch that gave it out. It is reset if it lies beyond what some shard shares, or if a loss has followed. It keeps its place unless it lies beyond where some shard's own records begin, and then goes back to there |
| A producer | Its timeline is the branch. The shard compares it, and a `PUT` without one gets 428 |
| A client | Its mark names the run, which is six random bits of the last cold start. It stands if some shard was in that run at that time |

## Choices

**When a cold start is.** An operator's etcd has no founding, and a founding does not mean that every box has restarted. So the coordinator draws the branch in the map that admits a new incarnation while no admitted one reports.
A host acts only on a map that has admitted it, so no shard serves before. A coordinator that has just restarted alone would draw one too, so that swap waits for reports from a majority, as a take-down does.
If a minority lives on unheard, a branch is drawn for nothing. That costs a producer one 409. A mark within a second of a branch's edge stands in any run, so that a box which hears of it late causes no false 410.

**What a recovery doubts.** The first plan was to let a record belong to the branch in which a reading first covered it, and to order streams by branch and then stamp, with nothing rewritten.
That needs a count of branches in every position, for which a stamp has no bits, and it marks all that an absent reader has not read. But a committed record is in both histories whoever has read it. So only entries that are not known to be committed are in doubt.

| Option | Verdict |
|---|---|
| Leave the tail where it is, as 0.6.1 did | A silent skip |
| Set the reader back to before the tail | It repeats other shards' records, and their earlier acknowledgement hides the tail all the same |
| Give the tail new stamps, by what the new primary knows of commits | [Tried before](bugs/recovered-tail-is-skipped.md). After a restart the tail is the whole log since the snapshot |
| **The same, and the log says five times a second how far it is committed** | Chosen. The note rides in an entry that is logged anyway, and has about 10 bytes. The moved records say `perhaps_repeated` |

The moved records also get new plain ids. A device would otherwise drop one in silence if it had taken the other history's record of that number.
The study proposed only a `reset` for a plain id in the tail. But the reader would then store that same id again, and be reset at each connection until the process next emitted.
An output knows its records' times only by blocks of 64, so a process that emitted in the doubtful time repeats up to 63 earlier records of that era in its own stream, after a `reset`. Its consumers' records are exact.

A blackout doubts nothing, since its tail is committed by the next term and readers may have had it. Images of running machines can therefore still hide a tail, which is part of [disks that go back](../docs/promises.md#when-every-disk-goes-back).

**A reader that saw a blackout after the backup.** Its branch is unknown to the restored cluster. To name the parent too is not enough, since a twin that left the parent before the cut has the same one.
So an id also has the time up to which its branch shares the parent's records. That made it 75 digits in place of 52. The 27 spare bits of the old form would have held the branch alone.
After two blackouts the reader is a stranger: it gets `reset`, begins at the acknowledgement, and the records up to its old place say `perhaps_repeated`. Its new ids [carry that place](bugs/what-restores-forgot.md) until it has passed it.

**The list is in the map too.** With lists only in shards, one that was set back past a branch would lack it, and the gateway would have to work out where it stood from the others' lists. Now it fills in what it has missed, and all lists agree.

**Six bits for a mark.** The study had a hash of the branch in place of origin and forks. But a restored cluster must let the original's clients in, and a twin's must be turned away, and only the origin tells those apart.
A run always differs from the one before it, so a mark of the run that the disks went back into is always caught. If the lost history had a cold start of its own and the clocks went back too, one in 64 is missed.

**Plain ids that fall.** `tandem branch` is the operator's word, like etcd's `--bump-revision`. It also renumbers the records that wait in consumers, since a device would drop those too, and marks them.

**One record, two ids.** The fault scenarios `erasing` and `growing` showed what it costs that an id names the branch that gave it out: a record that is read on both sides of a blackout has two ids, which agree in their first 43 digits.
In 0.6.1 only a restore, a recovery or a move of the folders did that. The manual never promised one id, but a reader could have relied on it, so there is an upgrade step.
An id that named its record's own branch would be stable, but a stream's position rests on what every shard has promised in the present one. That design was not built.
The rule `consumers_miss_nothing` now allows a second id only if it differs in its branch and follows an outage or the upgrade. It also demands that each reader's ids rise.

## What went, and what is frozen

Gone: the gateway's watch for marks that are ahead of the clock, with its rounds of questions, and the intersection of pauses. In protocol 11 no shard logs `Parted`, notes a pause or remembers who has read a position.
Those three stay in the runtime for as long as it replays protocol 10, and `bookmark_of_0_6.cpp` for as long as readers may have stored an id of 0.6. Until `tandem upgrade`, a mark that is ahead of clocks which went back is no longer caught.
At the upgrade the first branch takes over the old timeline and the old marks' bits, so no producer or client notices it.

The folder stamp stays, only to make plain ids jump. So a `chmod` in a blackout still makes them jump, which resets nobody. To spare that, the stamp would have to trust a folder that was both moved and given another mode.

## Tests

`ShardBranches.*` and `BranchBookmarks.*` have the two halves of the rule. `RecoveredReaders.*` cuts a primary off in the simulator before, while or after its last input is shipped, recovers from it, and compares what the reader got with what the process has.
Two scripts that an earlier model wrote now stop at the 428 of a position's `PUT`: `narrow_token_raises_position.py` and `late_position_after_delete.py`. A copy of the first that sends the timeline passes. The second was not run that way.
`Twins.*` and `ReturningReaders.*` run real clusters.
