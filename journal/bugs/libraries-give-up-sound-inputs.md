# The libraries gave up sound inputs as `unknown`

- **Found by** models testing the gateway, queries and the record of clients' requests.

| How it showed | Cause | Fix |
|---|---|---|
| Under a token's rate, `send_many` failed a third of its inputs after 30 s of steady progress | A line beyond the rate was plain `unknown`, and patience ran for each process from when its input was queued | The line says `over_rate`, which uses no patience. Nor does waiting behind other processes that are getting on |
| After one denied input, a C++ client failed every later input to that process, though its token had been given the right | The blank was denied too, and the gap that it left was taken for a cluster that had lost the numbers | At that gap the process takes a producer of its own. A new one for the whole client would have filled other processes with producers |
| A C++ client's invalid inputs ended as `abandoned` after a failover in a busy shard | The gateway compared two empty views by address, took the blank for a converted message and gave it a digest. So the shard did not list it among its blanks | An empty message is never converted |

**Cost.** A call under a rate can now take longer than its patience.

**Tests.** `spendsNoPatienceOnItsTokensRate` and its like in Python and TypeScript, the conformance case `GoesOnOnceItsTokenIsNoLongerDenied`, and `Binary.ABlankIsStillKnownAfterManyOtherInputs`.
