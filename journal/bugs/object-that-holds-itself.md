# An object that came to hold itself used up its event

**Found by** a model testing TypeScript. The handler had stored the object, and taken it out again.

**Cause.** [The watch](kept-alias.md) copies such objects to a depth of 100, and two cycles make 2^100 paths.

**Fix.** The copy shares any object that it is already inside.

**Test.** `tests/typescript/exact.test.ts`: "made to hold itself".
