# Choosing the beat

This follows [wake-ups-and-the-beat.md](wake-ups-and-the-beat.md). [the-wait.md](the-wait.md) has since changed the vote and the steps.

## Problem

The beat was 9 ms for every cluster, and a lane kept it only if it woke many peers. Five large boxes never did, and took 14 cores. Records waited one beat more since they are [logged](transcripts.md).
The aims were half the cores with a p50 of 32 ms at full size, and 0.4 times the cores with 20 ms on five boxes. **The waits miss both aims, and are longer than 0.5.1's.**

## What was built

| Change | Why |
|---|---|
| Nodes run an entry before it is shipped, on the beat too | Nothing may leave before its transcript is committed, and this way that takes no further commit |
| Primaries keep to as many nodes as their share of the cores | One wake-up in place of ten. With a node for each core nothing changes, so no copy need ever move |
| A lane also keeps the beat from 20,000 letters a second | Off the beat a hop waits for three lanes' turns. Inputs do not count, or a client with a fixed window would be slowed |
| The shortest beat is 375 µs for each lane of the cluster, from 4.5 to 9 ms | Each beat costs a packet of about 20 µs to every lane |
| The lanes vote for a longer one while commits miss it | See below |
| A strained lane closes its own entries in every second beat, and still writes its partners' in each | Doubling its whole beat slowed every shard of which it was a member |
| Answers for a lane's own clients leave at two thirds of the beat | Releasing everything earlier would gain nothing, since the requests go in the same packets and would wait as much longer |

## Where a beat goes

Each lane noted when it reached each step. These are medians in ms, on 32-core EPYC virtual machines whose one disk all boxes shared. The 90th percentile is in brackets.

| Shape | Beat | Closed | Node done | Write begun | Synced | Commits that missed | p50 |
|---|---|---|---|---|---|---|---|
| Full, four copies | 9 | 0.6 | 1.6 (2.5) | 3.5 | 7.6 | 48 to 77% | 49 to 54 |
| Full, five copies, one sync | 10.7 to 12.6 | 0.6 | 1.7 (2.9) | 4.1 | 7.3 to 8.7 | Few | 43 to 50 |
| The same, two syncs | 11.5 to 12.8 | 0.6 | 1.8 (3.0) | 4.4 | 8.8 to 9.9 | Few | 53 to 56 |
| Five boxes, four copies | 4.5 | 0.3 | 1.2 (1.6) | 1.9 | 3.9 | All | 31 to 32 |
| The same | 6 | 0.3 | 1.5 (2.1) | 2.4 | 5.0 | 0 to 20% | 31 to 34 |
| Five boxes, five copies, one sync | 7.0 to 8.7 | 0.3 | 1.7 (2.7) | 3.1 | 4.4 to 5.2 | Few | 32 to 36 |
| The same, two syncs | 9.1 to 10.6 | 0.3 | 2.0 (3.1) | 3.5 | 5.6 to 6.8 | Few | 38 to 47 |

**This is why a beat of 4.5 ms did not halve the wait at full size.** All 25 lanes write at the same instant, 3.5 MB in each beat of 9 ms, and the disk takes about 1.1 GB/s. So the sync lasts 35 to 40% of the beat
*whatever the beat is*, and the busiest lane's node takes another 25 to 30%. What is left must hold the fixed steps, and under about 9 ms it cannot. A commit then takes two beats, and the wait stays as it was.
0.5.1 ran its nodes while the disk wrote, and so had the room. Separate machines share no disk, but were not tried.

## The vote

| Option | Verdict |
|---|---|
| Each lane chooses from its own syncs | Reasoned. Lanes on unlike beats miss each other's steps |
| The coordinator puts the beat in the map | Reasoned. A new map four times a second is dear, and tools wait for the map to settle |
| **Each busy lane tells all the others how many of its commits were late, four times a second** | Chosen. All start from the median of the beats that they heard, so a stray lane heals itself |

The first rule lengthened the beat whenever a commit could have fitted in 13.5 ms. On a noisy machine it settled at 12 to 13 ms with every commit late, and the p50 was 58, 90 and 96 ms against 53, 107 and 68 for a fixed
9 ms. Two long beats are the worst of both. Now a cluster that reaches the longest beat and still misses goes back to the shortest for a minute.

The vote buys cores and not time. On five boxes a fixed beat of 3 ms gave 29, 49 and 57 ms on 10.4 to 12.4 cores, and the vote 43, 72 and 72 ms on 7.6 to 9.8. That machine was noisy.

While the beat is lengthened, a lane starts writing as soon as it has shipped, so that the disk does not idle until the partners' entries have come. One calm run with an earlier write gave 44 ms against 53.
The trial of the final form fell in a noisy hour and showed nothing either way. It costs about 3% more cores.

## Wrong guesses

- *That drafts would win back the whole beat that transcripts had cost.* They put the node in series with the disk, which took the slack that the beat had.
- *That a longer beat always makes room.* It does so only for fixed costs.

## What to try next

- Ship the entry first, and its transcript in a second small write of the same beat. The node and the disk would overlap again, for six more packets and twice the entries.
- Fewer bytes. A message takes 38 in each of five journals, most of them names that LZ4 is too coarse to shorten.
- Hosts now take two thirds of the cores. A lane's 40 packets in a beat are about half of its time.
