# `ask` took a reply that was out of reach for no reply

The journal admitted the first half, and a model testing the clients found the second. For a parked process, C++ threw `mismatch`, which says that the input is applied, while the other clients said `unknown`. When a repeat's reply was no longer kept, Python and TypeScript returned nothing, as if the handler had not replied.

**Cause.** The cluster did not mark such a repeat, and C++ treated every notice as a missing reply.

**Fix.** All three fail as `unknown` for an answer that is `parked`, `deferred` or `forgotten`.

**Test.** `ClientFailures.AnAskWhoseReplyIsOutOfReachIsUnknown`, and a case each in `test_odd_answers.py` and `retries.test.ts`.
