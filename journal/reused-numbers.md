# Telling a repeat from a different input

## Problem

A shard remembered only each producer's latest number. A producer that sent 10, 20 and 30, restarted, and sent 1000 to 4000
under the numbers 1 to 4 got `duplicate`, `duplicate`, `duplicate`, `saved` from 0.4.0. An idempotency key likewise gave one
caller's reply to another's request. The opposite lie existed too: a retry that a deploy had made invalid got 400, "nothing
was applied", from the gateway, though its first try had been applied.

## What to compare

The options were reasoned, and only the last was built.

| A digest of | Verdict |
|---|---|
| The logged message | Free in the log. But a deploy changes the encoding, so an honest retry would be refused, and its sender would pay twice |
| The same, with the gateway encoding the retry again for each older module | Exact and free in the log, but every pending input must keep its original text, in three kinds of caller |
| The client's bytes | No deploy changes them. But a JSON library may order members differently on a retry |
| **What the client sent: the binary message as it is, or the JSON's value** | Chosen. The shard hashes an unconverted binary message itself, so that path logs nothing more |

The price is that `{}` and `{"amount":0}` count as different, and so do one input sent as JSON and then in binary.

A digest has 32 bits, and two are kept: of the first input, which catches a producer that starts again from 1, and of the
latest, which catches one that is a step behind. Keeping all would be a table that grows with every input.

A producer that resumes from an old checkpoint uses numbers in between. For those, each shard keeps a list of its last 2,048 to 4,096 numbered inputs, with 48 bits
of the process, producer and number, and 16 of the digest. A list for each process would have enlarged every process, and a hash table would have cost each input a cache miss.
Appending costs neither, and only a repeat searches. A repeat that is older still is acknowledged unseen. Refusing it instead would turn honest clients away.

## The rest of the batch

Inputs are pipelined, so 4 is in the log before the gateway hears that 1 was reused. Calling it refused is then only true if
the shard does not apply it.

| Option | Verdict |
|---|---|
| The gateway sends a series' first input alone | A second commit for every busy process, on the main path |
| Each input carries the digest of the one before | Five bytes, and 4 still passes if 3 happens to be unchanged |
| The shard refuses the producer until it is deleted | One stray input would lock out the rightful sender |
| **One byte says "sent behind an unanswered input"** | Chosen. After a reuse the shard answers such inputs Busy, until one comes without the byte |

A gateway that heard of the reuse keeps the byte on that caller's later inputs, and refuses them once no attempt is
unaccounted for. Any other gateway just retries, so the rightful sender loses 20 ms. A gateway also no longer passes on
`duplicate` while an earlier input of the series is unanswered, since that one may have been lost and prove reused.

## A retry across a deploy

If the running module refuses an input that an earlier one accepts, the gateway sends the digest and the refusal's text with
no message. The shard answers as for any repeat, or else returns the refusal. Asking the shard about every invalid input was
rejected: a typo under a number in between would then be acknowledged.

## What it costs

Notes follow the input in its payload (`protocol/input_notes.hpp`), where 0.4.0 had nothing, so old logs replay unchanged.
Their inputs get no digest, and any repeat of them is acknowledged as before.

| Logged | Bytes |
|---|---|
| A binary input whose series has nothing else in flight | 0 |
| Any input behind an unanswered one of its series | 1 |
| A JSON input, or a converted binary one | About 6 |
| A producer's first input to a process | 2, and the name, for listing |
| An idempotency key | 17 |

A process's record grew by 8 bytes, and by about 10 at rest or in a snapshot.

On the node, an input that causes three events took 369 ns before and 387 after (`runtime_benchmark`, `grouped/1`, the best of
twelve runs each on a busy machine, where runs differed by more than that). In a profile, all of `take_input` is 2.3% of that benchmark.
A JSON body is read a second time for its digest, which was not timed.
