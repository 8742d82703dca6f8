# A TypeScript `receive` could lose its message

**Found by** a model testing TypeScript processes on a real cluster, and by one that tried the unsafe defaults. None of these needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| Four races of `Yes` and `No` ran at once. An early `No` left the state and was never counted | A replay chose again which receive gets a kept message, and looked only at the first of each type | A replay chooses nothing. It gives each open receive the message that the journal has for it, by their keys. Every replay now ends by comparing its open calls with the journal's, as only rehearsals did |
| An argument of a race threw, and a receive in that race took the next message | The race ended its receives only when its promise settled | It also ends them when it throws |
| A receive in a function that a race had called took the next job's call-off | The compiler bound only the receives that are written in a race | A race also has those that begin while its arguments are worked out, and those on a context that it gives to a function. One that has a signal goes on, since the manual told users to abort it, and its `finally` expects that |
| A loop that hands over to itself counted 300 of 2,000 readings | The message to itself goes behind the mail, and all of that mail found no handler waiting | See [the hand-over](#the-hand-over) |
| A call-off came a moment late, was kept, and stopped the next order | Kept messages outlived their handlers | When the last handler returns they are left over, and the log says so. A handler that only outlasts a lost sleep no longer counts as waiting |
| A deploy replaced a handler by a receive, and its timers vanished | The description listed a received type as any other | A remark names each type that is only received, and the gateway asks for `--drop`. The node [logs the refusal](silent-refusals.md) too |
| A cancellation ended `Promise.all` while one branch's `finally` awaited a receive | The handler's end ended all its receives | A receive that begins after a cancellation is not ended by the handler or by a race that began before it. One that a race takes from a variable still is, for nothing may await it any more |
| A function on a `Flow<Job>` waited for a message that `Repair` did not accept | The compiler went by the class's name, and TypeScript by its fields | It goes by assignability, unless the call is on a handler's own context. A receive that still slips through parks, and says why |
| After a deploy or a rollback, a receive lost its turn to later ones. A model testing upgrades found it before any release had it | A module of 0.7.0 writes a time, and later ones wrote the number of a timer in its place | A journal has both, and the numbers count only between two that have them. We first told them apart by their size, but a process's numbers begin at a random one |

A model that tested these fixes found that the first cure for functions bound the winner too. A session that `connect(ctx)` had returned from a race could never receive again. So each promise that a race gets from the program's functions is now a *branch*, and only one that is still pending when the race ends loses its receives.
A function that was aborted after its race could not receive in its `finally`, so a branch in which a signal has ended a wait is now spared, as after a cancellation.
It also found a context of a generic type unbound, and a race with an `await` passed over in silence. The build now refuses that race if it plainly calls a function that receives.

## A loser is only suspended

A model that tested those cures found three more bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A loop raced `reader.next()` against a heartbeat, and the reader kept its pending receive. That was sound in 0.7.0, and now hung in silence | The first race ended the receive for good | A branch that loses only suspends its receives. They begin again, as new calls in the journal, when its promise is awaited or raced again. `await`, `then` and `Promise.race` all read a promise's `constructor`, so a getter there tells us |
| The receives of `...answers(ctx)`, `begin(ctx).done` and `...list.map(answer)` took a later message | Only a call that gave a promise was a branch | Any other call is one too, and its promises are those in its list or object |
| A function aborted a wait of its own, lost the race later, and took a later message | An abort spared its branch for good | It stops counting if the branch is still in the race when the next result comes |

A receive's own promise wakes it only from within a race. Otherwise a loser that begins a receive, asks, and only then awaits the receive would wake itself. Each waking is one of the handler's 1,000 calls, so such a loop has half the rounds that it had in 0.7.0 before it parks.

### Still open

The engine does not tell which promise waits for which, so we see only a branch's promises and those of its receives. `KnownBugLostRace.*` shows two results of that:

- A reader stays deaf if it keeps a promise that it made of its receive, as by `finally`, and gives the race yet another, as an `async` function does.
- If a function's list has the winner, a loser in it such as `ctx.receive(...).then(...)` still takes a message. Suspending all of that function's receives would make the winner deaf again.

By the code, a function that aborts a wait of its own after it has lost still counts as cleaning up, and can take a message. Nothing tells that abort from its caller's.

## The hand-over

| Option | Verdict |
|---|---|
| Keep every message | It feeds a late call-off to the next job, and no client learns that nothing waits |
| Begin the next round at once, ahead of the mail, and drop its message when that comes | It would bound the backlog best. But the round would overtake the process's earlier messages to itself, and a skip, a hook or an exit could each part the message from its note |
| Count the messages that the process has sent itself | One that an operator drops leaves the count wrong for good |
| End the hand-over by a timer | Timers overtake mail |
| **Send the process one more message, behind the handler's own** | Chosen. It is an `AwaitEnded` of the handler 0, so no type changes. Only the latest one ends the hand-over, so a lost one heals |

A loop may also go on by a timer of no delay, and that hand-over ends when the timer's handler begins. A later timer only spares what is kept from being left over. If it counted as waiting, a timer of a month would turn a month of clear refusals into lines in the log.

All the mail comes before the next round, however fast the loop is, so a bound of 1,000 messages would still have refused 700 of the 2,000. During a hand-over only the 8 MiB hold, which are about 100,000 small messages.
Listing so many keys would use up an event's fuel, so keeping and finding moved from the engine to `flow_store.cpp`.

We thought of giving a kept message only to handlers that waited when it came. Then a worker that joins a pool could not take the backlog, and would take later tasks out of order. Nothing tells a pool from two jobs, so jobs that overlap in one process still share its messages.

Left-over messages stay in the state, up to 1,000 or 1 MiB, because they were acknowledged and a line in a log of 200 is little. They keep the label of a kept message, so a module of 0.7.0 can be deployed again, and takes them for kept ones.

## Journals of 0.7.0

The new rules of races and cancellations change which calls a replay makes. A handler gets them at the first point where they differ from the old, unless it passed such a point in 0.7.0. Only then does its journal get the mark that a module of 0.7.0 refuses.

What a module of 0.7.0 has kept past its handlers is left over when another sender begins the next handler. We first let it stay, and a finder's late call-off then stopped one more job after the rebuild. A handler that the process begins itself still gets it, since a loop may be between two rounds at the deploy.

## Cost

A class with a type that is only received runs one more event, without the engine, for each event in which it hands over. A program that relied on a losing function's receive must begin that function before the race.

**Tests.** `tests/typescript/workflows.test.ts` now has races that run side by side, throw and call functions, and branches with a `finally`. It counts that each accepted message is received once or left over, and that the log tells of the latter. Its model finds a receive's races by Node's `AsyncLocalStorage`. The single cases are in `receiving.test.ts`.
