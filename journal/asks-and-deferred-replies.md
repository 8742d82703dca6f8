# An ask is a timer, and a deferred reply is fetched

**The problem.** An outage-management application wrote request ids, timeouts and checks for late answers by hand three times. A
handler could not answer a client after hearing from another process, nor turn an input down. The options below were reasoned, not built.

## Where an open ask lives

| Option | Cost |
|---|---|
| A table of asks in each process | A new part of snapshots, splits, backups, the deploy's check and the limits |
| Generated wrapper messages, such as `Answer<Reply, Purpose>` | A name and a fingerprint for each pair of types, and hooks that users cannot write |
| **A timer whose message is the purpose** | None of those. The timer's id goes out with the question and comes back with the reply |

A reply that finds its timer cancels it, and one that does not is late. That is decided when the reply is handled and not when it
arrives, and the timer goes only once the handler has returned. So a reply that parks its process and is then skipped still ends in a timeout.

## How the id travels

A field on every letter would cost the main job a byte for each message. No type has the fingerprint zero, so a message that starts with four
zeros is an *envelope* around another. The search for a handler already fails on it, and only that cold path opens it. Letters,
timers and mail carry it unread. Repeating timers and `Undelivered` use the same envelope. A *notice* does the same for replies: refused, parked or deferred.
A refusal is therefore kept for repeats exactly as a reply is.

## How a client gets a deferred reply

| Option | Cost |
|---|---|
| Leave the input's call open, and push the reply | The open call looks like a silent shard: resends, `unanswered` in the status, and false incidents. Each failover or change of box must register the waiter again |
| **End the call, and have the gateway ask for the kept reply** | A logged request for each poll, and up to 20 ms or a quarter of the wait in delay. The shard knows nothing of gateways |

The wait ends 20 s after the handler deferred, by the shard's clock, so a client that changes boxes does not start it again, and it
ends before the libraries' 30 s of patience. An exit used to drop all kept replies. It now keeps notices, since "reply and exit" is the
usual end of a short-lived process, and the poll comes after it.

## Finding a handler that is not listed

C++ cannot list overloads. Deriving from the process to add a fallback fails for a `final` struct and for private overloads. Instead the
check calls `on` with an argument that converts to one listed message and to every unlisted one. The call is ambiguous exactly when an unlisted
handler exists. A handler that is a template turns the check off, since it accepts anything. One struct may serve two types with different
lists, as the runtime's own tests did, so `tandem::ignoring` names handlers that are left out on purpose.
