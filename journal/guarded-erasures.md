# The ledger of erasures guards every way in

**Problem.** 0.6.1 let an erased input back into the journal, noticed that when the shard ran it, and ordered another purge. Each way round that rule was a row of known issues:
a repeat that was never committed, one whose erasure was older than the marks on its numbers, and one that reached a new cluster before its restore. A restore also brought back whatever was erased after its cut, even from a place that had later cuts.

## Repeats and services' answers

| Option | Verdict |
|---|---|
| More purges, such as one for each new term | [Built for 0.6.1, and taken out](bugs/repeat-outlives-its-gateway.md): every failover then cost whole snapshots |
| The primary strips the body | Reasoned. Its lane does not have the shard's numbers, and the node that has them sees an input only after it is logged |
| A new request that asks whether the number is used | Reasoned. It needs a second queue in the gateway to keep a series in order, and protocol 10 has no such request |
| **The input goes first without its body** | Chosen. That is how a gateway already sends an input that only an earlier module accepts. The shard answers a repeat as usual, and refuses anything else with a text that the gateway chose |

So the shard needed no change, and the guard works beside boxes of 0.6.1. A service's answer goes with no reply and no module: the shard looks for an erased life first, and only then objects to the module.
A gap also shows that a number is unused, so a whole series is cleared in one round trip. A probe has no place in a batch, where its refusal would let the next line go ahead.

`LatePurges` stays for protocol 10, [which needs it](bugs/what-restores-forgot.md). The shard's `latest_trace`, `NeedsPurge` and `SeenInRestore` are in the states and digests of protocol 10, so they are frozen behind `since::guarded_erasures` and go with that protocol.

**Cost.** Once a cluster has erased anything, as every upgrade does, each input costs its gateway one more hash and look-up. Each gateway keeps a set of the names' hashes. An input to an erased name is logged twice, once without its body.
At first its body waited for the next round of retries, and a lone input took 44 ms where another took 2.2. It now follows at once, unless others of its series are open, and took 4.0 ms against 2.0. Each is one run of 50 inputs on three boxes, on a crowded machine.

### The race with the erasure itself

A gateway that has not heard of the name yet sends the body. The first plan was to wait until every box has the map, as the revoking of a token does. That misses a request that is already on its way, and a box that was frozen.

So each request bears the number of announcements that its gateway has heard. The order is:

1. The shard erases the process.
2. The map announces the name. From then on the primary turns away, unlogged, a request for it that bears an earlier count.
3. The gateway asks where the log ends. A primary that lacks the announcement turns that away.
4. The purge reaches that far.

A body that is logged later was therefore cleared by a probe from after the announcement, which came after the erasure. Announcing before the erasure would not do: a probe could be cleared, another copy of the input applied and erased, and only then the body arrive.

A count for each shard, with every stale request turned away, was simpler. But a run of erasures would then have held up all the neighbours' inputs. The primary looks at the name only if the count differs, so it costs nothing otherwise.

**What is left.** A new primary and a gateway that both lack the announcement could still log a body. A failover takes far longer than a map does to spread, and this was not seen. Before `tandem upgrade` there is no announcement, so a repeat within milliseconds of its erasure can be logged, and is then purged late, as in 0.6.1.

A gateway that may lack names, as after a start in a cluster with more erasures than the map lists, probes for every name until it has read the ledger.

## Restores

| Question | Choice, and what was rejected by reasoning |
|---|---|
| Who tells the place? | Each backup, and `tandem erase`, for which the map lists the last 32 places. Backups alone leave a nightly one stale for a day. The boxes cannot, since they reach neither the operator's folders nor the bucket's key |
| How is it stored? | In pieces that never change, whose union is the ledger. A bucket has no lock, and `erase` need not read the rest |
| Who drops the process? | The shard, by the code of every other erasure, while it is still loading. Filtering in the command would need a second reader of every item, and watchers would not hear of the end |
| Did the erasure come before the cut? | By its time if that is over 12 hours earlier, and otherwise by whether the backup has its key. Marks would be exact, but no backup of 0.6.1 has its shards' positions, and shards are cut at different moments |
| Whose erasures count? | Those of the backup's own cluster. A trial restore, or a second cluster with the same key, would otherwise delete live customers from the real one's backups. `--erasures-only` is the operator's word that a restored cluster is the successor |

The new cluster inherits the hashes of the names, from the ledger or else [from the backup itself](bugs/what-restores-forgot.md), and the restore then ends with one purge. That removes the backup's own items from the journals, and whatever a client repeated before the gateways knew the names.

An erasure from before 0.6.1 has no time. It is guarded, but a restore does not apply it.

## Old keys

An erasure from before the upgrade to 0.6.1 left a key and no mark. Its repeat cannot tell [where it lay in the log](bugs/repeated-erasure-moves-its-mark.md), nor [whether it was finished](bugs/half-an-erasure-in-a-backup.md).
Either guess is wrong in one history, so it gets 409 and asks for a new key. Such keys expire within a day of serving.

## Seen on real boxes

Six clients repeated a keyed input through all three boxes while its process was erased, for 11 processes in turn. Two runs had 37,319 and 19,908 repeats. All were acknowledged, and no file had any of the texts afterwards, while that of a process that was not erased was found on each box.
A restore of an encrypted follower's first cut left out all 11, and one of its last cut kept the two lives that had begun since. Erasing at full size, and the cost of the look-up under the main load, were not measured.

The outside scripts that found the earlier bugs of erasure still pass. That of the dead HTTP/2 connection was run from a copy whose module says that it ignores late replies, as 0.7.0 demands.

## Tests

`GuardedErasures.*` steps a gateway by hand. `RepeatOfErasedInput.*` watches the simulator's disks, also with a primary that dies and a gateway that is behind. `EarlierBackup.*` searches real boxes' files, and `StoredLedgers.*` has the pieces.
