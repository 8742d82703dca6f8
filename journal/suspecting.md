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
| A lane that is often late itself, or on over two thirds of its links, hands its shards over in order | `PeerWatch::is_strained` |

The last rule is needed because wrong suspicions had been the only relief of a box with full links.

## Options

| Option | Verdict |
|---|---|
| A fixed patience of 150 ms | On real machines it left at most two states thrown away, but it is added to every real death |
| Judge each partner only by its own stalls | Reasoned: each box's first stall then deposes its primaries, where now only the cluster's first does |
| Go by the second worst box, so that one sick box earns the others nothing | Reasoned: the first two stalls depose. We took the worst box, and pay up to 0.6 s for a single death within 30 s of a stall |
| Wait out stalls of any length | A stall of over 0.3 s costs clients more than a take-over, so it teaches nothing. The story in which boxes pause for 0.6 s in turn still waits under 150 ms |
| Take no box down for under a second of silence | A calm cluster with no spare must hide a death in half a second. So a first stall of over 0.18 s still takes its box down for a moment |

**Wrong guess:** that a stall is over once it has fallen to half its length. A box that wakes from a pause of 0.6 s is first heard, and only later echoes. That tail was learned as a stall of 0.29 s, and the next pause cost 472 ms.

**Wrong guess:** that every late turn of a lane is a stall. Its first turn is late by the machine's uptime, so a restarted box counted as strained, and got its shards back 0.8 s later.
