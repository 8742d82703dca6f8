# What changed just after a deploy's check escaped it

**Found by** the models that built deploys and shared tables. A field that was to be removed gained data between the trial and the switch, and its process parked.
A table could escape too, since shard 0 remembered only its latest check, and a new consumer was not checked at all.

**Cause.** Handlers and operators go on between the two, and the switch cannot refuse, since other shards may have switched.

| Option | Verdict |
|---|---|
| Stop every process of a changed type from the check on | A pause for all of them at each deploy, and of many seconds whenever a gateway dies. This is why 0.5.1 left it open |
| Check again just before the switch | It only shortens the moment |
| Keep the spoiling input as mail, and answer `saved` | The new module may lack its fields, and an acknowledged input must have run |
| **Convert after each event, and undo the one that spoils the state** | Chosen. Caution could already undo an event. Only that process waits, and its input is answered Busy, so the new module reads it |

Only types that the schemas cannot clear are tried. Converting a large state after every event would keep the shard from ever reaching the switch, so beyond 16 MiB a second such a process waits untried.

A shard keeps a list of coming deploys, so that a second check hides nothing. `--check` joins no list, since it must not hold up live events.

**The lease.** A gateway can die between the check and the map, so each item lapses after 15 s. The first plan used the clock by which replies expire. That one counts a silence of up to 35 s
as served, so a short blackout after the deploy had begun would have ended the lease. Ticks now count it down, by a second at most each. The gateway renews it after any wave that was slow, and begins nothing if one has lapsed.

**What is left.** A change of the map that lands over 13 s after the renewal. To close that, a shard would have to fence the map before it lets a process go on, and then wait for etcd.
The process then parks with nothing lost, as does the receiver of [a message that the new module would misread](message-misread-after-a-check.md).

**Tests.** `AfterTheCheck.*`, `EventsBeforeASwitch.*`, `ChangedState.AStateThatChangesAfterTheCheckDoesNotPark`, `ChangedMessage.ASecondCheckLetsNoTableEscapeTheFirst`.
