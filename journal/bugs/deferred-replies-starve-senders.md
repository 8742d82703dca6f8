# Deferred replies starved the Python and TypeScript senders

A model testing the clients and connectors found it. With a reply deferred by 14 s, `send_many` failed 43 of 44 inputs. In TypeScript, a send to another process waited over 30 s.

**Cause.** A box held a batch's answer for deferred replies, wanted or not, and each client has only three batches under way.

**Fix.** With `Accept: application/x-ndjson;replies=immediate`, a box answers `deferred` at once. It is that header because a box of 0.5.0 refuses unknown fields and parameters, and a browser may always send it. Python uses it for all but `ask`, which has its own thread. TypeScript always does, and repeats an `ask` at growing intervals, since a browser has few connections.

**Test.** `Desks.EveryKindOfAskerGetsItsDeferredReplyThroughAKillAndAnExit`, and a case each in `test_odd_answers.py` and `retries.test.ts`.
