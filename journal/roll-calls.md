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
| Keep a list of those that are still to get it, and look there before each event | Reasoned. It is paced, but every event pays for the look, and snapshots, cuts and splits must each carry the list |
| **Run all the handlers in the letter's entry** | Built. At full size a shard has 1,200 processes. The weakness is a shard of very many, or a slow handler |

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
