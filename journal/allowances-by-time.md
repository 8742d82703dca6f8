# Allowances follow the node's own time

## The problem

On 24 machines the slowest readings waited for a few primaries on boxes that had lost cores to other tenants. Each took 8,600 inputs a second of the 17,000 that came, beside an idle core ([the table](where-the-time-goes.md)).
The [allowance](credits.md) halved whenever an entry was run 50 ms late, and regained only an eighth for each round trip. A virtual core that is taken away for 60 ms a few times a second kept it near its floor.
A box with four late nodes took no ordinary input at all. Lateness was taken for a lack of capacity, and on such machines it is mostly a stall.

## Options

| Option | Verdict |
|---|---|
| A higher floor | A floor of 2,048 was tried in a model of the storm, and waits stayed at 0.6 to 5.8 s. With a handler of 5 ms it also logs 10 s of work |
| The best recent rate times a horizon, as BBR has it | Reasoned. It needs a good moment every second or two, and still collapses where every round is late |
| The node's processor time | Reasoned. It costs a system call for each entry, and misses handlers that wait for a cold process's disk |
| **The node's time within the shard's entries** | Chosen. It reads the coarse clock that the node read already. A stall counts only if it falls inside an entry, and then costs one round |

The node reports that time with each `Executed`. The rule is one line: `allowance = (allowance + run) / (1 + took / work)`. It settles where the inputs cost `work`, which is 50 ms, and at most doubles in a round trip.
Each report weighs as much as it took, so short entries with their fixed costs do not mislead it. Messages' time counts too. A shard that is full of messages so takes few inputs, which needed a rule of its own before.

Three things are added to that:

- A shard that keeps up stays at 1,024 or more. Otherwise a shard with many messages and few inputs would meet each burst with 32.
- The primaries that hold inputs share their node's 50 ms, or its queue would grow with their number.
- What is not needed fades within about 0.4 s, so cheap inputs do not open the way for a flood of dear ones.

It replaced the halving, the wary second, the cut for waiting messages and the rule for four late nodes.

## Credit

A gateway's credit fell to what the shard had taken from it in 100 ms, which in a stall is nothing. It now falls no lower than that gateway's share of the allowance.

A gateway also guessed a credit from refusals, for primaries of 0.5.1. A primary that refuses every input, for a full disk or after a recovery, now grants 32, and the guess is gone.
While a cluster is rolled, a primary of 0.6.1 in that state is therefore sent its open inputs again every 20 ms, within [the window of bytes](full-links.md).

A primary whose held inputs had reached their bound refused whichever gateway came next, and cut its credit to half of what it had there. One with nothing there so got a credit of one, and starved. Only a gateway that has its share of the bound is refused now.
That gateway then has no credit until all that is held of it is logged. Before, some of its later inputs passed the refused ones and filled the log with gaps, which cost one seed with tiny windows a wait of 9.1 s.

Where the log's bytes are the limit, light inputs could take every opening. Each third one now goes to the other lines first.
**Seeds with tiny windows and a heavy load still fail about once in a thousand,** with waits of 5 to 9 s, and each of these changes only moved which: that seed had 3.6 s after the first, and 5.4 s after the second. Their shard runs near its capacity, and the cause is not known.
Two guesses did nothing: dropping the waiting inputs of a client that has left, and keeping the simulated client's backlog in order.

## Oldest first

Some readings waited 20 s while newer ones were served. The code has two ways to that, and each now has a test.

- A gateway gave an input up after 10 s, or after 2 s if its primary had handed it back. The client's repeat joined the back of the line. An input of a client that takes credit now keeps its place while its shard answers. Over HTTP the 10 s stay, since a request must end.
- An input that was handed back joined the back of its connection's line in the gateway. That line is now in the order in which the inputs came.

Connections still take turns, and so do gateways. Oldest first across all of them would give the least longest wait, but one flood would then delay everybody.

## On 24 machines

The first run with this also had paced repairs, moves for room and a longer beat, so **the gain of this change alone was not measured there.**

| | Before, two runs | After, one run |
|---|---|---|
| Inputs wait under 150 ms at half, 90% and all of the boxes, s | 1.4; 2.4; 3.8 and 1.0; 3.3; 3.3 | 0; 1.8; 1.9 |
| The box that the slowest reading awaited: stolen cores | 0.9 and 3.5 | 0.2 |

The slowest box was now a sound one that led 24 shards, and whose two lanes were full. That showed two more places where a late round was taken for a lack of capacity, and one waste:

- **Its nodes were idle while inputs waited.** A full lane admits inputs only every 100 ms or so, and 50 ms of work do not last that long. `work` is now at least two such rounds, up to 200 ms.
- **Messages waited 0.7 s.** Their window was what the node had run in the last 100 ms, which shrinks with every round that takes longer. It now also doubles, for as long as the node would run that many in 100 ms of its own time.
- **Backlogs were handed back,** and sent again through the same full lanes. That helps only behind a process that turns inputs away ([held backlogs](held-backlogs.md)), so it now needs such an answer, or a backlog of 3 s.

These three were not run on many machines before this was written.
