# An error from `ctx.state` had lost its `#private` methods

**Found by** a model testing TypeScript. Calling one threw "invalid brand on object".

**Cause.** A replay makes the error again without its constructor, which is what lets an object use those methods.

**Fix.** The engine gives it the brand of each of its classes.

**Test.** `tests/typescript/exact.test.ts`: "a handler catches what ctx.state throws".
