# Steering handlers that wait

## The problem

A model tried Tandem as a utility's engineer would, with an application for outages. Its jobs could not wait for a message, so each asked itself and deferred the reply. A job that was cancelled still booked a crew when the service came back.
`ps` showed a stuck job as running, `kill` skipped `finally`, and killing 1,100 jobs pushed every other action out of the history. A service could fail for hours with no advice, metric or alert.

## Every wait is a timer

An ask was already one of its process's timers, and so was a sleep. A receive is one too. Each has the message `AwaitEnded`, with its handler's key, which is the time at which that began.
So the node finds and dates the waiting handlers with none of the module's code, in modules of 0.6 as well. It reads a journal only to name a call in a listing.

| A cancellation could be | Verdict |
|---|---|
| Each timer fires at once, with a mark | Chosen for C++, where a reply that wins the race is a fair end. In TypeScript a message that came in between would end the wait, and the cancellation would be lost |
| One event for the process | It would replay thousands of handlers on one event's fuel |
| **One event for each handler** | Chosen for TypeScript. It ends whatever the handler waits for when it runs. It is an `AwaitEnded` of the call -1, so no module's types change |

The node closes the calls to services itself, before any handler runs. A process that a full queue has parked could not otherwise be cancelled.

## Whether a call may have taken effect

An ask's timer has a mark until its call is first handed to a gateway. That is in the log, so it holds through every failover. A test of 120 calls under faults checks that none which was said to have had no effect reached the service.

- A failed attempt counts as a possible effect. A 500 can follow a payment.
- We first meant to compare the ask's time with that of the last restore. But a restored process makes again the calls that it made in the lost past, at any later time. So a cluster that has ever been restored or recovered always answers "may".
- The answer reaches a module in a field that timeouts left at zero, and zero means "may". `end_ask` needs a new call, so only a module that uses it says that it needs a later node. Any other can be deployed during a roll.

## Where a message goes

| A message that no handler is receiving | Verdict |
|---|---|
| Is dropped with a log line | A silent loss |
| Is always refused | A loop of `receive` and `ask` would turn away what comes during each ask |
| Is always kept | A `Fixed` that came after its timeout would close the next job |
| **Is kept while some handler waits, and otherwise refused** | Chosen |

Giving each message to every open receive, as Node's `events.once` does, would run many handlers in one event, and `Promise.all` of two receives would get one message twice.

A receive that has lost a race would swallow the next message, as in a loop that races it against a sleep. The engine cannot tell that nothing will use a promise any more. The compiler can, if the call is written inside the race, so such a receive ends with it.
Refusing it unless it has a signal would have refused the commonest way to write a cancellation.

A model testing races then found two ways to lose a saved message, which the generated workflows could not show, since their model in Node did the same.

- A receive took a kept message as it was called. So a race of `Yes` and `No` took one of each and dropped the loser: of four early votes, two were counted. Now a receive always opens, and kept messages are given one at a time, the oldest first, whenever the handler can go no further. The journal has each one's key, so a replay gives them in that order. Giving each in a replay of its own would have been simpler, but costs the square of their number in one event. A scan of the kept messages for each receive used up an event's fuel too, with 400 behind 500 of another type, so a replay reads their keys once. A thousand of 60 KB still did, and parked the process for good, so their total is bounded too.
- A race had one number for all its runs, and knew only the receives that began before it was made. One after a `.then`, in a block or in an inner race outlived it. Now the compiler makes the race a function of a number that each run draws, and a receive names all the races around it. The price is that such a race cannot have an `await` among its arguments.

## Commands on many processes

`cancel --all` and `kill --all` share the code of `resume --all`: the gateway pages through each shard, and gives each process its own fenced command. A shard could do it in far fewer requests, but would then run the handlers of many groups within one logged run.
A process has no time of birth, so a repeat could not tell a new process from one that the first try missed. Each shard therefore notes that the command has finished, and a repeat then acts on none.

## Services in the status

A shard's census now has its queues of calls. Counting them exactly reads up to 2 MB for each service, so the census looks at the first 4 KB of each queue and scales that.
A listing shows each call's own last failure. A gateway already told each shard the service's latest one, and now adds only those that differ from it, so a service that is simply down costs no more bytes.

## Tests

`tests/typescript/workflows.test.ts` writes random workflows with asks, receives, sleeps, races, signals and `finally` blocks that await. It plays them in Node, with Node's own `AbortController`, and on a simulated cluster, where a cancellation, a death or a deploy may follow any step. Fifteen seeds have passed, and the gate runs three.

## What is left

- A handler cannot reply to a message that it has received, and does not learn its caller.
- A cluster that is held after a restore takes `kill`, but not `cancel`, which runs handlers.
