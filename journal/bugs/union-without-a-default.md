# A new union parked the processes that met its default

**Found by** a model testing TypeScript processes.

**How it showed.** A deploy added a field of a string union to a message that handlers send, and receivers parked. Another added a table with such a field, and each reader parked until it was set.

**Cause.** An added field holds "", which is none of its choices. The check vetted only the messages and tables that it found, and not those still to come.

**Fix.** The gateway refuses both from the descriptions alone, and also a sent message whose union loses a choice. Taking the first choice as the default would invent a value, such as "approved".

**Test.** `Precautions.AMessageThatMayBeSentNeitherGainsAUnionNorLosesAChoice` and `.ANewTableMustBeReadableBeforeItIsSet`.
