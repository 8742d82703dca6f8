# What a process does, and in which entry, depends on no other handler

## Problem

A send is [numbered by its entry](send-numbers.md), so a message is exact only if its event lands in the same entry on every
run. In 0.4.0 a shard's processes shared budgets: 1,024 timers and 1,024 local letters in a Tick, and 1 MiB in a parcel. A handler
that set 20,000 timers on one copy and none on another moved its neighbours' events. With its box killed 19 times, a deterministic
neighbour's message was doubled five times and lost once. Eight stepped stories had pinned that damage.

Listing all that one handler could still change for another gave more:

| Shared | What a difference did |
|---|---|
| Letters within a shard were replayed, not logged | A neighbour that had been sent an address emitted another one after a failover |
| Timer ids came from the shard's counter | Neighbours' states and digests differed. An id from another shard or life could cancel a stranger's timer |
| A `Park` named the nth step of its entry | On a replay it could park a neighbour |
| The random stream was seeded with the entry's count of exits | A neighbour drew other numbers |
| Slices began when any paced process was waiting | A paced neighbour's mail moved |

## Options

| Option | Verdict |
|---|---|
| Log every timer and letter by name | Reasoned. Exact and simple, but a timer costs 15 bytes more and a group loses its purpose |
| A budget for each process, and no bound on the Tick | Reasoned. 100,000 timers that are due together would hold the shard for seconds |
| Number the parts of a large parcel by sender | Reasoned. It needs some 23 bits for each entry, and the epoch now takes the top 24 |
| Send a large parcel in fragments that the host does not number | Reasoned. It changes the channel's window and its confirmations |
| **Runs with logged bounds** | Chosen |

A *run* is what one letter or request causes, or one process's part in a Tick. It stays within a group. Its bounds are a function
of the log: 16 steps, and a share of 2 MiB that follows from its size and the entry's. Letters for which it has no room wait with
their author, in order, and count towards its debt. So an entry's letters to one shard always fit one parcel, and no cut is needed.

The bound on a Tick is chosen by the primary's node and logged as its *agenda*: a last timer key, and the names of up to 256 processes
with a backlog. Whether a timer fires then depends only on its own key. A shard with at most 1,024 processes that have timers, and no backlog, logs
an empty agenda, which is one byte. Timers that are set while the Tick is on its way can exceed the bound: 1,504 for 1,024 in the test.

Letters between two groups go through the log even if both lie in one shard. That is one message in as many as there are shards. It also makes a
program's behaviour independent of how names happen to hash.

Timer ids count up from 52 random bits, drawn from the step's place in the log whenever the process has no timers. A step's ordinal is
its run's number times a large odd constant, plus its place in the run.

## Cost

Instructions under callgrind in `runtime_benchmark`, for the node alone.

| Load | Before | First version | With the hot path inline again |
|---|---|---|---|
| `events/1`: a message, a send and a watchdog | 4,758 M | 5,088 M | 5,029 M, of which up to 61 M is other work that landed between |
| `grouped/16`: three events in a group for each input | 8,877 M | 10,674 M | 9,890 M, of which up to 368 M is other work |

So an event costs 4 to 6% more instructions in the node, and 7 to 11% within a group, where each send also finds its author's group. More inlining later took off 1 to 2%.
The first version lost most to the compiler: one cold call of `Digests::record` stopped it being inlined anywhere.

## A wrong guess

Letters within a group that outlast their run were first to go to the receiver's mail, which exists already. But inputs wait behind mail, so a process
that loops by messaging itself would have stopped replying to clients. They wait with the sender instead.

## Pacing

The first version began a paced process's slice whenever 15 ms of logged time had passed. A node that had fallen behind then still gave it two thirds of a core, and one that
turned slowly gave it a single slice however many periods had passed: in a story with a slow node a timer waited 5.5 s. Now only a Tick begins a slice in every period. Otherwise the
process gets one for every two, with up to 250 ms of arrears.

That left a wait at the start of a flood, on the shard of the slow process. The note that paces it takes effect at its own place in the log, behind all of the burst that the primary has
taken by then. So the primary now logs at most 4,096 letters ahead of its node, and further parcels wait in memory, where notes and inputs pass them. In `overload`, confined to four busy
cores, the longest wait went from 19.3 s to 3.6 s, in one run each. The price is that a shard takes at most 4,096 letters for each round trip to its node. Giving every process a slice at the start of
a burst was the alternative (reasoned): it would have sent the messages of fast processes through their mail too, and their clients' inputs behind them.

## The journals of 0.4.0

They replay by the old rules, which are in `execute/format_2.cpp`, until the first new `Begin`. To check that, 0.4.0 ran a module on three shards with random
timers, bursts, watches, exits, a paced process and a parked one, for over 300,000 messages and with no snapshot. This version then replayed
its journals and matched the logged digests on every copy.

## What is left

- A group is one unit: a member that is not deterministic takes the others with it, since their letters are not logged.
- An entry that still sends one shard over 8 MiB is cut by size. One handler cannot cause that with messages: it takes thousands of timer runs that were set in the same instant.
- A deploy is refused or allowed by the states that it finds, so a state that differs between copies can decide it differently on a replay.
- Whether a pressed process presses its feeders depends on whether any parcel to that shard lags, including another's. That changes only back pressure.

## A queue that no snapshot held

One simulated seed in 60,000 had a copy that differed from its primary. A slow process with mail waiting is dropped from the timers' queue when its timer falls due, but a copy that was loaded from a snapshot queued it
again. Once that timer was a second late it overtook the mail, in an earlier run of the Tick than on the other copies. A Tick now passes over every process that is pressed or behind, so being queued no longer matters.
The change is not tied to a protocol, since the copies could already differ in just these cases. We first blamed letters within a group, and only the causes of the events showed otherwise.
