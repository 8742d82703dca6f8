# A primary renews its term without a pause

**Problem.** Each change of a shard's members raises its epoch, and its primary must then claim a new term. When a site dies in a storm, the map's verdict makes every shard do that about 0.2 s later, at the storm's height.
On slow machines the shards with a commit over 100 ms old rose from 20 to 99 within 0.2 s.

A trace in the simulator showed three costs:

1. A member refuses the old term's entries from its promise on. Two shards in three have only three members left, so the claim waits for the slowest of them.
2. What the primary ships meanwhile is thrown away, and sent again in the new term. A robbed member pays for it twice.
3. Acknowledgements that are on their way when the claim is won name the old term, and were dropped.

## Options

| Option | Verdict |
|---|---|
| Delay the map's verdict | The longest wait is 9 to 32% worse on every load of the table below. Until the new term, a primary goes on sending to its dead members, and the simulator's links take all that |
| Put the claim off until the storm is over, and stop sending to dropped members | Built as an experiment. It gains the most, and changes no rule. But until the claim, one more death stops a shard until a box returns, and a storm is when a second death is likeliest |
| Begin the new term at once, and collect the promises beside it | Not safe. An entry of a term that was never won would outrank what a rival has committed |
| Let a member go on following any term of the claimant's box | Not safe. The claim may come from a second run of that box, while the first still commits. So the claim must say which term it continues, and that needs a frame |
| **Renew** | Chosen. It removes all three costs, and leaves no longer time at risk than before |

## The rule

A primary of term T claims its next term U with a `Renewal` that names T. A member promises U as usual. If it could follow T until then, it still can, until it promises or follows any other term.
After the win, the primary goes on from what it had sent, and counts late acknowledgements of T by T's members and T's first entry. The map's old line-up still stays until U's first entry is on three complete members.

**Why it is safe.** Promises serve one purpose: the winner must have every entry that a lower term ever commits.

- **T's entries.** Only this primary makes them, and they are in its log when it wins. Its claim ends before it steps down, which an assertion checks, so nothing cuts that log meanwhile.
- **Any other lower term** is refused by every member that has promised, as before.
- **A rival's claim** gets the same promises as before. A member that has promised a rival between T and U gets no exception, and a later promise ends one. So T commits nothing through a member after that member has answered a rival.
- **A promise no longer says how far T has come.** Only a splice from disks relies on that, to leave out entries beyond a hole. So a renewal never splices. If it cannot win with its own log, it ends, and a plain claim follows.
- **A late acknowledgement** says what it would have said a moment sooner: three members of T's line-up hold that entry, and took it before they promised any rival. The model has always counted those as commits.

The model has renewals now, by any follower that ends up with all of T. Three configurations hold, with rivals, a change of members, a restart with a bad disk, and slow syncs.
It catches each of four wrong readings: a renewer that lacks entries, an exception after a rival's promise, one that outlives a later promise, and a renewal that splices. We also planted the second in the code, and the simulator's seed 161 caught it.
That was luck. Once other changes had shifted the runs, 20,800 seeds did not, so the plant was taken out. **The seeds therefore say little about that rule.** It rests on the model, and on `Renewal.LiftsNoEarlierPromiseToARival` and its neighbour.
Reading the code found one more way in, which the model lacks. A box that is down can replace its copy for an erasure, and must then refuse T too (`Voter::refuse_below`).

Of 38,000 new seeds none gave a wrong answer, and nine had a wait of 5 to 9.4 s. All nine have windows of 750 bytes or handlers that overrun at random. On 18,000 of them the code before failed eleven times, and this code seven.
The first 6,000 counted 42,000 late acknowledgements.

Seed 1929278889 shows the kind with tiny windows. Its shard has a steady primary, and logs 23 kB a second throughout the wait, which is all that such a window carries beside syncs of 30 ms. It is working off an outage of ten seconds.

## What it gains

Twelve simulated boxes in three sites, 10 ms apart, had 48 shards. A storm of four times the calm rate lasted a second, and 0.3 s into it a site died. These are waits in ms, as means of eight seeds.

| Load: p99; longest | Before | Renewed | Claim put off | Verdict delayed |
|---|---|---|---|---|
| Lanes that the storm fills | 288; 470 | 266; 447 | 244; 422 | 382; 525 |
| The same, and threads wake up to 15 ms late | 300; 478 | 287; 428 | 271; 404 | 409; 575 |
| Two boxes of two sites lose 65% of their cores | 1,278; 1,877 | 1,185; 1,723 | 1,172; 1,768 | 1,440; 2,053 |
| Two of one site do | 1,057; 1,592 | 971; 1,476 | 932; 1,429 | 1,283; 1,978 |
| Links that the storm fills | 2,742; 3,545 | 2,453; 3,320 | 2,311; 3,170 | 3,884; 4,669 |

With room to spare, the longest wait around the verdict fell from 44 to 30 ms on one seed, where 24 is usual. Each later joiner and each split's move is spared the same pause.

**Wrong guess:** that the second pause was a large part of a storm's longest wait. It is one round trip of the slowest member, and removing it gains 5 to 10%.

## What is left

A member whose link is too full to take the log at once gets the rest of T's entries in U's frames. Those commit only when U's first entry has reached it too, which is why full links gain less than by putting the claim off.
