# A process's waiting handlers were all rehearsed in one step

**Found by** a model testing TypeScript. With 800 handlers of 900 calls in one process, any deploy stopped its shard for 15 to 30 s. With 200 that each did 30 ms of work, every deploy failed and ended a node.

**Cause.** Vetting a state rehearsed all of its journals in one call of the module. That happened in the check, after each event until the switch, and at the switch.

**Fix.** A rehearsal depends only on the two modules and the journal's bytes. So the module now asks the node about each handler, and the shard keeps a hash of each that has passed.
A slice of the check rehearses until it has burnt its share of fuel, and the next goes on within the same process. The second pass, an event on trial and the switch rehearse only journals that the shard does not know.
A switch whose check has lapsed therefore still parks a process that would be stranded. Each handler gets the node's time limit afresh.

| Not chosen | Why |
|---|---|
| A longer limit for the step | It turns the node's end into a pause with no bound |
| A budget of fuel for the whole state | Fuel and time differ by a factor of two, so a budget that is safe refuses deploys that pass today |
| No rehearsal if the code before the wait is unchanged | Only a hash of the whole program but the handlers' tails is sound, so nearly every real deploy would still rehearse |
| Only a place within the process, which was the first plan | One event would make the second pass rehearse all again, and the switch would have to trust the check |
| Only the hashes | Handlers that keep changing would keep the first pass at one process for ever |

**Cost.** Eight bytes in the shard's state for each waiting handler, from the check until the switch or the check of another module. Each slice converts the whole state again, so a slice grows with the state, up to about half a second.
It needs a rebuilt module. Before protocol 10 the shard still pauses, but no node ends. A copy that runs 0.6.0 replays the check as one entry, and a module of 0.6.0 offers only the one call, so neither can be sliced.
`KnownBugManyWaiting.AreReplayedInSlicesBeforeTheUpgrade` shows that.

**Tests.** `ManyWaiting.*`, `WaitingHandlers.OfOneProcessAreRehearsedInSlices`.
