# The TypeScript client changed a whole `number` beyond 2^53

A model testing the clients and connectors found it. `2 ** 60` was saved as 1152921504606847000.

**Cause.** `JSON.stringify` writes the shortest digits that give the same double.

**Fix.** Such a number is written with all its digits, as a `bigint` is.

**Test.** `formats.test.ts`.
