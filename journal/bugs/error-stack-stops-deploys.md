# An error's stack in a waiting handler's past stopped every deploy

**Found by** a model testing TypeScript. A handler emitted `error.stack`, and waited.

**Cause.** The stack has lines of the bundle, which any edit moves, so the call's digest differed.

**Fix.** A digest leaves out the frames of a stack in a string, and keeps the text around them.

**Test.** `tests/typescript/exact.test.ts`: "an error's stack that a waiting handler has used".
