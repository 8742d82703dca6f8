# A deploy accepted a state that the engine had no room for

**Found by** a model testing moves between the languages. A `std::map` of 300,000 structs became a `Map`. The deploy passed, and the next event parked its process.

**Cause.** A state was vetted without the engine.

**Fix.** Vetting copies a state's fields into the engine and out again, as every event does, if they hold over 20,000 values or 1 MiB, or are nested over 100 deep.
A state with any list is now vetted, since a list of doubles can be too long too. A state that only just fits may still leave its handler too little room.

**Cost.** A deploy spends up to one event's work on each such state, each time that it converts it.

**Test.** `tests/typescript/deploys.test.ts`, "a deploy is refused if a Store would become a Map".
