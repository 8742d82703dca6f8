# Broadcasts and deadlines are letters for a range

**Problem.** A tariff that was fanned out by hand through feeders missed 29 of 100,000 meters, which were moving. In a failover, a deadline's timer overtook 800 of 49,000 answers
that had been sent in time. Both cures must keep their order with ordinary mail, through failovers, splits and restores, and cost nothing when they are unused.

## One kind of address

A letter may name a range of hashes in place of a process. Packing divides it among the shards that own that range, and does so again when a split makes the sender address its unconfirmed parcels anew.
Such a letter rides the ordinary channel, so it inherits exactly-once delivery and the order through splits, and `src/replication` is untouched.

## Expanding a broadcast

| Option | Verdict |
|---|---|
| Put the message into each process's mail, and let Ticks work it off | Reasoned. It is paced and keeps the order. But an input that meets waiting mail is kept too, and its client gets no reply, so every broadcast would disturb clients |
| Run all the handlers in the letter's entry | Built first. 300,000 processes had it after 54 to 90 ms, but the p99 meanwhile rose from 42 to 107 ms with 40 shards, and from 45 to 164 ms with 250 |
| Have the sender let its letters out slowly | Reasoned. The order comes free, but the sender's later messages wait, and it cannot tell a large broadcast from a small one |
| **Keep a list of the receivers, and work it off in Ticks** | Built. They had it after 530 to 560 ms. In the quietest of five runs, with 250 shards, the p99 meanwhile rose from 31 to 41 ms |

Those runs had five boxes at 200,000 messages a second, on a 32-core machine that other work shared. In the four noisier runs the p99 meanwhile was 0.5 to 5.4 times the steady one, which says little.

A receiver's turn is the low byte of its group's hash, and 256 turns take half a second of logged time. So the entry in which a process gets the message depends on no other process, and a later broadcast cannot overtake an
earlier one, even after a split. Only the primary knows that a list is short, and says so in the Tick's agenda. Another letter from the same sender brings its receiver's turn forward, which costs every letter one test of a pointer.
Snapshots and splits carry the list. A backup finishes it instead, and a deadline waits for it.

Each process gets a run of its own, with a timer's bounds, in the order of names. The sender's own group gets the message directly, as it does the sender's other letters, or those would overtake it.

## Knowing that mail has arrived

| Option | Verdict |
|---|---|
| A [cut](cuts.md) after the deadline, and then a wait for what was in flight | Reasoned. It was the plan. A gateway leads a cut, so a shard would have to find one and notice its death. A split undoes a cut, and at most eight may be open |
| Every shard tells every other its clock, all the time | Reasoned. The main job would pay: 62,500 letters a round for 250 shards |
| **A roll call: the shard asks all, and each answers with its clock** | Built. It takes two letters for each shard, and only when a deadline is due |

An answer goes behind all that its shard has sent. A process whose letters still wait for room in an entry answers for itself, behind those, and the shard's answer says how many do.
A shard whose clock is behind does not wait: it gives its own time, and the caller asks again. So the one that answers keeps no state.

The caller adds up the widths of the ranges that have answered. If it splits, both halves inherit the sum and get the remaining answers.

Whether a deadline is due depends on handlers, so the primary decides to call, in a Tick's agenda. All else follows from the log, and [one process that is not deterministic](isolation.md) cannot move another's deadline.
A backup leaves calls out, and the restored shards make their own. A call that has not ended in 10 s is made again, with a wait that doubles, because `tandem recover` can lose an answer.

If every shard has deadlines all the time, the calls cost the square of their number. The pause of 2 ms for each shard bounds that at 1,000 letters a second for each caller.

An ordinary timer may overtake the mail of a slow process after a second. A deadline therefore becomes one only when its process has no mail.
