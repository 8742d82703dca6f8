# A handler that was not deterministic moved its neighbours' records

The models that wrote [consumers](../durable-consumers.md) and [runs](../isolation.md) recorded it. A consumer that changed primaries skipped or repeated a sound process's record.

**Cause.** Stamps count up through an entry, so more or fewer records moved the later ones.

**Wrong guess.** We thought that it needed a stamp that follows from the run alone. One event may emit two million records, and a stamp has no bits to spare, so every stored id would have changed.

**Fix.** Every copy adopts the [logged records](../transcripts.md) in their logged order. That page also has two remoter ways to a neighbour, which stay. Parcels would need numbers by sender, for which a send's number has no room.

**Test.** `Transcripts.AFickleHandlerMovesNoNeighboursRecordInAConsumersStream` in `tests/runtime`.
