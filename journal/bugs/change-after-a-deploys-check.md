# Open: a state that changes just after a deploy's check can park its process

**Found by** the models that built deploys and shared tables. A field that is to be removed gains data between the trial and the switch, or a table is
set then to a value that the new module cannot read.

**Cause.** Handlers and operators go on between the two, and the switch cannot refuse, since other shards may have switched.

**Fix.** For tables: shard 0 holds such a value back for 15 s after a check has passed, by which time a deploy has normally prepared it. For states
there is none. The event that fills the field would have to be held back or undone until the deploy is known to be off, and if the deploy goes on, to
run under code that lacks the field. Only running the handler shows which event that is, so every process of the type would stop from the check on,
for 3 s and more whenever a gateway dies. The process parks with its state whole, and nothing is lost.

**Test.** `ChangedMessage.ATableThatWouldEscapeACheckWaitsForTheDeploy`, and the expected failure
`KnownBugDeploys.AStateThatChangesAfterTheCheckDoesNotPark`.
