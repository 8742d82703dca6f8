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
| | **One is kept, and answered `Withheld`** | Chosen. A resumed process already had that state, so no gateway, bundle or library changes |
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
| Lines | 693 in `runtime/protocol_10` | 634 in `scheduler`, `time_accounts`, `handler_time` and `planner`, of which about 60 plan timers and broadcasts for both |

The million took 99 s, with the collector's node on 0.4 cores, and an earlier run on a more crowded machine had not ended after 170 s. The waits of 9 s were not traced. Likely they are inputs to the collector's shard, which go behind its messages while a million of those are put into the mail. Nothing here has been run on a quiet machine.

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
So nothing new is logged, and a failover costs at most one interval. A route in the state was the alternative: it needs rules for splits, restores and dead gateways. The rate has not been measured.

## What is left

| Step | Plan |
|---|---|
| The 9 s beside the collector | Trace them. Each kept message passes `reconsider`, and each snapshot holds the whole mail: that run wrote 6.5 GB |
| Push the answer of an input that has waited | Its gateway polls every 20 ms, and resends part of its series each time. A route as for deferred replies would end that |
| More than one input in a mailbox | A slow process gets about 50 ms of inputs for each round trip of its gateway, so far zones starve it. About one fickle seed in 1,000 waits over 5 s for that reason, always with one shard and slow syncs. `Withheld` must then look for that very input in the mail, and the primary must bound the number by their cost |
| The waiters of `all/broadcast_mail` | With that, an input could queue behind a broadcast, and only timers would need them |
| `Respite` | A loop's handler could be charged in the accounts when its Park is replayed. Rounds would then ration loops, and the last replicated limit would go |
| Pending broadcasts in a cut | A backup still waits for a slow one whose copies exceed 256 MiB, and one that arrives while a backup's cut is open is finished whatever it costs |
| A process that is pressed by its own mail | It takes no inputs and timers, though it floods nobody |
| A further client of a meter | Such a meter now rests. While it is awake each producer still takes a map's node of 240 bytes. Keep numberings in a sorted vector, and the rest of `Producers::Other` behind a pointer |
| A process that has ended | Its record stays for its producer's number. Move those to a table of the shard, by the name's hash, with about 30 bytes each. Erasure, listing, splits and restores need the name, so that is the work |
| Idempotency keys | A split copies all keys to both halves, since a key knows only the hash of its process, so weighing keys for splits gains little. Give each key its point first. 50,000 a second are 4 billion a day, which only sorted files with filters can hold. The status should have an alert for a full table |
