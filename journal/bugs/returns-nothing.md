# A client waited 20 s for a handler that had returned nothing

**Found by** a model testing TypeScript. A handler of the type `Promise<Problem | undefined>` slept for 10 ms and returned nothing. Its client was told `deferred`, 20 s later.

**Cause.** A handler that may reply defers before its first wait, and only a reply ended that.

**Fix.** It then gives the client an empty reply, which a node has always taken for none. So this needs no new protocol. A process that asked can only time out, as with a plain handler.

**Test.** `tests/typescript/exact.test.ts`, "a client is told at once".
