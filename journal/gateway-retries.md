# The gateway resends, and keeps each producer's inputs in order

## Problem

A failover must look like a pause to a client, even to `curl`, which does not retry. So the gateway resends what a shard
has not answered. But inputs are numbered and pipelined: if input 5 is lost or turned away, 6 and all after it come back
as gaps, which the client did nothing to cause.

## Options

| Option | Result |
|---|---|
| Pass every gap to the client | Reasoned. Correct, but each failover and each moment of overload would send 409s to clients that did everything right |
| Retry whatever was refused, paced per shard (built first) | Passed its tests. Reading it against the hottest meter's rate showed that it collapses: after one Busy, new inputs keep overtaking the retry, each gap counted as overload, and the pace stayed at 3,200 a second against about 36,000 arriving (reasoned, not observed) |
| Go back N for each series (chosen) | One producer's inputs to one process are linked. When one is deferred, all later ones wait behind it, new ones included, and one retry puts them back in step |

Going back needs to know whether a refusal is about the latest attempt: a gap for an earlier attempt, arriving after the
retry, would start the cycle again. The attempt's number therefore rides in the low three bits of the request id. A gap is
the client's own exactly when the gateway holds no earlier input with the expected number.

The links cost one more hash lookup an input. That was lost in the noise: 318 and 414 ns of the gateway's CPU an input
before, 444 and 332 ns after, on a busy machine.

## When to resend

At once when the primary changes or the link to it breaks, since both are known facts. On silence only after 1 s, then 2
and 4 s, and 3 s while the shard is short of copies: acknowledgements are then held on purpose, and a resend would log
every input twice just when the cluster is busiest. After 10 s the answer is "unknown".

At full size, one silent kill cost all the surviving gateways together about 8,000 resends, a sixtieth of one second's
inputs. Filling the state, which overloads the primaries on purpose, cost 1.25 million for 300,000 inputs.

## "Duplicate"

If the first attempt was saved and its answer lost, the shard calls the second a duplicate, though the client sent it
once. The gateway cannot tell that from a client's own repeat that met a failover. It answers "saved" whenever an attempt
of its own is unaccounted for, because first sends are far more common than repeats, and a client that repeats has
usually not seen "saved" yet. Telling the two apart would need the request's id in the replicated producer table.
