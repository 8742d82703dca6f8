# A write to an array at 0.5 was forgotten

**Found by** a model testing TypeScript. `this.byHour[minute / 60] = ...` left no trace, and nothing parked. So did an index of -1, and a field of a subclass of `Map`.

**Cause.** Only structs were checked for properties that their type lacks.

**Fix.** Arrays, tuples, maps, sets, dates and typed arrays of a state or a Store are checked too. The four properties of a pattern's match are let through, since
programs keep a match as a list of strings. A message still carries only what its type declares, as JSON would.

**Test.** `tests/typescript/faults.test.ts`: `fractional`, `negative`, `subclass`, `label` and `match`.
