# Open: a handler that fails only on a replay can send twice

The model that wrote [the tests of containment](../containment.md#a-crash-that-comes-only-on-replay) found it. An event runs and its sends leave. It then crashes on every replay, so its process parks before it, and a resume runs it and sends again.

**Cause.** The handler is not deterministic, and a state is rebuilt only by running handlers.

**Why it stays.** A primary that has run the event already tries it 16 times more. If no copy can run it again, the state after it exists nowhere. Only logging each event's state and sends would keep it, and that is another design of the whole system.
Trying 16 times on every new primary too would make an endless loop in a failover cost 16 s. No further fix was tried.

**Test.** `KnownBugRuntime.AFailureThatComesOnlyOnReplayRepeatsNoSend` in `tests/runtime`.
