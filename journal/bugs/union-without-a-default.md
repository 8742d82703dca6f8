# A new union parked the processes that met its default

**Found by** a model testing TypeScript processes.

**How it showed.** A deploy added a field of a string union to a message that handlers send, and receivers parked. Another added a table with such a field, and each reader parked until it was set.

**Cause.** An added field holds "", which is none of its choices. The check vetted only the messages and tables that it found, and not those still to come.

**Fix.** The gateway refuses both from the descriptions alone, and also a sent message whose union loses a choice. Taking the first choice as the default would invent a value, such as "approved".
A model that tested the first version parked receivers with a union of numbers that lost a choice, and with a string that became a union. Both are now refused. A running module of 0.6.0 does not tell its numbers, so that one is still not noticed.

**Test.** `tests/typescript/languages.test.ts`, `Precautions.AMessageThatMayBeSentNeitherGainsAUnionNorLosesAChoice` and `.ANewTableMustBeReadableBeforeItIsSet`.
