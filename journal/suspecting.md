# Suspecting rightly

**Problem.** On 24 machines 0.6.1 took sound boxes down up to 21 times in a run, mostly as `unreachable` and some as `silent`. In 26 s with no fault it replaced about 120 primaries by a wrong suspicion.
Each of those moves made more boxes slow. The machines lost cores to other tenants, and their links were often full.

## What was wrong

| Rule of 0.6.1 | Why it blamed sound boxes |
|---|---|
| A link is stalled while its echo is over 100 ms late, and such stalls add up to a second | A full link delays every echo. So a queue of 150 ms that lasts 1.2 s took a box down, though its link moved at full speed |
| A partner is deaf once its latest echo is old | The same queue deposed its primaries |
| Patience follows the middle partner's lateness, at most doubles with each stall, and halves in two seconds | Boxes stall one at a time and seconds apart, so the middle partner is never late and nothing is remembered |
| The control thread learns likewise, from its third worst link | The same |

## What replaces them

| Rule | In |
|---|---|
| Stalls add up only while the kernel has timed out on the link. Otherwise a link counts for as long as it has brought nothing, or for a third of its delay | `PeerWatch::stall_of` |
| A partner whose echoes keep coming is not deaf, up to a queue of 0.5 s | `PeerWatch::suspected_at` |
| One `StallMemory` for lanes and control threads. It holds the longest stall that ended by itself, and fades over two minutes for that box and 30 s for any other | `stall_memory.hpp` |
| A zone whose partners are all silent, while another zone is heard, is judged only by its own earlier silences | `PeerWatch::look_at_zones` |
| A silent box whose shards could lose yet another member gets 0.5 s before its verdict, unless its links are reset or its whole zone is silent | `Diagnosis::may_only_stall` |
| A lane that is often late itself, or on over two thirds of its links, hands its shards over in order | `PeerWatch::is_strained` |

A lane also remembers its own stalls. At first it did not, so the box that had stalled was the only one that knew of no stall, and it deposed the next box that did. That failed `Hiccups.AfterTheFirstCostNoTakeOverAndNoLoad` on 3 of 80 runs.
A lane cannot tell its box's stall from a long turn of its own, so after either it waits up to twice as long to replace one dead box. That was not measured on real machines.

The last rule is needed because wrong suspicions had been the only relief of a box with full links.

## Measured

A quiet machine of 32 cores ran nine boxes in three zones, with 8.2 million meters and 400,000 messages a second. One site died in a storm. The two commits ran in turn, on seeds 1 to 3.
The later one also has the changes to [deposed primaries](deposed-primaries.md) and [spares](waking-spares.md), and lacks `may_only_stall`.

    tandem bench --load national --boxes 9 --zones 3 --nodes 3 --box-cores 3 --short-boxes 2 --stall-every 8 --link-mb 60 --packet-us 20 \
        --processes 8208000 --rate 400000 --seconds 24 --fault zone --storms 1 --max-wait 120 --patience 120 --seed 1

| | 13347723 | fee13eb9 |
|---|---|---|
| Longest wait, s | 6.2, 19.5, and over 22 when it was stopped | 0.85, 1.36, 1.57 |
| Sound boxes taken down | 9, 11 | 0, 1, 1 |
| Loads after a dropped entry | 78, 137 | 4, 0, 0 |
| Spares woken, of which the site's loss needs 45 | 70, 59 | 45, 45, 45 |
| Take-overs, of which the site's loss needs about 15 | 186, 227 | 19, 15, 20 |
| Until the dead site's shards answered, ms | 1,789, 2,037 | 350, 302, 286 |
| Until the cluster had settled, s | 42, 39 | 28, 26, 25 |
| p99 outside the storm and the fault, ms | 336, 131 | 270, 295, 197 |

The p99 is no better, and on one seed worse, since a stall is now waited out. We did not find when the two boxes were taken down. The simulator loses such boxes at a calm cluster's first stall, which `may_only_stall` cures there.

The simulator shows what each rule gains alone. Nine boxes in three sites had 96 stalls of 30 to 300 ms on four seeds. Half stopped a box, and half held its links.

| Switched off | Take-overs | Loads | Boxes taken down | Mean of each seed's longest wait, ms |
|---|---|---|---|---|
| Nothing | 23 | 6 | 0 | 303 |
| The lanes' memory of stalls | 236 | 74 | 0 | 237 |
| The control threads' memory | 23 | 6 | 0 | 293 |
| `may_only_stall` | 34 | 8 | 3 | 287 |
| Both of those | 77 | 26 | 12 | 257 |

The other rules matter only on full links or for a whole site. Switching off any one of them fails a story in `tests/simulation/hiccups_test.cpp`.
After hiccups, a site's primaries were replaced in 55 to 59 ms, against 53 to 61 ms with none.

On a calm cluster of six boxes with 4.1 million meters, a silent death cost clients 114, 115 and 102 ms, against 124, 96 and 92 ms before, in turn. Its shards answered again after 58 to 66 ms, against 56 to 62.
But `may_only_stall` puts the map's verdict off from 154 to 180 ms until 527 to 568 ms, and the benchmark's `failover_ms` and `repair_ms` with it.

One burst of 80 MB on links of 300 Mbit/s had cost 0.6.1 up to 33 take-downs and waits of 6 to over 40 s. In one run it now cost none, and a wait of 4.8 s. So did a box's return on half-full links, which 0.6.1 did not recover from.
Those waits are still long because a client's box looks silent behind its full card, and the client moves from box to box.

## Options

| Option | Verdict |
|---|---|
| A fixed patience of 150 ms | On real machines it left at most two states thrown away, but it is added to every real death |
| Judge each partner only by its own stalls | Reasoned: each box's first stall then deposes its primaries, where now only the cluster's first does |
| Go by the second worst box, so that one sick box earns the others nothing | Reasoned: the first two stalls depose. We took the worst box, and pay up to 0.6 s for a single death within 30 s of a stall |
| Wait out stalls of any length | A stall of over 0.3 s costs clients more than a take-over, so it teaches nothing. The story in which boxes pause for 0.6 s in turn still waits under 150 ms |
| Take no box down for under a second of silence | A calm cluster with no spare must hide a death in half a second. So with fewer than two spares, a first stall of over 0.18 s still takes its box down for a moment |

**Wrong guess:** that a stall is over once it has fallen to half its length. A box that wakes from a pause of 0.6 s is first heard, and only later echoes. That tail was learned as a stall of 0.29 s, and the next pause cost 472 ms.

**Wrong guess:** that every late turn of a lane is a stall. Its first turn is late by the machine's uptime, so a restarted box counted as strained, and got its shards back 0.8 s later.

**Wrong guess:** that relief would work as soon as it was allowed. On 24 machines two boxes lost three cores each, 11 s after a site's loss, and kept their primaries while readings waited 9 s.
A lane that fetched or woke any spare said that it lacked room, and for a minute that was every lane. The simulator showed the same. Spares no longer count, but that was not tried on real machines.

## What is left

[Work follows room](work-follows-room.md) has since replaced the relief, and taught clients of zones.

- Clients do not know of zones. They wait 1.5 times their own box's longest silence, up to 2 s, even for a dead site. In the runs above the last client moved after 0.17, 0.43 and 1.9 s. A live box could say in its answer to a ping that the client's box is gone.
- The map's verdict on a silent site takes up to 1 s on a noisy cluster. Only the waking of spares waits for it.
- Short boxes shed their shards and get them back about six seconds later. On 24 machines that made 101 hand-overs in 28 s. The rest after shedding could grow with each repeat.
- A relieved box keeps its clients and its place in commits.
