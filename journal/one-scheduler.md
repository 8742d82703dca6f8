# One scheduler in place of the rules for slow handlers

[The manual's page](../docs/scheduling.md) has the design. This file has the reasons, the figures and what is left.

## Problem

In 0.6.1 eleven rules of the runtime dealt with slow and busy handlers, and six fields of a process's state held their limits. Ordinary traffic fell into them, on idle cores:

| Traffic | In 0.6.1 | Why |
|---|---|---|
| A million meters each tell one collector | Their other readings waited 22 s on average | Over 4 MiB of mail, every sender was pressed |
| A backlog sorted by meter | 4 to 7 times slower than by time | 256 events in a second counted as a surge, which got 64 inputs a Tick |
| Four slow inputs, or 64 slow messages | The process stayed at 100 events a second | A limit was state, and only another measurement lifted it |
| 250 watchers take 50 ms over an exit | The shard stopped for 15 s | No rule covered many processes with one message each |

## The decision

The protocol has one line, `Waits`, and everything about time is the primary's own affair. A limit that is not state cannot outlive its cause, and the policy can change in any release.

| Question | Options | Verdict |
|---|---|---|
| Does every event pass through a mailbox? | Yes, and a quick entry is a special case | Reasoned. A mailbox is 800 bytes and several allocations, against 0.6 µs for the event |
| | **It runs in place unless told to wait** | Chosen. A quick event takes as many instructions as before |
| Who waits when time is short? | Everyone | Reasoned. It is simpler, but a busy shard would put thousands of quick events into mailboxes for each slow episode |
| | **Only events that look slow** | Chosen. It needs the accounts |
| Who goes first? | The least time used by the process alone | Reasoned. 400 new slow processes have used nothing, and would all precede a quick old one |
| | **Fresh events before the mail, and then the sum of four accounts** | Chosen. The sender's account is what finds one quick input among 400 slow ones of its handler |
| Where are the turns named? | In the transcript, as they are chosen | Reasoned. An entry that fails has no transcript, so its next run would serve others, and the Park would miss |
| | **In the Tick's agenda** | Chosen. A plan is one round old, so a newcomer can miss a round |
| What becomes of a slow input? | `Busy` | Reasoned. Who runs is then a lottery among repeats |
| | All are kept, and answered when they run | Reasoned. The mail must name the gateway, and unanswered inputs hold its credit |
| | **One is kept, and answered `Withheld`** | Chosen at first, since no gateway had to change. [Several now wait](#inputs-that-wait) |
| What becomes of a slow timer? | It stays in the queue | Reasoned. It would stay ahead of every later timer of the shard |
| | **It becomes mail** | Chosen. It is the state of a process that was resumed from a timer |
| Who floods? | A count for each receiver | Built. `TheQuotaHoldsBackAProcessThatOnlyStartsTheProducers` failed, since that sender gives 1,500 receivers one message each |
| | **A count for each shard, which halves at each sweep** | Chosen |

## Figures

The machine had a load of 40 to 80 on 32 cores, so rates from it are floors. Each is one run unless it says otherwise.

| | Before | After |
|---|---|---|
| Instructions of both nodes in `national_benchmark --meters 40000 --seconds 10`, by callgrind | 2,669.8 million | 2,670.1 million |
| A backlog sorted by meter, against one sorted by time | 4.4 and 7.3 times slower | 0.8 times |
| A million meters tell one collector: the mean wait of their readings, and of other meters' | 22 s and 0.1 s | 98 ms and 92 ms |
| The longest of those waits | 61 s and 11 s | **9.6 s and 9.2 s** |
| The same means with 150,000 meters, in turn with 0.6.1 | 3,316 ms and 24 ms | 11 ms and 11 ms. On a more crowded machine, 74 ms and 68 ms |
| The time that the collector then needs | 13.4 s | 7.5 s, and 30 s on the more crowded machine |
| Bytes for each further client of an idle meter, on each copy, with 150,000 meters | 243, with a million | 59, where the target is 50 |
| Lines | 693 in `runtime/protocol_10` | 634 in `scheduler`, `time_accounts`, `handler_time` and `planner`, of which about 60 plan timers and broadcasts for both. With queued inputs there are 721 |

The million took 99 s, with the collector's node on 0.4 cores, and an earlier run on a more crowded machine had not ended after 170 s. The waits of 9 s are [traced below](#the-long-waits-beside-a-collector).

`DrawnSlowHandlers` draws the kind of event, 1 to 250 processes, 2 to 400 ms and a take-over. A bystander may wait for twice the slowest handler and 250 ms.

| In the simulator | Cases over the bound |
|---|---|
| No take-over, in any version | None |
| With one, at first | 39 of about 190, by up to 0.5 s |
| Backups keep accounts and replay at once, a new primary lets its clients go first, and the test allows twice the bound if the primary dies as the slow events begin. These were not measured apart | 4 of about 190, by up to 40 ms |
| That beginning lasts until the backups have replayed it, which is twice the bound. The new primary yields until its first round, since the first entry that it leads may be an old one | None of about 380 |

The doubled bound is a miss. The two events that show a handler to be slow are lost with the primary, and its successor must run them again.

Both scripts on limits that outlive their cause held for their twelve rounds, once each. The feeders took over 2,100 messages a second of 2,000 offered after the last round, and the process with slow inputs 13,000 of 8,000, as they caught up.

The finds' `utility.cpp` no longer builds, since an ask now needs a word about late replies. The scripts ran on a copy with `ignoring<Late<Decision>>`, and nothing else changed.

## What failed, and wrong guesses

- *That a process is slow or not.* An operator's quick input to a flooded process was turned away. Its inputs now have an account of their own.
- *That half of the time is enough for events in place.* A process with ten inputs of 1 ms in every 15 ms was then sent through its mail for nothing. With three quarters, a stream of slow events to ever new processes could run three between two rounds, by reasoning. So the time around a full round pays no debt.
- *That a rest can be counted in handlers' time.* On an eighth of a core it would be over before the round is. It goes by the node's clock.
- *That a gateway should repeat only the withheld input.* Its successors then need a second round trip. With the simulator's fickle clock on every seed, 4 of 500 seeds waited over 5 s, against none when the burst shrinks to a quarter.
- **A backup that had run ahead failed on an event that the transcript told to wait,** then took over, and was given up as damaged. One of 1,168 fickle seeds found that. It is now loaded again with the transcript.
- **A rule of protocol 10 used `sizeof(Ties)`,** which was 840 in 0.6.1 and had become 832. A replay of a large overdue broadcast could have differed. It has the number now.

## Deferred replies

The primary remembers which gateway it last told to wait, outside the state, and sends the reply in the entry that makes it. The gateway asks only after 200 ms, and each question renews the route.
So nothing new is logged, and a failover costs at most one interval. A route in the state was the alternative: it needs rules for splits, restores and dead gateways.

On a crowded machine, five boxes took 152,000 and 217,000 such calls a second, in 8 to 12 cores. That is 18,000 for each core-second, against 77,000 for inputs that reply at once. At a load of 135 on 32 cores, a second run had a quarter of both.
800,000 a second would so need over 40 cores, and were not reached. In the second run's profile a third of the nodes' time went to `malloc`: a meter that defers gets `Ties`, a claim and a producer's node, and a quiet one rests while it waits, and wakes again for the reply.

## Inputs that wait

At first a process had at most one input in its mail. Its gateway polled for the answer every 20 ms, and resent part of its series each time, only to be told `Busy` and `Gap`.

| Question | Options | Verdict |
|---|---|---|
| What is a waiting input told? | Nothing, until it has run | Reasoned. It holds its gateway's credit, and after a second the gateway resends everything to that shard |
| | **`Queued`, and later its true answer, unasked** | Chosen. Where to send that lies with the mail, and goes with it |
| How many may wait? | A number | Reasoned. A thousand inputs of 0.4 s would all outlast their clients' patience, with unknown outcomes |
| | **250 ms of them in a shard, by the accounts** | Chosen |
| May one wait ahead of messages? | Yes, in a second queue | Not built. Watches, notes and broadcasts all have rules for an input that overtakes, which assume that it runs at once |

With 8,000 inputs a second of 18 µs, and twelve spells of slow ones, the longest wait of the last spell was 6.3 s before and 1.4 s after. Each is one run on a crowded machine.

**Pushed answers broke the bound on bystanders,** in 2 of 576 drawn cases, by 60 ms. A round cleared the debt, so the next two slow inputs ran in place, and now they came at once. So while a round has left work, a slow process's events go to its mail.
The first form of that rule caught every event that looked slow. It starved inputs that would overtake mail, and 6 of 600 fickle seeds waited over 5 s. It also delayed a quick input that shared a slow handler. With both exempt, none of 744 drawn cases failed.

**Queued inputs pushed out replies.** A batch of 1,000 slow inputs with replies of 30 to 100 kB lost 2 to 8% of them, with no fault. A producer's [room for replies](kept-replies.md) was checked only when an input was taken, and hundreds were taken before any had replied.

| Option | Verdict |
|---|---|
| Guess from earlier replies | Reasoned. Small replies can be followed by large ones |
| Let queued inputs overfill the room | Reasoned. Thousands may wait, and each may reply with 1 MiB |
| Stop the mail while the room is full | Reasoned. It keeps long queues, but a dead gateway would stop the process for 15 s |
| **Count each input ahead as a reply of 1 MiB** | Chosen. At most 8 of a series wait. Keys, and inputs that follow no unanswered one, queue as before. The 1.4 s above were not measured again |

## The long waits beside a collector

The collector's node was profiled in two runs, one before and one after. It had a third of a core in the first, and a sixth in the second.

| Where its time went | Before | Change | After |
|---|---|---|---|
| While the million messages arrived, for 5.5 s: the collector's own handler | 39% | The shard rests longer while a flood arrives | 26% |
| Counting the senders in a hash table | 14%, and its fresh pages | A count-min sketch of 256 KiB | 11%, of half the time |
| Afterwards: sorting that table for each snapshot | 13% | The sketch needs no sorting | None |
| Fresh pages for snapshots of the whole mail | 23% | Mail counts towards the interval between snapshots | **38%** |
| The longest wait of other meters | 4.3 s | | 3.8 s |

So the long waits are those of messages that queue in the channels behind the flood, until the node has put it all into the mail. That takes about 0.7 core-seconds for a million, which is the floor of this design.
The second run ended at 150 s with 589,000 messages collected, at a load of 85 on 32 cores. A third, with about 24 cores busy, collected all in 49 s and wrote 2.7 GB. The senders' readings waited 68 ms on average and others' 71 ms, but still up to 3.8 s.
Nothing here has been run on a quiet machine.

With queued inputs, the sketch and buried processes, `national_benchmark --meters 40000 --seconds 10` took 3,909.6 million instructions by callgrind, against 3,899.2 million just before them.

## What is left

| Step | Plan |
|---|---|
| Each snapshot holds the whole mail | The spill's pages never change, so they could be records of their own, as a backlog's blocks are |
| Inputs to a slow process that has a backlog of messages | They still run only in place, for about 50 ms in each round trip of their gateway. 3 of 1,000 fickle seeds wait 6 to 7.4 s, likely for that reason. The one that was traced had one shard, syncs of 30 ms, and a log that repeats had filled |
| The doubled bound when a primary dies as slow handlers begin | Its successor would have to keep all unknown messages as mail, which would slow every take-over in a storm |
| The waiters of `all/broadcast_mail` | An input could now queue behind a broadcast, and only timers would need them |
| `Respite` | A loop's handler could be charged in the accounts when its Park is replayed. Rounds would then ration loops, and the last replicated limit would go |
| Pending broadcasts in a cut | A backup still waits for a slow one whose copies exceed 256 MiB, and one that arrives while a backup's cut is open is finished whatever it costs |
| A process that is pressed by its own mail | It takes no inputs and timers, though it floods nobody |

[Idempotency keys](idempotency-keys.md) and [ended processes and pools of clients](ended-processes.md) have files of their own.

## A shard of slow inputs looked idle to the status

Once slow inputs were queued and their answers pushed, no gateway asked again, so no primary pushed back. Forty slow processes then kept their clients waiting for seconds while the status said that their shard kept up, and gave its box a load of 75%.
The gate found it. A shard now also counts as overloaded while its node is at work and makes events wait, and three quarters of a node's time count as its limit.
In that trial one client's first input waited 7.3 s, where the slowest of that client's had waited 2.6 s before inputs were queued. [The cause](known-issues-of-0.7.0.md#forty-slow-processes) was that the clients used the same keys.
