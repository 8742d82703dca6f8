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

**Cost.** Each snapshot loads again the states whose loading runs the author's code. A module says which types have none, so one from before 0.6.0 pays for all its states.
With one map of a million entries and 5 MB of inputs a second for 12 s, on a busy machine, the longest waits of two runs each were 177 and 145 ms under 0.5.1,
200 and 250 ms with that module under 0.6.0, and 66 and 167 ms once it was rebuilt.

**A deadlock that this caused.** After `recover` from one disk, the shard never came back. Its revival waited for three copies, the copies for a snapshot, and the snapshot for
a `TryLoading`, which a shard that is set back turned away like any request. That one is never answered, so it is now logged.

**Tests.** `UnloadableState.*` in `tests/runtime` and `tests/simulation`.
