# A state that could not be loaded made its process send twice

The model that wrote [the tests of containment](../containment.md#code-outside-a-step) recorded it. If `SavedAs::load` threw on what `save` gave, the process ran on until a copy had to load it.
After a blackout it parked on its first event after the snapshot, and a resume ran the later events, and their sends, again.

**Cause.** A copy swapped the object for its bytes, in a snapshot or at rest, at a place that the log does not know.

| Option | Verdict |
|---|---|
| Save and load after every event, inside the module | The simplest, and it undoes the very event. But each event costs as much as the state has such values, and a ledger of decimals is the usual use |
| Load in the audit | It finds only the states that it samples. Kept for small states, since it finds most at their first event |
| The primary logs a `Divergence` when its snapshot meets one | A backup takes snapshots at its own times, and could wait for long. With many processes going bad one after another, no attempt might ever end |
| **Any copy asks for a logged trial of all states, and starts its snapshot again at that entry** | Chosen. The trial runs at the entry's end, so the second attempt cannot fail |

After the trial every copy holds the bytes and no object, so they all fare alike. A process that cannot be loaded does not rest, and is not resumed.

**Cost.** Each snapshot loads again the states whose loading runs the author's code. A module says which types have none, so one from before 0.6.0 pays for all its states. This was not timed.

**Tests.** `UnloadableState.*` in `tests/runtime` and `tests/simulation`.
