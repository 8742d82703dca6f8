# A message that was sent after a deploy's check was misread

**Found by** the model that made deploys vet waiting messages. A handler of the old module sent the text `"1,250.40"` between the check and the switch. The new module's
`SavedAs::load` read it as 1, and its handler got that. The same held for a timer, for an ask's purpose, and for a message that `--drop` should have discarded.
It also held the other way round, for a message from a shard that had switched to one that had not.

**Cause.** Only the check vetted messages, and it sees those that exist at that moment. A fingerprint covers fields and not code, so on delivery such a message looks like one of the running module.

| Option | Verdict |
|---|---|
| Vet each send and timer while a deploy is coming, and undo the event, as for states | Reasoned. No process would park. But it needs a saved state for every event of every sender, and it misses a deploy that begins after its lease has lapsed |
| Stamp every message with its module | Reasoned. Bytes in each letter, timer and snapshot, for a case that most programs never have |
| Vet everything again at the switch | Reasoned. It misses what is between two shards just then |
| **Vet on delivery, once the shard knows of two modules** | Chosen. It is the last place that every message passes, whenever it was sent |

A misread message parks its receiver and is kept whole. On a shard that has yet to switch, the receiver waits for the switch instead.
If every module that knows the message loses the same part of it, the deploy is not to blame and it is delivered as before. The check makes the same exception.

**Cost.** After a deploy, a message with a `SavedAs`, a set or a map is decoded once more. It was not timed. Other messages pay one test of a flag.

**Not covered.** A hook's earlier struct is decoded by the new module and is not vetted, by the check either. Copy that struct exactly, as the manual says.

**Tests.** `SentAfterTheCheck.*`.
