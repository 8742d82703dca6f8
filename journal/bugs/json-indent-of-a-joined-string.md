# `JSON.stringify` gave garbage for a long indent

**Found by** a model comparing the engine with Node.

**Cause.** QuickJS keeps a long joined string as a rope, and read this one as if it were flat.

**Fix.** The patch flattens it first.

**Test.** `tests/typescript/node.test.ts`: "JSON is indented by the start of a long joined string".
