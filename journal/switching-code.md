# A shard converts states at once and messages on delivery

[deploy-protocol.md](deploy-protocol.md) is about getting every shard to switch. This is about one shard. The options are
reasoned; `tests/runtime/deploy_test.cpp` has a story for each.

## States

| Option | Verdict |
|---|---|
| Convert each at its next event | No pause, but a hook's failure would come days later, when the deploy can no longer be refused |
| Compare the two schemas, then convert all at the switch | A hook can still throw on real data |
| **Convert all on trial when preparing, and again at the switch** | Chosen. Twice the work, on about 1 MB for each shard |

A conversion is a step like a handler's, so a hook that crashes or loops is caught the same way, and the replay turns it
into a refusal. A state can go bad between the two steps. That process parks and stays an object of the old module, which
is why each process, and not only each shard, names its module. Nothing is lost, and a rollback frees it.

Since 0.6.0 both go [in slices](deploys-in-slices.md), and an event that comes before its slice converts its own process.

## Messages

Mail, timers, the outbox and kept records are left alone. A fingerprint names a message's version, the shard remembers
every module that it has run, and delivery converts by name. Converting at the switch could not have covered what is in
flight anyway.

The hard direction is new to old: shards switch some milliseconds apart, and converting a new message back would silently
drop its new fields. Holding it as mail would need a second kind of waiting. But only a shard that has switched can send
such a message, and it switches only when all have prepared. So the message itself proves that the deploy has gone ahead,
and the receiver switches on the spot. A client's input proves nothing, and is answered "busy" for that moment.

One hole is known. When a rollback has been prepared, a message that has been stuck since before the previous deploy looks
the same, and switches its receiver early. That matters only if another shard then refuses the rollback.
[deploys-that-lose-nothing.md](deploys-that-lose-nothing.md) closes it.
