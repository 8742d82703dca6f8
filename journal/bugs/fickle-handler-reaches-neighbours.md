# Open: a handler that is not deterministic can reach its neighbours

The models that wrote [consumers](../durable-consumers.md) and [runs](../isolation.md) recorded three ways.

| Way | Cause | What a fix needs |
|---|---|---|
| A consumer that changes primaries skips or repeats a sound process's record | Stamps count up through an entry, so more or fewer records move the later ones | A stamp that follows from the run alone. One event may emit two million records, and a stamp has no bits to spare, so every stored id would change |
| A deploy is decided otherwise on a replay | It is checked against the states | Logging the primary's verdict |
| An entry that sends one shard over 8 MiB is cut elsewhere | Parcels are cut by size | Numbers for parts by their sender, for which a send's number has no room |

These were reasoned, and none was built.

**Test.** `KnownBugRuntime.AFickleHandlerMovesNoNeighboursRecordInAConsumersStream` in `tests/runtime` shows the first.
