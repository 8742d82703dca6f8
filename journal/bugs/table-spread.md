# Spreading a table wiped out a default

**Found by** a model testing TypeScript. `{ ...usual, ...ctx.table(rules) }` gave `undefined` for an optional field that the table lacked.

**Cause.** A table was made as a process is, whose class defines all of its fields.

**Fix.** A table lacks its absent fields, as any other data does.

**Test.** `tests/typescript/exact.test.ts`, "a field that a table lacks is absent".
