# Checking three sites, batched spares and paced snapshots from outside

This is a check of the promises on real local clusters, by someone who wrote none of those changes. It covers f93305d to 48fb76f.
The machine had a load of 55 to 155 on 32 cores, so it says much about answers and stops, and little about short waits.

## What was tried

Each box ran in a network namespace of its own. HTTP clients and the three client libraries recorded all that they sent and got.
The record was then checked for loss, repeats, order, stale reads, timers, consumers, tables, scans, tokens and erasures.
Splits, deploys and backups ran meanwhile, and many faults came within 0.4 s of the start of one. In some runs another box lagged or paused for up to 0.45 s, again and again.

| Cluster | Faults |
|---|---|
| Three sites, of 5, 6 and 9 boxes in all | A site loses power, and returns with the same, old or empty disks, also through a blackout. A site is cut off, deaf or drops large packets. The link between two is cut, flaps, moves or loses packets. The next site goes the moment that `can_lose_zone` is true |
| The same | Two sites are cut apart, and then the one that stayed in loses power or is cut off. Inputs waited 0.4 to 0.9 s in nine runs |
| Six boxes of 0.5.1 in zones | A roll, the upgrade and `tandem spares 2` under load, and a site lost a second later |
| Five boxes with two spares | Two executing members return with empty or old disks, with or without a blackout. Eight processes had up to 20 MB each |
| Five idle boxes | An input was in all five folders at the first look, from 0.3 s after its answer, 8 times of 8. It outlived two executing members' disks that went just after the answer, 16 times of 16 |

In 19 recorded runs, with 200,000 inputs of the main load, no acknowledged input was lost, repeated or reordered, and no read or record was wrong. Two backups were restored and checked as well.

## What was found

| Find | Cause | At 48fb76f |
|---|---|---|
| A link between two sites fails repeatedly and heals, and then the other two are cut apart. Every shard stopped: for 7 to 8 s after three or four failures, and for 30 s after seven | The sound site sat out its probation, although shards were stuck without it | Fixed by 591f8c0. Inputs waited 0.9 s on five boxes and 2.3 s on six |
| While two sites are cut apart, the boxes that were taken down said that they were in touch and that every shard had stopped. That meets the rule of `TandemShardsStopped` | They hear of the others through the third site | Fixed by 195abda |
| After the moved cut on nine boxes, a shard stayed stopped until the run ended, up to 40 s later, in four runs of six | By reading: `ShardPlanner::reinforce` may give a stuck shard a third member in the site that is then taken down | Fixed since by 52b7e0c. Inputs waited 1.3 to 2.6 s in four runs |
| Once, `tandem erase` returned and named no box as away, while a past journal file still had the input. That box ran, but had been down as `unreachable` for 1.5 s. A split came 5 s before. The bytes were gone by the end of the run | Not found. Two more runs with narrow links and splits did not show it | Open |
| While two sites are cut apart, etcd may invite and remove one seat every 3 s. The third site's status is then not healthy, while that of etcd's leader is | The new seat asked one that was cut off for the members | [Fixed since](sites.md#etcds-seats-during-a-cut) |

Other waits over 5 s came with blackouts, with handlers that park or flood on purpose, with other moving cuts, or with stalls of the clients themselves. One of 6.7 s had neither. Most shards were marked as overloaded then, and the machine's load was 153.

## What was not tried

- Delay between sites, and sites of very different sizes.
- Losing unsynced writes. A killed box kept its page cache, so the blackouts were gentler than real ones. No hole was made on purpose, and the rule for passing one was only read.
- A disk that is nearly full, and states large enough to use up a lane's room for snapshots on purpose.
- A flood that is known to make a primary hand a backlog back.
