# A handler that failed only on a replay could send twice

The model that wrote [the tests of containment](../containment.md#a-crash-that-comes-only-on-replay) found it. An event ran and its sends left. It then crashed on every replay, so its process parked before it, and a resume ran it and sent again.

**Cause.** The handler is not deterministic, and a state is rebuilt only by running handlers. Only the box that had run the event knew that it had.

**Wrong guess.** For 0.5.1 we argued that only logging each event's state and sends would cure it.

**Fix.** An entry's [transcript](../transcripts.md#a-failure-that-comes-only-on-replay) shows that the event has run, and a resume then only rebuilds the state.

**Test.** `Reruns` in `tests/runtime`.
