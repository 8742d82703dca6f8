# During repair, run on and hold only the acknowledgements

**Problem.** After a death a shard has two complete copies, and copying a large state takes longer than a process may
pause.

| Option | Verdict (reasoned) |
|---|---|
| Acknowledge on two copies | Breaks "any two of three". |
| Stop until the copy is done | Breaks the 5 s pause for large state, and the 0.5 s goal for any. |
| The joiner takes new entries at once and fetches the state meanwhile | Chosen. |

Entries reach three disks from the first moment, so messages and records flow as soon as the map has changed. Only "your
input is saved" waits for the copy, in a queue of its own inside the gate, and clients keep sending behind it.

The joiner pulls the snapshot chunk by chunk, a few shards at a time. Pulling gives pacing, retry and priority in one
place, and recovery after a blackout uses the same two frames.
