# Calls to outside services: the ask's timer is the truth, and the key survives a restore

**Problem.** A process could not call a web service. A trial that built a power plant left its payments in another system, and its glue paid a cancelled invoice after a restore.
A call must leave only after its commit, keep one key, end in exactly one of a reply and a timeout, and cost other processes nothing.

## Where a waiting call lies

The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| A process `market/pay`, written in the headers, that holds the calls | No change to the runtime. But a million waiting calls are one process's state, and it hears of no timeout, cancellation or exit, so it would go on paying a cancelled invoice |
| A consumer's stream, read in order and acknowledged | An acknowledgement covers all earlier records. One call that fails for a day then pins a day of calls, and a new reader makes them all again |
| The request in the ask's timer alone | Exact, and free in splits and backups. But finding the calls that are due means walking the processes |
| **The timer says whether the call is open, and a queue says where to look** | Chosen |

Whatever ends an ask removes its timer, so nothing that ends one needed a change. The only change to the execution of events is in `ask`, after it has found that the name is of no process.
The queues are consumers with names that no client can give. They spill to disk, and pass through snapshots, splits, backups, erasures and the quota with no code of their own.

The gateway acknowledges nothing. A call that is handed out goes to the end of a second queue, and comes round after 200 ms. If its timer is gone, it is dropped. If the gateway does not list it as under way, it has failed, and its pause begins.
So a lost request, a lost answer, a 503 and a dead box are one case. The first design kept the pauses in the gateway's memory, which had no bound, and lost them in a failover.

**A late answer looks like a repeated one,** since both find no timer. Idempotency keys would tell them apart, but last a day, which at 20,000 calls a second is too many. A third queue lists the calls that were answered in the last minute.
Each answer says when its call was handed out, and only the part of the list since then is searched.

## The key

| Option | Verdict |
|---|---|
| The asker's name and the timer's id | The same in every attempt. But the id is random, so a restored process that makes again a call from after the cut has a new key, and pays twice |
| The name and the request | Two equal payments become one |
| Those, and the process's count of events | The count starts again after an exit, so a later life's equal payment is lost |
| **The name, the request, a count of the name's calls that outlasts an exit, and a salt that backups keep** | Chosen |

The count is kept as a producer's number, which already survives exits, rests, splits and restores. The salt keeps two unrelated clusters apart, such as a test cluster that is made anew each day.
A gateway offers its cluster's origin as the salt with each request, and a shard keeps the first. The key is fixed when the handler asks. Computing it when the call is handed out would give two keys to a call that was backed up before any salt had come.

**The count was not enough.** A trial restored 100 processes whose TypeScript handlers overlapped, and 87 of 6,369 calls reached the service under a second key. Inputs from after the cut were gone, and with them their calls,
so the count of every later call had shifted. The first test had made the same calls in the same order.

| Option | Verdict |
|---|---|
| A count for each distinct request | Exact, but it must be kept for ever, for every call. If it expired, an equal payment could get a key that the service remembers |
| A waiting handler's id and the number of its call | Only for TypeScript, and only for handlers that began before the cut |
| **A field `idempotency_key` in the request, which takes the place of the count, the request and the salt** | Chosen. Only the author knows whether two equal requests are one payment. Requests without it keep the count. With it, a shorter run of the trial had no second key in 1,860 calls |

No rule can do without the name, not even a count for each distinct request. [The promises](../docs/promises.md#calls-without-a-name-after-a-restore) have the argument.

**A wrong guess.** The manual first said that an erasure removes the count. It does not, since it keeps producers' numbers: a name that paid the same sum after exits, kills and erasures got seven keys in seven lives.
What did remove it was `DELETE /v1/producers/~HASH`, the form in which a shard with 100,000 producers' names lists the count. The next two lives then repeated keys. A shard now refuses that.

## Who calls

One gateway makes all calls to a service, since `--at-once` is then exact, and the connections are few. It is that of the box which leads a shard chosen by the service's name, so it moves with a take-over and needs no election of its own.
Letting each primary call for its own shard would spread the work, but 32 at once cannot be shared among 40 shards without a second protocol.

A shard tells that gateway when its queue stops being empty, so an idle service costs a request to each shard every 5 s, and a lone call waits for no poll.

libcurl is loaded with `dlopen`, because a node is the same program as its host, and a machine may run a thousand.

## Measured

`services_benchmark 180000 AT_ONCE`: five local boxes, 2,000 askers of which a tenth make half the calls, and a service in the same machine that answers at once. The totals were exact in every run, and no call was made twice.

The machine's 32 cores were shared with builds, at a load of 80 to 260, so these rates say little about an idle one. The aim was 20,000 a second.

| At once | Calls a second, one run each |
|---|---|
| 32 | 6,344; 8,652; 9,565; 7,414 |
| 128 | 8,906 |

In the second run the thread that posts used 33 µs for each call, and waited for a core for 70% of the time. That cost bounds one service at about 30,000 calls a second. The gateway used 8 µs.

**Those rates were the machine's.** With no change to the calls, one run at a load of 21 made 24,898 a second with 32 at once. Ten at loads of 77 to 110 made between 7,554 and 22,417.
In the quickest of those, the thread that posts was nine tenths busy. A profile has its time in libcurl, the allocator and `sendto`, and next to none in our code.

Two threads for 32 at once made 10,141, 10,154, 11,626, 12,425 and 9,217 a second, each just after one thread had made 7,554, 9,671, 11,035, 20,523 and 8,231. With 128 at once, four threads made 23,585 against 20,409.
That is within the noise, so the commit "Post a service's calls from up to four threads" was taken back. Try it on an idle machine if one service must take more than 25,000 calls a second.

**A storm.** 100,000 processes made 200,000 calls to a service that was down. It got 363 attempts in the first seconds, and another process's input waited 8 ms at most. The service then came back, and failed a tenth of its requests.
Each box was frozen for a second in turn, and the cluster was split, backed up, left by a box and given a new module. All 200,000 calls were answered once, each under one key, in 222,762 attempts.

**On an idle machine** of 32 cores at a129a7a, one run of `services_benchmark 360000 32` made 30,400 calls a second, with exact totals.
