# A result of ctx.state lost the fields that its type lacked

**Found by** a model testing TypeScript. `ctx.state((a) => a.settings ?? usual)` has the type of `usual`. Spreading it and writing it back lost `onLifeSupport`.

**Cause.** The result was copied by its type, as a message is.

**Fix.** The journal keeps the result as it was, beside the copy that its type declares, if the two differ. A deploy still judges only the declared one. Refusing
wider results was no cure, since it would park code that works. What is no data, such as a `Store` or a function, is still left out: no state could take it back.

**Cost.** One more walk over each result that is an object.

**Test.** `tests/typescript/exact.test.ts`, "a result keeps the fields that its type lacks".

**Open, and caused by this fix.** A model testing it found two handlers that ran in 0.6.0 and now park. One stores such a result in a field of the narrow type, where its other fields are refused. The other reads a narrow view of 20,000 items, and uses up its work.
Dropping the fields wherever the type is written out would cure both, but bring back the silent loss there. `KnownBugNarrowedResult.CanBeStoredAsItsType` shows the first.
