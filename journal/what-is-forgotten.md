# A shard never answers as if it knew what it has forgotten

## Problem

Scripts against 0.5.1 showed three wrong answers with one cause. A shard dropped some memory of an input, and then gave the answer that stands for "there was nothing".

| Forgotten | Answer | What the client concluded |
|---|---|---|
| A handler's refusal, after ten minutes | `duplicate` | That a refused input was saved |
| An input's digest, after 2,048 others | `duplicate` to a different input | That an input which was dropped was applied |
| The same | `duplicate` to a blank | That an input which was applied was refused |

Reading the code gave a fourth: an erasure dropped refusals along with replies, under numbers and under keys.
The opposite fault was there too. Every run of every client library left its numbers in each process for good.

## Replies and refusals

A producer's record now keeps two marks for good: the highest number whose reply has gone, and the highest whose refusal has. A repeat at or below the second is told `perhaps_refused`.
A list of refused numbers would be exact, but has no bound. The mark is too cautious only for a repeat that comes ten minutes after a later input was refused.

The price is that a producer which has had a reply no longer returns to the form that takes no memory of its own. That is about 160 bytes while its process is awake, and about 30 at rest, by the layouts.

## Old numbers

No bounded memory can check every old number, so the answer now says `"compared":false`. A producer that sends what it has had acknowledged gets an exact check, since only the digests above that are needed.
At or below that number an input is refused, unless its digest happens to be known. A stray copy is refused too, but nobody waits for its answer.

The libraries never give a number to two inputs, except that a blank follows a refused input. These options for them were reasoned, and the last was built.

| Option | Verdict |
|---|---|
| A blank that gets `duplicate` means `unknown` | True, but every refusal whose blank is sent twice becomes `unknown` |
| The same, but only with `"compared":false` | A busy shard takes 2,048 inputs within one failover, so under load this is no better |
| The libraries send `acknowledged` | Exact. But a box of 0.5.1 refuses the field, so new clients would fail during a roll. And every process on the main path would need a record on the heap |
| The shard lists blanks, and a number that is not listed was used by an input | It would cure old clients too. But a blank from before the upgrade is not listed, and its client would then call a refused input saved |
| **The shard lists its last 2,048 blanks, and claims only what it finds there** | A blank's own repeat is compared. A blank that a stray copy beat, with 2,048 inputs between, gives `unknown` |

A library also distrusts an uncompared answer whose `next` is beyond any number that it has sent, as after its machine was put back to a snapshot.

## Producers that expire

Dropping an idle producer is unsafe, because a stray copy of its first input would be applied again. So the input itself must show that its producer is dead.
Only the first input can be applied again, since any other meets a gap, and that one already carries the producer's name. So the expiry is in the name.
It costs no byte in the log, a box of 0.5.1 takes such a name as any other, and splits and backups already carry the table of names.

| How a long-lived client goes on (reasoned) | Verdict |
|---|---|
| It changes its name some time before the expiry | The first plan. It trusts the client's clock, so the path below is needed anyway. The C++ client would also send a frame that a box of 0.5.1 does not know |
| The C++ client drains all its inputs and connects again | One stopped shard would hold up every process |
| **Each process changes when its first open input is answered `expired`** | That answer proves that no open input has been or will be applied, so renumbering is safe. It has the cluster's time, which cures a wrong clock. It costs a round trip for each process each week |

Repeats are answered for a further day of served time, so a long blackout loses nothing. After that the answer says that the numbers may be gone, and a client doubts only inputs that it first sent over 12 hours ago.
Dropping numbers walks all of a shard's processes, so it happens at most once a day. For the day or two in which a process knows both of a client's names, it has the larger form of record.

### When a gateway sends the name

A shard that has dropped a producer needs its name to answer `expired` and not `gap`. At first a gateway sent the name once its own clock had passed the expiry.
But a shard's time can be days ahead of that clock, as after a step forward and back. An idle C++ client then met a gap, and gave its process up: three inputs of three were `abandoned` in a healthy cluster.

| Option | Verdict |
|---|---|
| Send the name with every input | About 50 more bytes of log for each input |
| Go by the latest committed time that the gateway has heard | A gateway whose only client is idle hears none |
| **Send it again with the name after a gap at number 1** | Needs no clock, and costs one retry when a first input is refused |

The first version named one input in each retry. Behind a refused first input, 60 inputs then took 1.75 s. It now names the whole series at once.

## The C++ client and a blank that comes second

It took `reused` for a blank to mean that its numbers were lost, and gave the process up. It now keeps the message, and repeats it. A gateway had answered `reused` to all later inputs of that
series for the life of the connection, and now stops when the number comes again. Since a gateway also says `reused` of the inputs behind the real one, the client acts only on that of its first open input.

## Numbers beyond 2^53 in TypeScript

0.5.0 sent the shortest digits, which are wrong for `2 ** 60`. 0.5.1 sent the exact ones, which are wrong for a time multiplied into nanoseconds. Refusing all such numbers would break a program that
sends 1e18 to a `double`, and the client has no schema. So it adds `.5`. Doubles of that size are at least 2 apart, so a `double` gets the same value, and an integer field refuses it.

A Python `float` had the fault of 0.5.0: `2.0 ** 60` was saved as 1152921504606847000. It gets the same cure, but only where its shortest digits differ from its exact ones.
The Python manual never asked for an `int`, so `1e18` must go on working. The price in TypeScript is that a `float` field rounds such a number, where it refused one that it could not hold.
