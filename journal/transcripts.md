# Records and replies are logged before they leave

## Problem

Every copy makes its own records and replies by running the handler, and until 0.6.0 none of them was in a log. A handler that uses an address or
uninitialised memory passes the module check. Four known bugs followed from that, and each was shown on a running cluster of 0.5.1:

| Trigger | Effect |
|---|---|
| The primary dies, or the backups outvote it | A reader finds another record under a number that it has seen |
| The handler emits another number of records on the next primary | A consumer's reader skips or repeats the records of a sound neighbour, because stamps count through the shard |
| The handler crashes on some copies only | The next primary parks an event whose message has arrived, and a resume sends it again |
| The same while the shard is cautious | A copy undoes the event on the spot, with no verdict at all |

## Options

| Option | Verdict |
|---|---|
| Hold a record until a backup has run its event and agrees | Reasoned. It adds up to 280 ms, and after a blackout every copy replays anew |
| Log the records in a later event, and let them enter the output only there | Reasoned. It needs no lookahead and no change to the gate. But a record is then pending across exits, cuts, splits, erasures and changes of consumers, and back pressure comes an entry late. Each of those needs a rule, and deterministic programs would change too |
| Patch a copy's outputs when the logged records arrive | Reasoned. By then they may be in a snapshot, a seed, a cut or a trimmed block |
| Stamps that do not count through the shard | Reasoned. It cures only the second bug, and changes every stored id. With the records in the log, the stamps follow from the log as they are |
| **A transcript of each entry, which later runs of that entry follow** | Chosen. For a deterministic handler, following changes no byte of the state. The runtime's tests have the backup follow, and compare it with the primary byte for byte |

A transcript also lists the events that failed. One that lists no failure so proves that the event has run, which is what the third and fourth bugs lacked.

## Where the transcript goes

Both ways were built. At first both were in use, as this section describes. Now the first only serves a node that is late.

- **In the next entry.** Answers wait for a further commit. Messages do not, so a chain of four hops pays once.
- **In the entry itself.** The primary gives the entry to its node first, and logs it when the node answers, or after a millisecond.

The second needs the node to run before the entry is shipped. On the beat the nodes run later, while the disk writes, so a busy lane takes the first way.
Moving the nodes to the front of the beat was not tried here, since it is part of choosing a new beat.

One machine of 32 cores ran fe92bcc and 63f8076 in turn, three times. Its host was noisy, so each cell has the three runs, and a run is marked * if the host took over 0.4 cores from it.
"Next entry only" is 63f8076 with `Entries::close` in `cycle_freely`.

| Load | Figure | No transcripts | Next entry only | Both ways |
|---|---|---|---|---|
| `--processes 100 --rate 1000` | p50, ms | 7.0, 4.5, 5.6 | 7.2, 6.1, 7.4 | 7.0, 5.3, 7.0 |
| | Cores | 2.9, 2.5, 2.7 | 2.9, 2.6, 3.0 | 3.0, 2.7, 3.0 |
| `--full --boxes 5 --nodes 4 --state-bytes 1024` | p50, ms | 22, 23, 27* | 41*, 25, 38* | 28*, 26, 31* |
| | Cores | 12.8, 13.3, 14.4* | 15.0*, 13.8, 15.1* | 14.2*, 13.4, 15.2* |
| `--full --fault kill`, which keeps the beat | p50, ms | 113*, 37, 38 | The same as both | 131*, 46, 90* |
| | p99, ms | 270*, 62, 104 | | 270*, 117, 193* |
| | Cores | 18.8*, 15.4, 16.0 | | 19.2*, 16.1, 18.3* |
| | Longest wait, ms | 881*, 146, 146 | | 408*, 165, 279* |

At full size a decision waits one more beat, 9 ms, as the design predicts. The cost in cores is inside the noise. Only the middle round was calm, and there running first saved 0.9 ms on a quiet
cluster and nothing on five large boxes, so these runs do not prove that it is quicker. It stays for two other reasons. It needs no extra entries: in the simulator a returning box was sent 315 kB of
log, against 355 kB. And the proof that an event has run is committed together with the event, before its messages can leave.

Later runs on a calm host compared 0.5.1 with bf99203, which has all the other fixes too. At full size the p50 went from 36, 37 and 37 ms to 46, 48 and 47, and the cores from 15.9, 15.6 and 15.6 to 16.6, 16.9 and 16.8.
So there is a cost in cores, of 7% for everything together. The one calm pair above gives transcripts 4 of those points. A consumer of a million records a second is still carried, with a p50 of 28 to 34 ms against 24 to 26.

## A failure that comes only on replay

The state after such an event exists nowhere, so the process must park before it. What a resume may then do was the hard part.

| Option | Verdict |
|---|---|
| Send again, as before | It repeats messages |
| Log the sends too | Reasoned. It doubles the log, and on the beat adds a commit to every hop |
| Always run the event with its sends muted | It loses a message that was still on its way. A short timer or a letter within the group would also run unmuted later, and repeat what they sent |
| **Mute it where that is exact, and otherwise have the operator choose** | Chosen. Whether the event sends, or sets a short timer, is known only by running it, so the muted run refuses those calls and the process parks again |

At first only answers waited for a transcript. On the beat, a primary could then die after an entry's messages had left and before its transcript was committed. Its successor could not tell that from an ordinary throw just
before a failover, so a resume sent them again. Running entries first narrows that gap, but a late node opens it again. Now *every* output waits for its entry's transcript, even an empty one, which also took one queue out of the gate.
Every lane runs its entries first, so only a late node costs a further commit. [Choosing the beat](choosing-the-beat.md) has the price.

Retries of such an event now end after 1.5 s. Every new primary knows from the log that the event has run, and 16 tries of an endless loop would have stopped its shard for 16 s.

## What failed, and wrong guesses

- **Pieces were first as large as `entry_bytes`,** which a quarter of the simulator's seeds set to 1. Sixteen of twenty batches of seeds failed, all with tight windows. We took that for the honest cost of the new
  bytes, and nearly began to compress. With pieces of `chunk_bytes`, all 1,000 seeds passed.
- **A former primary logged the transcripts of entries that had been cut.** It became primary again while its node was still being loaded, and the new entries under those numbers adopted the old records.
  Seed 552 found it. A cut now drops what the node has made, as well as what was logged.
- **The first format cost 18 bytes for an event with one record,** and a returning box was sent over a tenth of its state, which a story forbids. The heading now leaves out the name where the log has it, and
  a quiet shard waits 100 ms, not 25, for an entry that an empty transcript can go with.
- **An erasure would have missed the records that are logged behind it.** The gateway now asks each shard a second time, and purges through that answer.
- **We thought that an empty transcript need not be logged.** But a copy that emits where the primary did not would shift every later number, and a snapshot could hold that for good. So a snapshot waits until
  the transcripts of all its entries are committed, and is thrown away if they differ.

The changed timing also led seed 1177 to [an older bug in splits](bugs/quiet-parent-never-releases-its-child.md).

## What is left

- The state and the messages of such a process are still in no log.
- A deploy's check reads states, so copies that differ can reach different verdicts on a replay. Only the primary's verdict decides the deploy.
- An entry that sends one shard over 8 MiB is still cut by size.
- Only [long transcripts](long-transcripts.md) are compressed.
