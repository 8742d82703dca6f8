# Open: a state that cannot be loaded goes unnoticed while it is in memory

The model that wrote [the tests of containment](../containment.md#code-outside-a-step) recorded it. If `SavedAs::load` throws on what `save` gave, the process runs on until a copy has to load it.
If all copies load it, as after a blackout, it parks on its first event after the snapshot. Its state and mail are kept, but the later events run and send again after a resume.

**Cause.** Nothing loads a state that is in memory.

**Why it stays.** Loading in the audit finds only the states that it samples. Loading in each snapshot finds it after those later events have run, and at a different place on each copy.
Only saving and loading after every event closes it, which costs many times the event. No fix was tried.

**Test.** `KnownBugRuntime.AStateThatCannotBeLoadedParksItsProcessAtOnce` in `tests/runtime`.
