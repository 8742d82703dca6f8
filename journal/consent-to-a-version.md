# A command needs its client's consent to a version

**Problem.** In 0.5.1 a command read the version of what it changes, checked that its client had not closed the connection, and then acted on that version.
That check took silence for proof. After a cut of under half a second, the shards' fences reached the box before the client's close did, and a given-up `DELETE` removed a consumer that had been made again.
A proxy can hide the close for as long as it likes. Kills, resumes and erasures had no version at all, and with no key a repeat ended two lives or dropped two events. A repeated rollback rolled forward.

**The rule now** (`base/wanted.hpp`): between reading the version and acting, the gateway needs proof that the client wanted the command after that version began.
Every command asks for it in the same way, and only the proof differs.

| Client | Proof | Holds through a proxy |
|---|---|---|
| The command line, Python and TypeScript | It names the version in `If-Match` | Yes |
| The binary protocol | The first `PutConsumer` is answered "busy", and the client repeats it. Released clients already do that, so no frame is new | Yes |
| Any other HTTP client | Its machine acknowledges the first bytes of `HTTP/1.1 `, which are sent early | No, and nothing could: the late request is byte for byte a new one |

## Options

These were reasoned, and only the chosen ones were built.

| Option | Verdict |
|---|---|
| An idempotency key on every command | It stops a late copy only if the same command succeeded elsewhere. An operator who interrupts `table set` and sets another value is not helped |
| Stamp each command with the cluster's time, and let the latest win | One version for everything, and no extra round trip. But a clock would decide an answer, which nothing else in Tandem allows |
| Draw tickets from shard 0, or from the map | A kill would then need etcd, or adding a box would need a shard |
| A route from which to read versions | Clients would have to detect boxes of 0.5.1. With `If-Match: "unknown"` and a 412 that has the version, an old box just carries the first try out. The price is that a module or a table is sent twice |
| An interim answer, such as 102, as the probe | Simple HTTP clients take it for the final one |
| One version for all commands of a shard, or of the map | A run of kills or erasures would starve every other command, a revocation too. A shard now gives the count at the subject's last command, rounded up to the last multiple of 64, which needs no new state. The map keeps 64 counters |

The status line has nine bytes that never vary, so a request can be probed eight times. A command that is overtaken more often gets 503.
The proof is tied to the thing's version and not to the map's, since the map can change faster than a distant client can answer.

## 428

The first plan was to refuse every kill, skip and rollback that has no key, version or `to`. That breaks every script that uses them, although the first such command is harmless.
Only one that could be a repeat is refused now. A shard remembers for 24 hours that a bare kill, skip or erasure has acted on a process. A bare rollback may only go to a module that first ran earlier.
Erasures were not in the report, but they end a life just as a kill does.

## What the first design got wrong

Each of these was seen on five real boxes.

| Wrong guess | What happened | Now |
|---|---|---|
| A version makes a key needless | The repeat of a kill whose answer was lost got 412, because its own first try had changed the version. Sent again with the new version, as the manual says, it ended the next life. A rollback rolled forward in the same way | Only a key, or `to`, avoids 428 |
| Resuming all is a thing apart from each process | A given-up skip of one process landed after a confirmed skip of all, and the other way round. Each dropped an event that nobody had seen | Resuming all gives each process a fenced command. With `skip` or `again`, its version is the count of all commands. A plain one keeps a version of its own, since it is harmless when late and must not be starved |
| Eight probes are plenty | Rivals try in step, so one wins each round and the rest each lose a probe | One that is overtaken pauses at random, for up to twice its age and at most 3 s, before it reads the version again |

| 32 at once with no `If-Match`, one run each on a busy machine | 0.5.1 | No pause | With the pause |
|---|---|---|---|
| Sets of one table through one box that got 503 | 0, in 1.4 s | 23 | 0, in 2.5 s |
| The same through five boxes | 0, in 1.2 s | 14 | 0, in 2.0 s |
| Kills of one process that got 503, through one box and through five | 0 and 0 | 20 and 18 | 0 and 0 |

Two other cures were weighed and not built. A queue in each gateway leaves the gateways as rivals. An interim answer would give endless probes, but simple clients take it for the final one.

## Costs

Medians of 100 commands on one connection with no `If-Match`, on three boxes with five shards. The versions ran alternately on a machine that was overloaded about fourfold, so only the pairs can be compared.

| Command | 0.5.1 | Now |
|---|---|---|
| A kill, which gains a fence and the probe | 13.3, 6.7 and 2.8 ms | 15.8, 13.3 and 6.9 ms |
| Deleting a producer, which gains only the probe | 53.3, 20.0 and 12.5 ms | 23.7, 19.9 and 12.2 ms |

A thousand erasures at once beside a large backlog took 125 s and 147 s, in one run each. The first probe is two bytes in two segments, because Linux delays its acknowledgement of a single small one by 40 ms. One byte was not timed.

A command now waits for the fences of all its shards before it asks for consent. So while one shard is stopped, the others get a command after 10 s and not at once.

**Tests.** `GivenUp.*` and `Binary.MakesAConsumerOnlyForAClientThatIsStillThereToRepeatIt` on a real cluster, `Fences.*` for shards and `Commands.*` for gateways.
`Versions.*`, `test_odd_answers.py` and `retries.test.ts` check that the clients name versions.
