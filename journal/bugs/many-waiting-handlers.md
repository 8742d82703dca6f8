# Open: a process's waiting handlers are all rehearsed in one step

**Found by** a model testing TypeScript. With 800 handlers of 900 calls in one process, any deploy stopped its shard for 15 to 30 s. With 200 that each did 30 ms of work, every deploy failed and ended a node.

**Cause.** Vetting a state rehearses all of its journals in one call of the module. That happens in the check, after each event until the switch, and at the switch.

**Considered, and not built.**

| Cure | Why not |
|---|---|
| A longer limit for the step | It turns the node's end into a pause with no bound |
| A budget of fuel for the whole state | Fuel and time differ by a factor of two, so a budget that is safe refuses deploys that pass today |
| No rehearsal if the code before the wait is unchanged | Only a hash of the whole program but the handlers' tails is sound, so nearly every real deploy would still rehearse |

**What would cure it.** The check's walk needs a place within a process, so that a slice rehearses a few journals, each in a step of its own. An event on trial must rehearse only
the journal that it changed, and the switch none. That changes the modules' interface, the stored walk and the count of steps, so it needs a new protocol.

**Test.** `KnownBugWaitingHandlers.OfOneProcessAreRehearsedInSlices`.
